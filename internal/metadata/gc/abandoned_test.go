package gc

import (
	"context"
	"errors"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func TestWritesWhoseCommitsFailedDoNotStopTheSweep(t *testing.T) {
	r := newRig(t)
	id := r.upload("open")
	r.collector.cfg.Abandoned = r.Abandoned()
	failing := r.WriteWhile(func() error { return errors.New("no commit can be sent") })
	for i := range alwaysPlausible {
		_, putErr := failing.Put(t.Context(), r.bucket, "key", object.Attributes{}, object.Condition{}, storetest.Body(data()))
		_, partErr := failing.PutPart(t.Context(), r.bucket, "open", id, 2+i, storetest.Body(data()))
		if putErr == nil || partErr == nil {
			t.Fatal("it was committed")
		}
	}
	r.must(r.collector.condemnAbandoned(t.Context()))
	r.sweep()
	r.expectSegments(1)
}

// loseResolution is a leader whose answer to a resolution is lost, after which its gateway's client leaves.
type loseResolution struct {
	commitlog.Members
	leave func()
}

func (m loseResolution) Submit(ctx context.Context, offer commitlog.Offer) (catalog.Outcome, error) {
	outcome, err := m.Members.Submit(ctx, offer)
	if outcome.Resolved {
		m.leave()
		return catalog.Outcome{}, backingtest.ErrInjected
	}
	return outcome, err
}

func TestAFailedWriteThatWasCommittedKeepsItsBytes(t *testing.T) {
	r := newRig(t)
	id := r.upload("open")
	listed := func() bool {
		_, parts, _, err := r.Parts(t.Context(), r.bucket, "open", id, 0, 10)
		return err == nil && len(parts) == 2
	}
	ctx, leave := context.WithCancel(t.Context())
	log := commitlog.New(commitlog.Config{Catalog: r.Catalog, Bucket: r.Backing, Members: loseResolution{r.Leader, leave}, Witnesses: storetest.OneMember()})
	writer := storetest.NewGateway(store.Config{Catalog: r.Catalog, CommitLog: log, Tier: storetest.Tier{Bucket: r.Backing}})
	r.collector.cfg.Abandoned = writer.Abandoned()
	if _, err := writer.PutPart(ctx, r.bucket, "open", id, 2, storetest.Body(data())); err == nil || len(writer.Abandoned()) != 1 {
		t.Fatalf("the part gave %v, and %d were abandoned", err, len(writer.Abandoned()))
	}
	r.must(r.collector.condemnAbandoned(t.Context()))
	r.sweep()
	r.collect()
	r.expectSegments(2)
	if !listed() {
		t.Error("the part is no longer listed")
	}
}

func TestACollectorThatCannotDeleteSaysSo(t *testing.T) {
	r := newRig(t)
	r.put("key", nil)
	r.delete("key")
	r.Backing.SetHook(func(call backingtest.Call) backingtest.Fault {
		if _, segment := stripe.ParseSegmentKey(call.Key); segment {
			return backingtest.Fail
		}
		return backingtest.None
	})
	if r.collector.collectAndNote(t.Context()) == nil || r.collector.Trouble(time.Now()) != "" {
		t.Error("the pass succeeded, or one failure is reported at once")
	}
	if r.collector.Trouble(time.Now().Add(2*troubleAfter)) == "" {
		t.Error("a failure that lasts is not reported")
	}
	r.Backing.SetHook(nil)
	r.must(r.collector.collectAndNote(t.Context()))
	if trouble := r.collector.Trouble(time.Now().Add(2 * troubleAfter)); trouble != "" {
		t.Error(trouble)
	}
}
