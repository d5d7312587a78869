package export

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

// stopLog makes the source a bucket whose log never settles the last write.
func (r *rig) stopLog() {
	r.source = backingtest.New()
	for _, key := range r.Backing.Keys() {
		data, err := r.Backing.Get(r.t.Context(), key)
		must(r.t, errors.Join(err, r.source.Put(r.t.Context(), key, backing.AnyEncryption, data)))
	}
}

func TestTheLastAcknowledgedWriteOfAStoppedStoreIsExported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRig(t)
		r.put("k", 1)
		last, _ := r.put("k", 70_000)
		r.stopLog()
		for _, r.wantedEnd = range []error{ErrPresumed, nil} {
			r.knownDead = r.wantedEnd == nil
			if _, reported := r.export(""); reported != nil {
				t.Errorf("reported %q", reported)
			}
			r.expectFiles(map[string][]byte{"k": last})
		}
	})
}

func TestANewKeyThatAStoppedStoreHasAcknowledgedInOneTripIsExported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRigIn(t, true)
		last, _ := r.put("k", 70_000)
		r.stopLog()
		r.wantedEnd = ErrPresumed
		r.export("")
		r.expectFiles(map[string][]byte{"k": last})
	})
}

func TestANewKeyWhoseBytesAreLostIsNamedBeforeAndAfterARebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRigIn(t, true)
		_, v := r.put("k", 70_000)
		r.stopLog()
		must(t, r.source.Delete(t.Context(), v.Blobs[0].SegmentKeys()...))
		var named []string
		r.missing = func(key string) { named = append(named, key) }
		r.wantedEnd = ErrPresumed
		r.export("")
		must(t, rebuild.Recover(t.Context(), slog.New(slog.DiscardHandler), catalog.New(memkv.New()), r.source, 2))
		r.export("")
		if !slices.Equal(named, []string{"k", "k"}) {
			t.Errorf("the two exports name %q", named)
		}
	})
}

// stalling is a client whose write never gets beyond its intent, as if its gateway had died.
type stalling struct {
	ctx    context.Context
	staged bool
	id     chan catalog.CommandID
}

func (s *stalling) Waiting(id catalog.CommandID) error {
	s.id <- id
	s.staged = true
	return nil
}

func (s *stalling) Allowed() error {
	if s.staged {
		<-s.ctx.Done()
	}
	return s.ctx.Err()
}

// exportAmidAWrite fails if the export succeeds with a write that the store goes on to cancel, after a pause of all its nodes.
func exportAmidAWrite(t *testing.T, claimed bool) (failure error) {
	synctest.Test(t, func(t *testing.T) {
		r, client := startRig(t), &stalling{ctx: t.Context(), id: make(chan catalog.CommandID, 1)}
		write := r.NewWrite(client, catalog.Origin{}, time.Now())
		go write.Put(t.Context(), r.ref, "k", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 70_000)))
		time.Sleep(time.Second)
		if claimed {
			_, err := r.CommitLog.Commit(t.Context(), catalog.Claim{Intent: <-client.id})
			must(t, err)
			r.wantedEnd = ErrPresumed
		}
		r.stopLog()
		p, _ := r.export("")
		found, err := r.Catalog.Lookup(t.Context(), r.ref, "k")
		must(t, err)
		if r.wantedEnd == nil && p.Written.Load() > 0 && found.Version == nil {
			failure = errors.New("the export has a write that the store has gone on to cancel")
		}
	})
	return failure
}

func TestAWriteThatASilentStoreHasNotClaimedIsNotExported(t *testing.T) {
	must(t, exportAmidAWrite(t, false))
}

func TestAStoreThatIsPausedAsAWholeIsNotTakenForStopped(t *testing.T) {
	must(t, exportAmidAWrite(t, true))
}

// keepAGatewayRunning gives the signs of one that has lost the catalog.
func (r *rig) keepAGatewayRunning() {
	for sleep.For(r.t.Context(), 2*time.Second) {
		r.source.Put(r.t.Context(), "gateways/a-b=cut-off", backing.AnyEncryption)
	}
}

func TestAnExportPassesOverNoEntryThatHasOnlyItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRig(t)
		r.put("k", 1)
		last, _ := r.put("k", 2)
		r.stopLog()
		head, err := r.Catalog.Head(t.Context())
		must(t, err)
		marks := slices.DeleteFunc(r.source.Keys(), func(key string) bool { return !strings.HasPrefix(key, history.MarkPrefix) })
		must(t, r.source.Delete(t.Context(), append(marks, history.Numbered(history.LogPrefix, head.Number))...))
		r.export("")
		r.expectFiles(map[string][]byte{"k": last})

		go r.keepAGatewayRunning()
		r.wantedEnd = rebuild.ErrUndecidedEntry
		r.export("")
		r.expectFiles(map[string][]byte{"k": last})
	})
}

func TestAWriteThatARunningStoreMayYetCancelIsLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRig(t)
		decided, _ := r.put("decided", 1)
		r.put("undecided", 70_000)
		r.stopLog()
		go r.keepAGatewayRunning()
		began := time.Now()
		if r.export("decided"); time.Since(began) > time.Second {
			t.Errorf("the export of another key took %v", time.Since(began))
		}
		if _, reported := r.export(""); !slices.Equal(reported, []string{"undecided"}) {
			t.Errorf("reported %q", reported)
		}
		r.expectFiles(map[string][]byte{"decided": decided})
	})
}

func TestAScanOfABackupDoesNotGoOnInTheNext(t *testing.T) {
	t.Parallel()
	ctx, bucket := t.Context(), backingtest.New()
	backUp := func(number uint64) {
		earlier := slices.DeleteFunc(bucket.Keys(), func(key string) bool { return !strings.Contains(key, "-parts/") })
		m, err := history.PrepareCheckpoint(ctx, bucket, checkpoint.SalvagePrefix, catalog.Position{Number: number}, manyRecords)
		m.Backup = true
		must(t, errors.Join(err, m.WriteDraft(ctx, bucket), m.Publish(ctx, bucket), history.Mark{Number: number}.Write(ctx, bucket), bucket.Delete(ctx, earlier...)))
	}
	backUp(1)
	err := Objects(ctx, bucket, "b", "", func(v object.Version) error {
		if v.Key == "000000" {
			backUp(2)
		}
		return nil
	})
	if !errors.Is(err, ErrBackupReplaced) {
		t.Errorf("the scan ends with %v", err)
	}
}

const many = 5 * recordsPerPage

func manyRecords(_ context.Context, visit func(catalog.Pair) error) (err error) {
	for i := 0; i < many && err == nil; i++ {
		err = visit(catalog.VersionRecord("b", object.Version{Key: fmt.Sprintf("%06d", i), Size: 26, Inline: []byte(rand.Text())}))
	}
	return err
}
