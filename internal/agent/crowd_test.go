package agent_test

import (
	"fmt"
	"io"
	"net/http/httptrace"
	"sync"
	"testing"
)

// With both a crowd's connections and their read-ahead in memory, the garbage collector never rests.
func TestNothingIsReadAheadBesideACrowd(t *testing.T) {
	const crowd = 256
	s := newSite(t, options{gateways: 1})
	s.putLong("/bkt/stalled", 1<<20)
	data := s.putLong("/bkt/k", 40<<20)
	s.tier.drip.Store(true) // a read that gets nothing ends after 25 s, and a busy machine takes longer to begin them all
	for range crowd {
		s.open("GET /bkt/stalled", "Range: bytes=0-")
	}
	s.tier.drip.Store(false)
	s.expect(s.open("GET /bkt/k"), 200, data)
	if n := s.count("ResumeRead OK"); n > 0 {
		t.Errorf("it was read in %d blocks", n)
	}
}

func TestNothingIsReadAheadBesideACrowdOfUploads(t *testing.T) {
	const crowd = 256
	s := newSite(t, options{gateways: 1})
	data := s.putLong("/bkt/k", 40<<20)
	var begun sync.WaitGroup
	for i := range crowd {
		upload := s.request(fmt.Sprint("PUT /bkt/stalled", i), make([]byte, 1))
		body, sender := io.Pipe()
		defer sender.Close()
		upload.Body = body
		upload.Header.Set("Expect", "100-continue")
		begun.Add(1)
		done := sync.OnceFunc(begun.Done)
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: done})
		go func() {
			defer done()
			if response, err := s.http.Do(upload.WithContext(ctx)); err == nil {
				response.Body.Close()
			}
		}()
	}
	begun.Wait()
	s.expect(s.open("GET /bkt/k"), 200, data)
	if n := s.count("ResumeRead OK"); n > 0 {
		t.Errorf("it was read in %d blocks", n)
	}
}
