package agent_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/protocol"
)

// A proxy holds back one answer, while the gateway behind it goes on answering probes.
func TestAWriteWhoseAnswerIsHeldBackEndsWithin30Seconds(t *testing.T) {
	const limit = 30 * time.Second
	s := newSite(t, options{gateways: 2})
	var held atomic.Bool
	for _, g := range s.gateways {
		g.answersWrite.Store(func(data []byte) {
			if bytes.HasPrefix(data, []byte("HTTP/1.1 200")) && !held.Swap(true) {
				sleep.For(t.Context(), limit)
			}
		})
	}
	began := time.Now()
	s.do("PUT /bkt/k", []byte("x"))
	if time.Since(began) >= limit {
		t.Error("the agent waited for as long as the proxy did")
	}
}

// Otherwise a crowd that uses up the connections would get the write refused, as one that its client had given up.
func TestAWriteThatHasWaitedForAConnectionTellsItsGatewayForHowLong(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	s.do("PUT /bkt/k", []byte("x")).is(200)
	g := s.gateways[0]
	var told atomic.Bool
	g.relayed.Store(func(data []byte) {
		switch {
		case bytes.HasPrefix(data, []byte("PUT ")):
			told.Store(bytes.Contains(data, []byte(protocol.RepeatHeader)))
		case bytes.Contains(data, []byte(protocol.StatusPath)):
			sleep.For(t.Context(), 800*time.Millisecond)
		}
	})
	g.hangUp()
	s.do("PUT /bkt/k", []byte("y")).is(200)
	if !told.Load() {
		t.Error("the gateway took the wait for the client's")
	}
}
