package agent_test

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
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
	var err error
	if time.Since(began) >= limit {
		err = errors.New("the agent waited for as long as the proxy did")
	}
	knownissue.Allow(t, "bugs/agent-waits-for-a-held-answer.md", err) // on a busy machine a late probe ends the wait
}
