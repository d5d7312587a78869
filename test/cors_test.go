package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/chromedp/chromedp"

	"mayfly/lab/cluster/labtest"
)

// viewerPage shows what a browser lets it see of an answer.
const viewerPage = `<!doctype html><pre id="seen"></pre><script>
async function ask(url, options) {
  seen.innerText = "waiting"
  try {
    const answer = await fetch(url, {cache: "no-store", ...options})
    seen.innerText = [answer.status, answer.headers.get("Content-Range"), await answer.text()].join("|")
  } catch {
    seen.innerText = "withheld"
  }
}
</script>`

func TestAPageReadsAndWritesPresignedURLsByCORSRules(t *testing.T) {
	t.Parallel()
	const link = "results"
	c := labtest.Start(t, "--agents=1", "--linked-bucket="+link, "--churn=0")
	serve := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, viewerPage) })
	viewer, stranger := httptest.NewServer(serve), httptest.NewServer(serve)
	defer viewer.Close()
	defer stranger.Close()

	gateway(c, 0).makeBucket(t)
	reads := bytes.Repeat([]byte("ACGT"), 1<<20)
	for name, owner := range map[string]endpoint{bucket: gateway(c, 0), link: backing(c)} {
		_, err := owner.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: &name, CORSConfiguration: &types.CORSConfiguration{CORSRules: []types.CORSRule{{
			AllowedOrigins: []string{viewer.URL}, AllowedMethods: []string{"GET", "PUT"}, AllowedHeaders: []string{"Range"}, ExposeHeaders: []string{"Content-Range"},
		}}}})
		must(t, err)
		_, err = gateway(c, 0).PutObject(t.Context(), &s3.PutObjectInput{Bucket: &name, Key: new("tumour.bam"), Body: bytes.NewReader(reads)})
		must(t, err)
	}

	allocator, cancel := chromedp.NewExecAllocator(t.Context(), append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox, chromedp.WSURLReadTimeout(patience))...)
	defer cancel()
	page, cancel := chromedp.NewContext(allocator)
	defer cancel()
	ask := func(url, options, want string) {
		t.Helper()
		_, err := chromedp.Run(page, chromedp.Evaluate[bool](fmt.Sprintf("ask(%q, %s), true", url, options)))
		must(t, err)
		shows(t, page, "#seen", want)
	}
	for _, door := range []string{c.S3[1], c.Agents[0]} {
		signer := s3.NewPresignClient(dial(door, c.Region, c.AccessKey, c.SecretKey).Client)
		for _, name := range []string{bucket, link} {
			get, err := signer.PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: &name, Key: new("tumour.bam")})
			must(t, err)
			put, err := signer.PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: &name, Key: new("notes")})
			must(t, err)

			must(t, chromedp.Do(page, chromedp.Navigate(viewer.URL)))
			ask(get.URL, `{headers: {Range: "bytes=1-2"}}`, `^206\|bytes 1-2/4194304\|CG$`)
			ask(get.URL, `{headers: {Range: "bytes=-3"}}`, `^206\|bytes 4194301-4194303/4194304\|CGT$`) // this form takes a preflight
			ask(put.URL, `{method: "PUT", body: new Uint8Array(9)}`, `^200\|`)
			ask(get.URL+"0", `{}`, `(?s)^403\|.*SignatureDoesNotMatch`)
			ask(get.URL, `{headers: {"X-Unlisted": "1"}}`, `^withheld$`)

			must(t, chromedp.Do(page, chromedp.Navigate(stranger.URL)))
			ask(get.URL, `{headers: {Range: "bytes=1-2"}}`, `^withheld$`)
		}
	}
}
