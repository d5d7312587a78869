package datapath_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"mayfly/internal/datapath/reading"
)

func TestTheCacheCountsTheMemoryThatTinyObjectsTake(t *testing.T) {
	const objects, leastBuffer = 100, 4 << 10
	o := usual()
	o.slots, o.cache = 0, objects*leastBuffer/2
	r := newRig(t, o, slices.Repeat([]int64{1}, objects)...)
	r.breakBucket()
	kept := int64(0)
	for i := range int64(objects) {
		if r.read(i, 1) == nil {
			kept++
		}
	}
	if kept == 0 || kept*leastBuffer > o.cache {
		t.Errorf("a cache of %d bytes kept %d objects", o.cache, kept)
	}
}

func TestOtherHomesPiecesDoNotPushAGatewaysOwnOutOfItsCache(t *testing.T) {
	const size, guests = 1 << 20, 16
	o := usual()
	o.slots = 0
	home := newRig(t, o, slices.Repeat([]int64{size}, guests+1)...)
	home.options.cache = guests * size / 2
	r := home.through(home.addGateway())
	address := r.directory.home.Swap(nil)
	r.must(r.read(0, size))
	r.directory.home.Store(address)
	for i := range int64(guests) {
		r.must(r.read((1+i)*size, size))
	}
	r.breakBucket()
	r.must(r.read(0, size))
	r.must(r.read(guests*size, size))
}

func TestEvictedPiecesThatAreStillBeingReadCountAgainstTheReadersBudget(t *testing.T) {
	const size = 8 << 20
	o := usual()
	o.slots, o.cache = 0, 2*size
	r := newRig(t, o, size)
	s, err := r.Reader.Open(t.Context(), r.blobs, 0, size, reading.Intent{})
	r.must(err)
	r.Reader.EmptyCache()
	if stats := r.Stats(); stats.ReadBuffers != size || stats.CachedBytes != 0 {
		t.Errorf("readers are charged %d bytes, and the cache %d", stats.ReadBuffers, stats.CachedBytes)
	}
	s.Close()
	r.settle()
}

func TestTheCacheAndIdleBuffersFollowTheAllowance(t *testing.T) {
	const size, allowance = 24 << 20, 12 << 20
	o := usual()
	o.slots, o.cache = 0, 2*size
	r := newRig(t, o, size)
	r.AllowMemory(allowance)
	for range 2 {
		if held := r.HeldMemory(); held > allowance {
			t.Errorf("%d bytes are held", held)
		}
		r.must(r.readAll())
		r.settle()
	}
	r.AllowMemory(o.memory)
	r.must(r.readAll())
	r.settle()
	r.breakBucket()
	r.must(r.readAll())
}

func TestAGatewayThatMayMissEvictionsServesNothingOldFromItsCache(t *testing.T) {
	const size = 1 << 20
	var absent atomic.Bool
	o := usual()
	o.slots, o.cache = 0, 8*size
	o.hearsEvictions = func() bool { return !absent.Load() }
	r := newRig(t, o, size)
	r.breakBucket()
	r.must(r.readAll())
	absent.Store(true)
	if r.readAll() == nil {
		t.Error("it was served from the cache")
	}
}
