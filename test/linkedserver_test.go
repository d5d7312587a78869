package test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/linked"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// relay passes TCP on to a server. Like many a proxy, it closes politely whatever it was closed with.
type relay struct {
	address string
	// held, if set, is closed when a request of heldSize has come. Most of that then waits for deliver.
	held    atomic.Pointer[chan struct{}]
	deliver chan struct{}
	landed  chan struct{}
	// refused is a source address whose connections are closed at once, and last that of the latest.
	refused, last atomic.Value
}

const heldSize = 60_000

// newRelay takes TLS off, if it is given a configuration.
func newRelay(t *testing.T, server string, secure *tls.Config) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	if secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	t.Cleanup(func() { listener.Close() })
	r := &relay{address: listener.Addr().String(), deliver: make(chan struct{}), landed: make(chan struct{})}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go r.serve(near, server)
		}
	}()
	return r
}

func (r *relay) serve(near net.Conn, server string) {
	defer near.Close()
	far, err := net.Dial("tcp", server)
	if err != nil {
		return
	}
	defer far.Close()
	answered := make(chan struct{})
	go func() {
		_, _ = io.Copy(near, far)
		_ = near.(interface{ CloseWrite() error }).CloseWrite()
		close(answered)
	}()
	source, _, _ := net.SplitHostPort(near.RemoteAddr().String())
	buffer := make([]byte, heldSize/4)
	for armed := 0; r.refused.Load() != source; {
		n, err := near.Read(buffer)
		if err != nil || r.refused.Load() == source {
			break
		}
		r.last.Store(source)
		_, _ = far.Write(buffer[:n])
		if held := r.held.Load(); held != nil {
			armed += n
			if armed > heldSize/4 && r.held.CompareAndSwap(held, nil) {
				r.holdRest(near, far, *held, heldSize-armed)
				defer close(r.landed)
			}
		}
	}
	_ = far.(*net.TCPConn).CloseWrite()
	<-answered
}

// holdRest waits until the sender has sent about all, and then until it is told to deliver that.
func (r *relay) holdRest(near, far net.Conn, held chan struct{}, least int) {
	var rest bytes.Buffer
	_, _ = io.CopyN(&rest, near, int64(least))
	time.Sleep(time.Second)
	close(held)
	_, _ = io.Copy(&rest, near)
	<-r.deliver
	_, _ = rest.WriteTo(far)
}

// serverSite is a cluster with two linked buckets behind relays, which are named for how they are reached: via-http and via-https.
type serverSite struct {
	*harness.Cluster
	server endpoint // reached directly
	relays map[string]*relay
}

func startServerSite(t *testing.T) serverSite {
	s := serverSite{relays: map[string]*relay{}}
	files, place := t.TempDir(), newSite(t)
	write := func(name string, content []byte) string {
		must(t, os.WriteFile(filepath.Join(files, name), content, 0o700))
		return filepath.Join(files, name)
	}
	donor := httptest.NewTLSServer(nil) // its certificate is good for 127.0.0.1
	donor.Close()
	cert := write("cert", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}))

	place.start(9200, "mayfly-lab", "objectserver --listen IP:9200 --dir data --panel panel --bucket via-http,via-https --profile brief")
	s.server = place.client(9200)
	var links []linked.Link
	for scheme, secure := range map[string]*tls.Config{"http": nil, "https": {Certificates: donor.TLS.Certificates}} {
		name := "via-" + scheme
		s.relays[name] = newRelay(t, fmt.Sprint(place.ip, ":9200"), secure)
		links = append(links, linked.Link{
			Bucket: name, Endpoint: scheme + "://" + s.relays[name].address, AccessKey: siteKey, SecretKey: siteSecret, Users: []string{"main"}, IsS3: true,
		})
	}
	listed, err := json.Marshal(links)
	must(t, err)
	write("mayfly", fmt.Appendf(nil, "#!/bin/sh\nSSL_CERT_FILE=%s exec %s/mayfly \"$@\"\n", cert, labtest.Bin(t)))
	s.Cluster, err = harness.StartFrom(within(t, 3*time.Minute), files, t.TempDir(),
		"--instance-memory=64MiB", "--max-instances=20", "--profile=brief", "--agents=1", "--gateway-flag=--linked-buckets="+write("links", listed))
	must(t, err)
	t.Cleanup(func() { _ = s.Stop() })
	for name := range s.relays {
		for _, way := range append(s.S3, s.Agents...) {
			s.await(t, patience, way, "HEAD /"+name, "", http.StatusOK)
		}
	}
	return s
}

