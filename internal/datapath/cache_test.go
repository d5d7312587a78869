package datapath_test

import (
	"slices"
	"testing"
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
