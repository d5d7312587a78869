package link_test

import (
	"testing"
	"time"

	"mayfly/internal/base/owntime/pausetest"
)

func TestAPauseOfTheGatewayIsNotTakenForAnInstancesSilence(t *testing.T) {
	pausetest.InOwnProcess(t, func() {
		r := newRig(t)
		asleep, _, err := r.hub.Adopt(t.Context(), 8, generation(1))
		r.must(err)
		r.platform.SetDelay(300 * time.Millisecond)
		paused := make(chan error, 1)
		time.AfterFunc(20*time.Millisecond, func() { paused <- pausetest.Pause(2 * time.Second) })
		session, err := r.hub.Wake(t.Context(), asleep)
		r.must(<-paused)
		r.must(err)
		session.Close()
	})
}
