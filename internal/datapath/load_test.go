package datapath_test

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

func TestAnotherZoneLoadsANewStripeAndSendsItToInstances(t *testing.T) {
	for name, c := range map[string]struct {
		firstGet backingtest.Fault
		gets     int64
	}{
		"one request for its segment":    {backingtest.None, 1},
		"that fails, so one each column": {backingtest.Fail, 1 + int64(usual().shape.Data)},
	} {
		t.Run(name, func(t *testing.T) {
			writer := newRig(t, usual())
			reader := newRigOn(t, writer.bucket, usual())
			writer.directory.otherHomes = []string{*reader.directory.home.Load()}
			var gets atomic.Int64
			writer.bucket.SetHook(func(call backingtest.Call) backingtest.Fault {
				if call.Op != "get" {
					return backingtest.None
				}
				if nth := gets.Add(1); nth > 1 {
					return backingtest.None
				}
				return c.firstGet
			})
			writer.write(sharedSize)
			reader.blobs = writer.blobs
			reader.data = writer.data
			reader.eventually("it is in instances before any read", func() bool {
				location, _ := reader.directory.Locate(t.Context(), writer.blobs[0].Stripe(0), fleet.Use{})
				return location.Holders != nil
			})
			if stats := reader.Stats(); stats.MissedBytes[reading.Loaded] < sharedSize || stats.PeerBytes > 0 || gets.Load() != c.gets {
				t.Errorf("%d bytes were loaded in %d requests, and %d came from the other zone's gateway", stats.MissedBytes[reading.Loaded], gets.Load(), stats.PeerBytes)
			}
			reader.breakBucket()
			reader.must(reader.readAll())
		})
	}
}

func TestAnotherZonesTailWaitsInTheCacheForItsFirstReader(t *testing.T) {
	for name, c := range map[string]struct {
		part   int
		cache  int64
		placed bool
	}{
		"a tail":               {100, 64 << 20, false},
		"an earlier part":      {10, 64 << 20, true},
		"no cache":             {100, 0, true},
		"over half of a cache": {100, sharedSize * 3 / 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			reader, placed := partInAnotherZone(t, c.part, c.cache, true)
			reader.eventually("it is kept somewhere", func() bool { return placed() || reader.Stats().TailBytes > 0 })
			reader.settle()
			if placed() != c.placed {
				t.Errorf("in instances: %t; %+v", placed(), reader.Stats())
			}
			reader.breakBucket()
			reader.must(reader.readAll())
			reader.eventually("it is in instances after a read", placed)
			if stats := reader.Stats(); stats.TailBytes > 0 || stats.Restored > 0 {
				t.Errorf("it should have left in a batch, and freed its room: %+v", stats)
			}
		})
	}
}

func TestATailThatIsEvictedWhileItIsReadStaysOutOfInstances(t *testing.T) {
	reader, placed := partInAnotherZone(t, 100, 64<<20, false)
	evicted := make(chan struct{})
	reader.bucket.SetHook(func(backingtest.Call) backingtest.Fault {
		<-evicted
		return backingtest.None
	})
	read := make(chan error)
	go func() { read <- reader.read(0, 1000) }()
	reader.eventually("the refill has asked for the rest", func() bool { return reader.Stats().ReadBuffers >= sharedSize })
	err := reader.Placer.EvictAt(t.Context(), *reader.directory.home.Load(), reader.blobs[0].Stripe(0))
	close(evicted)
	reader.must(errors.Join(err, <-read))
	reader.settle()
	if placed() {
		t.Error("it came back")
	}
}

// partInAnotherZone writes a part in one zone, and returns a second zone, which may have been told of it.
func partInAnotherZone(t *testing.T, number int, cache int64, told bool) (reader *rig, placed func() bool) {
	writer, o := newRig(t, usual()), usual()
	o.cache = cache
	reader = newRigOn(t, writer.bucket, o)
	if told {
		writer.directory.otherHomes = []string{*reader.directory.home.Load()}
	}
	reader.directory.otherHomes = []string{*writer.directory.home.Load()}
	part := stripe.NewPart(stripe.NewContentID(), number, sharedSize, writer.Writer.PartShape(number, sharedSize))
	reader.blobs = []stripe.Blob{part}
	reader.data = make([]byte, sharedSize)
	writer.random.Read(reader.data)
	writer.must(writer.Writer.Write(t.Context(), part, writing.Options{}, bytes.NewReader(reader.data)))
	return reader, func() bool {
		location, _ := reader.directory.Locate(t.Context(), part.Stripe(0), fleet.Use{})
		return location.Holders != nil
	}
}
