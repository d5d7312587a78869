package datapath_test

import (
	"testing"

	"mayfly/internal/datapath"
)

func TestAnotherZoneLoadsANewStripeAndSendsItToInstances(t *testing.T) {
	for fill, cache := range map[datapath.ZoneFill]int64{datapath.FillEarly: 0, datapath.FillCache: 64 << 20} {
		t.Run(string(fill), func(t *testing.T) {
			o := usual()
			o.fill = fill
			o.cache = cache
			writer := newRig(t, o)
			reader := newRigOn(t, writer.bucket, o)
			writer.directory.otherHomes = []string{*reader.directory.home.Load()}
			writer.write(sharedSize)
			reader.blobs = writer.blobs
			reader.data = writer.data
			inInstances := func() bool {
				location, _ := reader.directory.Locate(t.Context(), writer.blobs[0].Stripe(0), true)
				return location.Holders != nil
			}

			if fill == datapath.FillEarly {
				reader.eventually("it is in instances before any read", inInstances)
			} else {
				reader.eventually("it is in the cache", func() bool { return reader.Stats().CachedBytes >= sharedSize })
				if inInstances() {
					t.Fatal("it is in instances before any read")
				}
			}
			if stats := reader.Stats(); stats.MissedBytes[datapath.Loaded] < sharedSize || stats.PeerBytes > 0 {
				t.Errorf("%d bytes were loaded, and %d came from the other zone's gateway", stats.MissedBytes[datapath.Loaded], stats.PeerBytes)
			}
			reader.breakBucket()
			reader.must(reader.readAll())
			reader.eventually("it is in instances", inInstances)
		})
	}
}
