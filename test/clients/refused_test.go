package clients

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
)

// refusedHtslib has the store refuse the end of each output, behind a proxy that keeps its own connections.
func refusedHtslib(d *desk) {
	d.shell(`
		printf '@SQ\tSN:c\tLN:9\nr\t0\tc\t1\t60\t1M\t*\t0\t0\tA\t*\n' >a.sam
		printf '##fileformat=VCFv4.2\n##contig=<ID=c>\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\nc\t1\t.\tA\tC\t.\t.\t.\n' >a.vcf`)
	succeeds := func(command string, refused ...string) bool {
		script := fmt.Sprintf("HTS_S3_HOST=%s %s -o s3+http://$BUCKET/out >&2 || echo failed", d.proxyThatSpoils(refused), command)
		return d.shell(script) == ""
	}
	const part, complete, abort = http.MethodPut, http.MethodPost, http.MethodDelete
	for _, command := range []string{"samtools view -b a.sam", "samtools sort a.sam", "bcftools sort -Oz a.vcf", "bcftools filter a.vcf"} {
		for _, refused := range [][]string{nil, {part}, {complete}, {part, abort}, {complete, abort}} {
			if got := succeeds(command, refused...); got != (refused == nil) {
				d.Errorf("that %s succeeds is %v, with %v refused", command, got, refused)
			}
		}
	}
	// docs/guide/s3-compatibility.md warns of these, which no server can mend.
	d.shell("bcftools view -Oz a.vcf -o /dev/full")
	if !succeeds("bcftools view -Oz a.vcf", part) || !succeeds("samtools view -b a.sam", deadGateway) {
		d.Error("a client now reports a refusal that the guide says it hides")
	}
}

// deadGateway, in place of a method, makes the proxy itself refuse all of an upload's requests but the first.
const deadGateway = "dead"

// proxyThatSpoils returns the address of a proxy that spoils the signatures of an upload's requests with those methods.
func (d *desk) proxyThatSpoils(methods []string) string {
	target, err := url.Parse(d.cluster.S3[0])
	d.must(err)
	forward := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(target)
		r.Out.Host = r.In.Host
		if r.In.URL.Query().Has("uploadId") && slices.Contains(methods, r.In.Method) {
			r.Out.Host = target.Host
		}
	}}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("uploadId") && slices.Contains(methods, deadGateway) {
			_, _ = io.Copy(io.Discard, r.Body) // so that the connection stays open
			http.Error(w, "no gateway", http.StatusBadGateway)
			return
		}
		forward.ServeHTTP(etagSpeller{w}, r)
	}))
	d.Cleanup(proxy.Close)
	return strings.TrimPrefix(proxy.URL, "http://")
}

// etagSpeller undoes net/http's spelling "Etag", which htslib does not know.
type etagSpeller struct{ http.ResponseWriter }

func (w etagSpeller) WriteHeader(status int) {
	for name, values := range w.Header() {
		if name == "Etag" {
			delete(w.Header(), name)
			w.Header()["ETag"] = values
		}
	}
	w.ResponseWriter.WriteHeader(status)
}