// send makes a request that has no checksum. Its status is 0 if it got no whole answer.
func (s serverSite) send(ctx context.Context, way, line string, body io.Reader, length int) (status int, answer string) {
	method, target, _ := strings.Cut(line, " ")
	r, _ := http.NewRequestWithContext(ctx, method, way+target, body)
	r.ContentLength = int64(length)
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	_ = v4.NewSigner().SignHTTP(ctx, aws.Credentials{AccessKeyID: s.AccessKey, SecretAccessKey: s.SecretKey}, r, "UNSIGNED-PAYLOAD", "s3", s.Region, time.Now())
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(text)
}

func (s serverSite) try(t *testing.T, way, line, body string, want int, says string) error {
	status, answer := s.send(t.Context(), way, line, strings.NewReader(body), len(body))
	if status != want || !strings.Contains(answer, says) {
		return fmt.Errorf("%s: got %d, want %d and %.20q: %.300s", line, status, want, says, answer)
	}
	return nil
}

func (s serverSite) await(t *testing.T, limit time.Duration, way, line, body string, want int) {
	t.Helper()
	labtest.Eventually(t, limit, func() error { return s.try(t, way, line, body, want, "") })
}

func (s serverSite) mustHold(t *testing.T, path, want string) {
	t.Helper()
	name, key, _ := strings.Cut(path, "/")
	answer, err := s.server.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &name, Key: &key})
	must(t, err)
	defer answer.Body.Close()
	if got, err := io.ReadAll(answer.Body); string(got) != want {
		t.Errorf("%s has %d bytes, %.20q (%v), and should have %.20q", path, len(got), got, err, want)
	}
}

func TestLinkedWritesThroughAFaultyNetwork(t *testing.T) {
	t.Parallel()
	s := startServerSite(t)
	for name := range s.relays {
		t.Run(name+": an upload's id is no path", func(t *testing.T) { s.uploadIDs(t, name) })
		t.Run(name+": a body that is cut short is no object", func(t *testing.T) { s.shortBody(t, name) })
		t.Run(name+": racing writers all succeed", func(t *testing.T) { s.racingWriters(t, name) })
	}
	t.Run("a dead gateway's write undoes no later one", s.lateWrites)
	t.Run("agents avoid a gateway that has lost a link", s.linkLostByOne)
	t.Run("a rebuilt catalog holds changes back", s.rebuild)
	t.Run("that ends though the gateways restart", s.lapseWithoutGateways)
}

func (s serverSite) uploadIDs(t *testing.T, name string) {
	must(t, s.try(t, s.S3[0], "PUT /"+name+"/kept/1", "kept", http.StatusOK, ""))
	must(t, s.try(t, s.S3[0], "PUT /"+name+"/k?partNumber=1&uploadId=../../../kept", "evil", http.StatusNotFound, "NoSuchUpload"))
	must(t, s.try(t, s.S3[0], "DELETE /"+name+"/k?uploadId=../../../kept", "", http.StatusNotFound, "NoSuchUpload"))
	s.mustHold(t, name+"/kept/1", "kept")
}

func (s serverSite) shortBody(t *testing.T, name string) {
	must(t, s.try(t, s.S3[0], "PUT /"+name+"/short", "whole", http.StatusOK, ""))
	body, client := io.Pipe()
	go func() {
		_, _ = client.Write(make([]byte, 300_000))
		time.Sleep(500 * time.Millisecond)
		client.CloseWithError(errors.New("the client has died"))
	}()
	s.send(t.Context(), s.S3[0], "PUT /"+name+"/short", body, mb)
	time.Sleep(time.Second)
	s.mustHold(t, name+"/short", "whole")
}

