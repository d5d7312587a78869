package datapath_test

import "testing"

// follow notes a request for one stripe of the rig's only blob, by a download that ends with another.
func (r *rig) follow(download string, block, last int64) (done func()) {
	stride := r.blobs[0].Stride()
	return r.Reader.Follow(download, r.blobs, (block+1)*stride, (last+1)*stride)
}

// fetches answers such a request, and reports whether that took the instances.
func (r *rig) fetches(download string, block, last int64) bool {
	defer r.follow(download, block, last)()
	before, stride := r.directory.lookups.Load(), r.blobs[0].Stride()
	r.must(r.read(block*stride, stride))
	return r.directory.lookups.Load() > before
}

func TestAPieceStaysOnlyUntilTheDownloadsBehindHaveHadIt(t *testing.T) {
	r := newRig(t, usual(), 4*usual().shape.StripeSize())
	defer r.follow("behind", 1, 2)()
	for _, step := range []struct {
		download string
		block    int64
		fetches  bool
	}{
		{"ahead", 2, true},
		{"behind", 2, false},
		{"later", 2, true},
		{"before it", 0, true},
		{"before it, again", 0, true},
		{"beyond it", 3, true},
		{"beyond it, again", 3, true},
	} {
		if got := r.fetches(step.download, step.block, step.block); got != step.fetches {
			t.Errorf("%+v: fetched: %v", step, got)
		}
	}
}

func TestAKeptPieceGoesIfItsDownloadVanishesOrStalls(t *testing.T) {
	for _, vanishes := range []bool{true, false} {
		r := newRig(t, usual(), 4*usual().shape.StripeSize())
		done := r.follow("behind", 0, 3)
		r.fetches("ahead", 3, 3)
		if r.Stats().ReadBuffers == 0 {
			t.Error("nothing was kept")
		}
		if vanishes {
			done()
		} else {
			t.Cleanup(done)
		}
		r.settle()
		if !r.fetches("behind", 3, 3) {
			t.Error("it was still there")
		}
	}
}
