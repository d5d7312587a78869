package datapath_test

import (
	"bytes"
	"testing"
	"time"

	"mayfly/internal/datapath/writing"
	"mayfly/internal/stripe"
)

func TestNobodyWaitsForASlowPlatformUnlessTheBucketFails(t *testing.T) {
	t.Parallel()
	const delay = 400 * time.Millisecond
	r := newRig(t, usual(), 200_000)
	g := r.addGateway()
	r.directory.home.Store(&g.address)
	r = r.through(g)
	write := func() time.Duration {
		began := time.Now()
		r.must(r.Writer.Write(t.Context(), r.Writer.NewBlob(stripe.NewContentID(), int64(len(r.data))), writing.Options{}, bytes.NewReader(r.data)))
		return time.Since(began)
	}
	racesBucket := func() bool {
		before := r.Stats().Late
		r.must(r.readAll())
		return r.Stats().Late > before
	}
	// turnSlow returns when the gateway has noticed, and all instances are asleep again.
	turnSlow := func() {
		r.platform.SetDelay(delay)
		r.eventually("the platform counts as slow", func() bool { write(); r.settle(); return g.hub.PlatformIsSlow() })
		r.settle()
		time.Sleep(delay / 2)
	}

	r.must(r.readAll())
	r.eventually("a write returns before an instance can wake", func() bool { turnSlow(); return write() < delay })
	r.eventually("a read asks the bucket however soon the instances answer", func() bool {
		turnSlow()
		r.platform.SetDelay(0)
		return racesBucket()
	})

	turnSlow()
	r.breakBucket()
	r.must(r.readAll())

	r.platform.SetDelay(0)
	r.eventually("reads alone show that it is quick again", func() bool { return !racesBucket() && !g.hub.PlatformIsSlow() })
	r.settle()
}
