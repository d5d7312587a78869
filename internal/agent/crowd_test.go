package agent_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"testing"
	"time"

	"mayfly/internal/protocol"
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
	s := newSite(t, options{gateways: 1})
	data := s.putLong("/bkt/k", 40<<20)
	defer s.beginCrowdOfUploads()()
	s.expect(s.open("GET /bkt/k"), 200, data)
	if n := s.count("ResumeRead OK"); n > 0 {
		t.Errorf("it was read in %d blocks", n)
	}
}

func TestInACrowdAShortDownloadComesInBlocksAndNothingIsFetchedForAClientThatHasStopped(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	data := s.putLong("/bkt/k", protocol.LongestShort)
	defer s.beginCrowdOfUploads()()
	request := s.request("GET /bkt/k", nil)
	conn, err := net.Dial("tcp", request.URL.Host)
	must(t, err)
	defer conn.Close()
	must(t, conn.(*net.TCPConn).SetReadBuffer(128<<10)) // or the kernel might take more by itself
	must(t, request.Write(conn))
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	must(t, err)
	time.Sleep(2 * time.Second)
	if fetched := s.tier.opened.Load(); fetched > protocol.LongestShort*3/4 {
		t.Errorf("%d bytes were fetched for a client that reads nothing", fetched)
	}
	s.expect(response, 200, data)
}

// beginCrowdOfUploads returns once 256 uploads wait for their bodies.
func (s *site) beginCrowdOfUploads() (end func()) {
	const crowd = 256
	var senders []io.Closer
	var begun sync.WaitGroup
	for i := range crowd {
		upload := s.request(fmt.Sprint("PUT /bkt/stalled", i), make([]byte, 1))
		body, sender := io.Pipe()
		senders = append(senders, sender)
		upload.Body = body
		upload.Header.Set("Expect", "100-continue")
		begun.Add(1)
		done := sync.OnceFunc(begun.Done)
		ctx := httptrace.WithClientTrace(s.t.Context(), &httptrace.ClientTrace{Got100Continue: done})
		go func() {
			defer done()
			if response, err := s.http.Do(upload.WithContext(ctx)); err == nil {
				response.Body.Close()
			}
		}()
	}
	begun.Wait()
	return func() {
		for _, sender := range senders {
			sender.Close()
		}
	}
}
