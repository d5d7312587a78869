package agent_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/base/sleep"
)

// A proxy holds back one answer, while the gateway behind it goes on answering probes.
func TestAWriteWhoseAnswerIsHeldBackEndsWithin30Seconds(t *testing.T) {
	const limit = 30 * time.Second
	s := newSite(t, options{gateways: 2})
	var held atomic.Bool
	for _, g := range s.gateways {
		g.relayed.Store(func(data []byte) {
			if bytes.HasPrefix(data, []byte("HTTP/1.1 200")) && bytes.Contains(data, []byte("Mayfly-Lag")) && !held.Swap(true) {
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
