package agent_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"mayfly/internal/agent"
	"mayfly/internal/base/sleep"
)

func TestAStoppingAgentTakesConnectionsWhileItWaitsForASlowReader(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	data := random(12 << 20)
	s.do("PUT /bkt/k", data).is(200)
	a, err := agent.New(s.config, slog.New(slog.DiscardHandler))
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	s.url = "http://" + s.serve(func(_ context.Context, l net.Listener) error { return a.Serve(ctx, l) })
	slow := s.open("GET /bkt/k")
	stop()
	time.Sleep(3 * time.Second)
	answer, failure := s.http.Do(s.request("HEAD /bkt/k", nil))
	if failure == nil {
		if !s.finish(answer).is(200).Close {
			t.Error("the client was not told to connect anew, and so would never find a successor")
		}
	}
	if got := s.finish(slow).body; len(got) != len(data) {
		t.Errorf("the slow reader got %d bytes", len(got))
	}
	must(t, failure)
}

func TestASuccessorTakesThePortOfAStoppingAgentAndOfNoOther(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	data := s.putLong("/bkt/k", 12<<20)
	a, err := agent.New(s.config, slog.New(slog.DiscardHandler))
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	address := s.serve(func(_ context.Context, l net.Listener) error { return a.Serve(ctx, l) })
	s.url = "http://" + address
	if l, err := agent.Listen(t.Context(), address, time.Second); err == nil {
		l.Close()
		t.Fatal("a running agent gave up its port")
	}
	slow := s.open("GET /bkt/k")
	stop()
	l, err := agent.Listen(t.Context(), address, 20*time.Second)
	must(t, err)
	l.Close()
	s.expect(slow, 200, data)
}

func TestHtslibMustConnectAgainAfterARefusedPartOrComplete(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	var failure error
	for _, url := range []string{s.url, "http://" + s.gateways[0].address} {
		if got := s.do("DELETE "+url+"/bkt/k?uploadId=x", nil, "User-Agent: htslib/1.16").is(404); len(got.Header.Get("Retry-After")) < 20 || got.TransferEncoding != nil {
			t.Errorf("a failed Abort has the headers %v and the encoding %v, so samtools would exit 0", got.Header, got.TransferEncoding)
		}
		for _, line := range []string{"PUT " + url + "/bkt/k?partNumber=1&uploadId=x", "POST " + url + "/bkt/k?uploadId=x"} {
			if got := s.do(line, nil, "User-Agent: htslib/1.16"); got.StatusCode == http.StatusOK || !got.Close {
				failure = fmt.Errorf("%s got %d and kept its connection, so samtools would exit 0", line, got.StatusCode)
			}
		}
	}
	must(t, failure)
}

// A proxy stops taking one body, while the gateway behind it goes on answering probes.
func TestAWriteWhoseBodyIsNoLongerTakenGoesElsewhere(t *testing.T) {
	const held = 40 * time.Second
	s := newSite(t, options{gateways: 2})
	s.homeOf("/bkt/k").relayed.Store(func(data []byte) {
		if bytes.HasPrefix(data, []byte("PUT /bkt/k")) {
			sleep.For(t.Context(), held)
		}
	})
	for _, g := range s.gateways {
		g.hidesHangUps.Store(true)
	}
	ctx, cancel := context.WithTimeout(t.Context(), held)
	defer cancel()
	answer, failure := s.http.Do(s.longRequest("PUT /bkt/k", newPattern(16<<20)).WithContext(ctx))
	if failure == nil {
		s.finish(answer).is(200)
	}
	must(t, failure)
}

func TestALinkedWriteLeavesASilentGatewayWithin3Seconds(t *testing.T) {
	s := newSite(t, options{gateways: 2, linked: true})
	s.tier.linked.put(1)
	s.do("DELETE /refs/k", nil)
	s.onFirst("DELETE /refs/k", (*gateway).pause)
	began := time.Now()
	s.do("DELETE /refs/k", nil)
	var failure error
	if waited := time.Since(began); waited >= 3*time.Second {
		failure = fmt.Errorf("it waited for %v", waited)
	}
	must(t, failure)
}
