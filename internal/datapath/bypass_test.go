package datapath_test

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/datapath"
	"mayfly/internal/datapath/reading"
)

// busyHome returns a rig whose home has a line at its link, and another gateway. The line is for the
// second of two blobs, so the home does not fetch the first.
func busyHome(t *testing.T, o options) (home, other *rig) {
	o.linkRate = 100e6
	home = newRig(t, o, sharedSize, sharedSize)
	home.options.linkRate = 0
	home.options.cache = 0
	ctx, stop := context.WithCancel(t.Context())
	open := func() (*reading.Stream, error) {
		return home.Reader.Open(ctx, home.blobs, sharedSize, sharedSize, reading.Intent{Slack: time.Hour})
	}
	held, err := open() // so that the readers need no fetch
	home.must(err)
	var readers sync.WaitGroup
	for range 16 {
		readers.Go(func() {
			for ctx.Err() == nil {
				if s, err := open(); err == nil {
					s.WriteTo(io.Discard)
					s.Close()
				}
			}
		})
	}
	t.Cleanup(func() { stop(); readers.Wait(); held.Close() })
	home.eventually("the readers are in line", func() bool { s := home.Stats(); return s.Streams > 16 && s.ServedBytes > 2*sharedSize })
	return home, home.through(home.addGateway())
}

func (r *rig) readFirstBlob(slack time.Duration) datapath.Stats {
	s, err := r.Reader.Open(r.Context(), r.blobs, 0, sharedSize, reading.Intent{Slack: slack})
	r.must(err)
	got, err := io.ReadAll(s)
	s.Close()
	if err != nil || !bytes.Equal(got, r.data[:sharedSize]) {
		r.Fatalf("wrong bytes, or %v", err)
	}
	r.settle()
	return r.Stats()
}

func TestALargeDownloadBypassesAFullHomeAndASmallOneDoesNot(t *testing.T) {
	_, other := busyHome(t, usual())
	other.breakBucket()
	// On a crowded machine either way may take too long, and the other is then used.
	other.eventually("a large one comes from the instances", func() bool {
		s := other.readFirstBlob(time.Second)
		return s.BypassedBytes >= sharedSize && s.MemoryBytes >= sharedSize
	})
	before := other.Stats()
	other.eventually("a small one comes from the home", func() bool { return other.readFirstBlob(0).PeerBytes > before.PeerBytes })
}

func TestWhatOnlyAFullHomeHasComesFromTheBucketOrElseFromThatHome(t *testing.T) {
	o := usual()
	o.slots = 0
	o.cache = 4 * sharedSize
	_, other := busyHome(t, o)
	other.eventually("the bucket sends it", func() bool { return other.readFirstBlob(time.Second).MissedBytes[reading.Bypassed] >= sharedSize })
	if restored := other.Stats().Restored; restored > 0 {
		t.Error("a stripe that its home has in hand was taken for a miss")
	}
	for _, fault := range []backingtest.Fault{backingtest.Fail, backingtest.Hang} {
		other.bucket.SetHook(func(backingtest.Call) backingtest.Fault { return fault })
		before := other.Stats().PeerBytes
		if taken := other.readFirstBlob(2*time.Second).PeerBytes - before; taken != sharedSize {
			t.Errorf("without the bucket, the home sent %d bytes", taken)
		}
	}
}

func TestWithoutAnAgentOneStreamIsSentAfterTenRangesOfALargerFile(t *testing.T) {
	sent := func(size, length int64) time.Duration {
		intent := reading.DirectIntent(size, length, false)
		return intent.Slack + intent.SendSlack
	}
	small, ranges, stream := sent(64e6, 64e6), sent(500e6, 50e6), sent(100e6, 100e6)
	if small != 0 || ranges <= small || stream <= ranges {
		t.Errorf("a small file has a slack of %v, ten ranges %v, and one stream %v", small, ranges, stream)
	}
}