func (s serverSite) racingWriters(t *testing.T, name string) {
	var writers sync.WaitGroup
	for i := range 6 {
		writers.Go(func() {
			for round := range 4 {
				if err := s.try(t, s.S3[i%2], "PUT /"+name+"/raced", strings.Repeat(fmt.Sprint(i, round), 1+i%3*mb/2), http.StatusOK, ""); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
}

// The network holds each write's last bytes until its gateway has died, its lock has lapsed, and the key has been written again.
func (s serverSite) lateWrites(t *testing.T) {
	var failing sync.WaitGroup
	defer failing.Wait()
	for name, r := range s.relays {
		must(t, s.try(t, s.S3[0], "PUT /"+name+"/late", "first", http.StatusOK, ""))
		held := make(chan struct{})
		r.held.Store(&held)
		failing.Go(func() {
			s.send(t.Context(), s.S3[0], "PUT /"+name+"/late", bytes.NewReader(make([]byte, heldSize)), heldSize)
		})
		select {
		case <-held:
		case <-time.After(patience):
			t.Fatal("no request was held")
		}
	}
	inject(t, s.Cluster, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Names: []string{"gateway-0"}})
	died := time.Now()
	for name := range s.relays {
		must(t, s.try(t, s.S3[1], "DELETE /"+name+"/late", "", http.StatusServiceUnavailable, "SlowDown"))
		must(t, s.try(t, s.S3[1], "PUT /"+name+"/other", "x", http.StatusOK, ""))
	}
	for name, r := range s.relays {
		s.await(t, time.Minute-time.Since(died), s.S3[1], "PUT /"+name+"/late", "later", http.StatusOK)
		t.Logf("%s/late was refused for %v", name, time.Since(died))
		close(r.deliver)
		<-r.landed
		time.Sleep(500 * time.Millisecond)
		s.mustHold(t, name+"/late", "later")
	}
}

func (s serverSite) linkLostByOne(t *testing.T) {
	r := s.relays["via-http"]
	s.await(t, patience, s.S3[1], "HEAD /via-http", "", http.StatusOK)
	other := r.last.Load()
	s.await(t, patience, s.S3[0], "HEAD /via-http", "", http.StatusOK)
	if r.last.Load() == other {
		t.Skip("the gateways dial from one address here")
	}
	victim, tries := r.last.Load(), 0
	labtest.Eventually(t, patience, func() error { // it has only just been restarted
		tries++
		s.await(t, patience, s.Agents[0], fmt.Sprint("PUT /via-http/before", tries), "x", http.StatusOK)
		if r.last.Load() != victim {
			return errors.New("the agent does not use gateway-0")
		}
		return nil
	})
	r.refused.Store(victim)
	defer r.refused.Store("")
	for i := range 12 {
		s.await(t, patience, s.Agents[0], fmt.Sprint("PUT /via-http/k", i), "x", http.StatusOK)
	}
}

func (s serverSite) rebuild(t *testing.T) {
	inject(t, s.Cluster, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Wipe, Count: -1})
	must(t, s.API.Heal(t.Context()))
	s.await(t, patience, s.S3[1], "GET /", "", http.StatusOK)
	must(t, s.try(t, s.S3[1], "PUT /via-https/k", "x", http.StatusServiceUnavailable, "SlowDown"))
	must(t, s.try(t, s.S3[1], "GET /via-https/kept/1", "", http.StatusOK, "kept"))
}

// lapseWithoutGateways follows rebuild. A gateway that had to wait out the lock by itself would take 45 s.
func (s serverSite) lapseWithoutGateways(t *testing.T) {
	inject(t, s.Cluster, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Count: -1})
	time.Sleep(40 * time.Second)
	must(t, s.API.Heal(t.Context()))
	s.await(t, 40*time.Second, s.S3[1], "PUT /via-https/k", "x", http.StatusOK)
}
