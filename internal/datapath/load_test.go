package datapath_test

import (
	"sync/atomic"
	"testing"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/datapath"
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
				location, _ := reader.directory.Locate(t.Context(), writer.blobs[0].Stripe(0), true)
				return location.Holders != nil
			})
			if stats := reader.Stats(); stats.MissedBytes[datapath.Loaded] < sharedSize || stats.PeerBytes > 0 || gets.Load() != c.gets {
				t.Errorf("%d bytes were loaded in %d requests, and %d came from the other zone's gateway", stats.MissedBytes[datapath.Loaded], gets.Load(), stats.PeerBytes)
			}
			reader.breakBucket()
			reader.must(reader.readAll())
		})
	}
}
