package linked

import (
	"io"
	"net/http"
	"testing"
	"time"

	"mayfly/internal/base/owntime/pausetest"
)

func TestAPauseOfTheGatewayIsNotTakenForAStallOfTheBucket(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ pause, bytesFollowAfter time.Duration }{
		"past the limit":       {4 * time.Second, 20 * time.Millisecond}, // so that the timer comes first
		"until just before it": {readStall - 700*time.Millisecond, 700 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			pausetest.InOwnProcess(t, func() {
				b := &Bucket{}
				b.transport = &http.Transport{}
				x := b.newExchange(t.Context(), time.Hour)
				answer, bucket := io.Pipe()
				go func() {
					time.Sleep(500 * time.Millisecond) // for the read to begin
					err := pausetest.Pause(c.pause)
					time.Sleep(c.bytesFollowAfter)
					_, _ = io.WriteString(bucket, "bytes")
					bucket.CloseWithError(err)
				}()
				_, err := io.ReadAll(watchedBody{body: answer, exchange: x, stall: readStall})
				time.Sleep(2 * time.Second)
				if err != nil || x.ctx.Err() != nil {
					t.Errorf("the read gave %v, and its exchange has %v", err, x.ctx.Err())
				}
			})
		})
	}
}
