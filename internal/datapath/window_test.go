package datapath_test

import (
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/datapath/reading"
)

func TestAFetchThatFindsNoRoomUsesTheBucketAndTheInstancesIfThatFails(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]backingtest.Fault{"fails": backingtest.Fail, "hangs": backingtest.Hang} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, usual(), 200_000)
			g := r.addGateway()
			r.directory.home.Store(&g.address)
			r = r.through(g)
			r.eventually("a read goes to the bucket", func() bool {
				const slowBody = 6 * time.Millisecond
				time.Sleep(slowBody)
				g.hub.Window.NoteInstance(256<<10, slowBody, false)
				defer g.hub.Window.EnterToPut(t.Context(), 1<<30)()
				r.must(r.readAll())
				return r.Stats().MissedBytes[reading.Queued] > 0
			})

			r.bucket.SetHook(func(backingtest.Call) backingtest.Fault { return fault })
			defer g.hub.Window.EnterToPut(t.Context(), 1<<30)()
			r.must(r.readAll())
			r.settle()
		})
	}
}
