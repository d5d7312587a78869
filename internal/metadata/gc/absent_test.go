package gc

import (
	"context"
	"errors"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/stripe"
)

func (r *rig) register(boot, peer string) {
	r.must(r.Backing.Put(r.t.Context(), registerPrefix+boot+"-"+url.QueryEscape(peer), backing.AnyEncryption, []byte(strings.ToLower(boot))))
}

func TestAReadIsSparedWhileItsGatewayIsSilentThoughTheCollectorNeverKnewIt(t *testing.T) {
	r := newRig(t)
	var awake atomic.Bool
	// The roll would keep a gateway that it had once seen, so this one is never in its roster.
	elsewhere := &rig{Rig: r.Rig, t: t, roster: &fakeRoster{}}
	elsewhere.addGateway("paused", func(context.Context) ([]stripe.ContentID, error) {
		if !awake.Load() {
			return nil, errors.New("no answer")
		}
		return nil, nil
	})
	r.register("PAUSED", elsewhere.roster.Members()[0].Peer)
	old := r.put("old", nil)
	r.delete("old")
	r.collect()
	r.expectSegments(1)
	if awaited := r.collector.Awaited(); len(awaited) != 1 || !strings.HasPrefix(awaited[0], "paused (gateways/PAUSED-") {
		t.Errorf("the operator is told of %q", awaited)
	}

	r.put("new", nil)
	r.delete("new")
	r.collect()
	r.expectSegments(1)
	if !slices.Contains(r.Backing.Keys(), old.Blobs[0].SegmentKeys()[0]) {
		t.Error("the old object went, and the new one stayed")
	}

	awake.Store(true)
	r.collect()
	r.expectSegments(0)
	if awaited := r.collector.Awaited(); len(awaited) != 0 {
		t.Errorf("the operator is still told of %q", awaited)
	}
}

func TestTheRegisterForgetsTheDead(t *testing.T) {
	r := newRig(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(errors.Join(err, listener.Close()))
	r.register("REFUSES", listener.Addr().String())
	r.register("REPLACED", r.roster.Members()[0].Peer)
	r.put("key", nil)
	r.delete("key")
	r.collect()
	r.expectSegments(0)
	if keys := r.Backing.Keys(); slices.ContainsFunc(keys, func(key string) bool { return strings.HasPrefix(key, registerPrefix) }) {
		t.Errorf("the bucket holds %v", keys)
	}
}

func TestAGatewayBehindAFirewallThatRejectsIsNotTakenForDead(t *testing.T) {
	r := newRig(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(errors.Join(err, listener.Close()))
	expectEntries := func(count int, suffix string) {
		t.Helper()
		for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
			page, err := r.Backing.List(t.Context(), registerPrefix, "")
			r.must(err)
			if len(page.Entries) == count && strings.HasSuffix(page.Entries[count-1].Key, suffix) {
				return
			}
			if time.Since(began) > 20*time.Second {
				t.Fatalf("the register holds %v", page.Entries)
			}
		}
	}
	self, itsRoster := membership.Gateway{Boot: "WALLED", Peer: listener.Addr().String()}, &fakeRoster{}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { stayRegistered(t.Context(), r.Backing, self, itsRoster, new(standstill)) })
	expectEntries(1, url.QueryEscape(self.Peer))

	itsRoster.age.Store(int64(time.Minute))
	expectEntries(2, cutOffSuffix)
	r.put("key", nil)
	r.delete("key")
	r.collect()
	r.expectSegments(1)

	itsRoster.age.Store(0)
	expectEntries(1, url.QueryEscape(self.Peer))
}

// Such a firewall answers just as a closed port does, so one stands in for it here.
func TestAGatewayBehindForgedResetsIsNotTakenForDead(t *testing.T) {
	r := newRig(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(errors.Join(err, listener.Close()))
	r.register("WALLED", listener.Addr().String())
	read := r.put("key", nil)
	r.delete("key")
	r.collect()
	_, failure := r.Backing.Get(t.Context(), read.Blobs[0].SegmentKeys()[0])
	knownissue.Allow(t, "bugs/rejected-gateway-is-taken-for-dead.md", failure) // another test may take the port
}

func TestAFullFilterSparesNothingOfLaterMinutes(t *testing.T) {
	r := newRig(t)
	elsewhere := &rig{Rig: r.Rig, t: t, roster: &fakeRoster{}}
	elsewhere.addGateway("paused", func(context.Context) ([]stripe.ContentID, error) { return nil, errors.New("no answer") })
	r.register("PAUSED", elsewhere.roster.Members()[0].Peer)
	old := r.put("old", nil).Blobs[0]
	needed, err := r.collector.needed(t.Context())
	r.must(err)
	for i := range r.collector.reservation.blobs.words {
		r.collector.reservation.blobs.words[i] = ^uint64(0)
	}
	later := old
	later.Content[0]++ // an id begins with its minute
	if !needed(old) || needed(later) {
		t.Errorf("the old blob is spared: %v; a later one: %v", needed(old), needed(later))
	}
}
