package identity_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"mayfly/internal/base/knownissue"
)

// Only a third node could tell, and none is asked. A fix must add one, on the true bucket, to this rig.
func TestAGatewayAndALeaderThatAreBothLedToACopyAcknowledgeNoWrite(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		w := newWriter(t)
		must(t, w.store(t))
		must(t, w.commit(t))
		w.leaderProxy.switchToACopy(t)
		w.gatewayProxy.disk.Store(w.leaderProxy.disk.Load())
		if w.store(t) == nil && w.commit(t) == nil {
			failure = errors.New("a write is acknowledged whose segment and entry only the copy holds")
		}
	})
	knownissue.Expect(t, "bugs/gateway-led-to-a-copy.md", failure)
}
