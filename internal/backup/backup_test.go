package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/gc"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// state is each key's ETag.
type state map[string]string

// site is a store with the one bucket "b".
type site struct {
	storetest.Gateway
	t       *testing.T
	bucket  *backingtest.Fake
	catalog *catalog.Catalog
	written state
}

func newSite(t *testing.T, keys ...string) *site {
	r := storetest.New(t)
	must(t, r.CreateBucket(t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
	s := &site{r.Gateway, t, r.Backing, r.Catalog, state{}}
	for _, key := range keys {
		s.put(key)
	}
	return s
}

func (s *site) ref() object.BucketRef {
	b, err := s.Bucket(s.t.Context(), "b")
	must(s.t, err)
	return b.BucketRef
}

// put gives a key new bytes, which fill one segment.
func (s *site) put(key string) object.Version {
	data := bytes.Repeat([]byte(key+s.written[key]+"."), object.MaxInline)[:2*object.MaxInline]
	v, err := s.Put(s.t.Context(), s.ref(), key, object.Attributes{}, object.Condition{}, storetest.Body(data))
	must(s.t, err)
	s.written[key] = v.ETag
	return v
}

func (s *site) remove(key string) {
	must(s.t, s.Delete(s.t.Context(), s.ref(), key, object.Condition{}))
	delete(s.written, key)
}

func (s *site) checkpoint() {
	time.Sleep(time.Second) // for the log to settle the last write
	snapshot, err := s.catalog.Snapshot(s.t.Context())
	must(s.t, err)
	must(s.t, history.WriteCheckpoint(s.t.Context(), s.bucket, snapshot.Head.Position, snapshot.Records))
}

func (s *site) config(to backing.Bucket) Config {
	head, err := s.catalog.Head(s.t.Context())
	must(s.t, err)
	return Config{
		Reached: head.Position,
		Store:   identity.Store{ID: "ID", Bucket: "mayfly"}, Source: s.bucket, Target: to, TargetName: "b", Progress: &Progress{}, Logger: slog.New(slog.DiscardHandler),
		Prepare: func(context.Context) error { return nil },
		HasSum:  func(ctx context.Context, key string, sum uint32) bool { return backing.HasSum(ctx, to, key, sum) },
		ReplaceSegment: func(ctx context.Context, key string, data []byte) error {
			return to.Put(ctx, key, backing.AnyEncryption, data) // the fake's replaces all but a plug
		},
		CopyOnServer: func(ctx context.Context, key string, sum uint32) error {
			return backing.CopySegment(ctx, s.bucket, to, key, sum)
		},
	}
}

func (s *site) backUp(to backing.Bucket) Result {
	s.t.Helper()
	result, err := Run(s.t.Context(), s.config(to))
	must(s.t, err)
	return result
}

// open does to a bucket what members do.
func open(t *testing.T, bucket *backingtest.Fake) (*site, error) {
	ctx, c := t.Context(), catalog.New(memkv.New())
	epochs, err := identity.ReadEpochs(ctx, bucket)
	must(t, err)
	record, err := epochs.Append(ctx, bucket, identity.EpochRecord{})
	if err != nil {
		return nil, err
	}
	must(t, StopBackups(ctx, bucket))
	must(t, rebuild.Recover(ctx, slog.New(slog.DiscardHandler), c, bucket, record.Epoch))
	g := storetest.NewGateway(store.Config{Catalog: c, CommitLog: storetest.StartLog(t, c, bucket).Log, Tier: storetest.Tier{Bucket: bucket}})
	s := &site{g, t, bucket, c, state{}}
	must(t, c.Versions(ctx, "b", "", func(v object.Version) error {
		s.written[v.Key] = v.ETag
		return nil
	}))
	report, err := gc.AuditBytes(ctx, c, bucket, time.Now())
	if err != nil || report.DamagedCount > 0 {
		t.Fatalf("the backup opens with %+v (%v)", report.Damaged, err)
	}
	return s, nil
}

func copyOf(t *testing.T, bucket *backingtest.Fake) *backingtest.Fake {
	copied := backingtest.New()
	copyOver(t, bucket, copied)
	return copied
}

func copyOver(t *testing.T, from, to *backingtest.Fake) {
	for _, key := range from.Keys() {
		data, err := from.Get(t.Context(), key)
		must(t, errors.Join(err, to.Put(t.Context(), key, backing.AnyEncryption, data)))
	}
}

// expectOneOf opens a copy of a bucket, and returns which of the states that has.
func expectOneOf(t *testing.T, bucket *backingtest.Fake, states ...state) int {
	t.Helper()
	s, err := open(t, copyOf(t, bucket))
	must(t, err)
	which := slices.IndexFunc(states, func(want state) bool { return maps.Equal(s.written, want) })
	if which < 0 {
		t.Fatalf("the backup has %v, want one of %v", s.written, states)
	}
	return which
}

func segmentsIn(bucket *backingtest.Fake) []string {
	return slices.DeleteFunc(bucket.Keys(), func(key string) bool {
		_, ok := stripe.ParseSegmentKey(key)
		return !ok
	})
}

// pausing holds up every request from the nth on, as if its process had been stopped there.
type pausing struct {
	backing.Bucket
	mu      sync.Mutex
	left    int
	resumed chan struct{}
}

func (p *pausing) step() {
	p.mu.Lock()
	p.left--
	paused := p.left < 0
	p.mu.Unlock()
	if paused {
		<-p.resumed
	}
}

func (p *pausing) hasPaused() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.left < 0
}

func (p *pausing) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	p.step()
	return p.Bucket.Put(ctx, key, required, body...)
}

func (p *pausing) Create(ctx context.Context, key string, body ...[]byte) error {
	p.step()
	return p.Bucket.Create(context.WithoutCancel(ctx), key, body...)
}

func (p *pausing) Delete(ctx context.Context, keys ...string) error {
	p.step()
	return p.Bucket.Delete(ctx, keys...)
}

// List counts the sixteen listings of segments as one step.
func (p *pausing) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	if len(prefix) == 1 && prefix != "0" {
		time.Sleep(time.Millisecond)
		p.mu.Lock()
		p.left++
		p.mu.Unlock()
	}
	p.step()
	return p.Bucket.List(ctx, prefix, after)
}

// atEachStep runs a story once for each request of a backup. The story begins that backup with pause, which returns when it has got so far.
func atEachStep(t *testing.T, story func(t *testing.T, pause func(Config) (resume func() error))) {
	t.Parallel()
	steps := 0
	for reached := true; reached && !t.Failed(); steps++ {
		synctest.Test(t, func(t *testing.T) {
			story(t, func(cfg Config) func() error {
				p := &pausing{Bucket: cfg.Target, left: steps, resumed: make(chan struct{})}
				cfg.Target = p
				ended := make(chan error, 1)
				go func() {
					_, err := Run(t.Context(), cfg)
					ended <- err
				}()
				for len(ended) == 0 && !p.hasPaused() { // it may wait for the log first
					time.Sleep(100 * time.Millisecond)
				}
				reached = len(ended) == 0
				resume := sync.OnceValue(func() error {
					close(p.resumed)
					return <-ended
				})
				t.Cleanup(func() { _ = resume() })
				return resume
			})
		})
	}
	if steps < 20 || t.Failed() {
		t.Errorf("it ended after %d steps", steps)
	}
}

func TestASecondBackupSendsWhatIsNewAndDeletesWhatIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "kept", "deleted"), backingtest.New()
		replaced := s.put("replaced")
		s.checkpoint()
		id, err := s.CreateUpload(t.Context(), s.ref(), object.Upload{Key: "open"})
		must(t, err)
		_, err = s.PutPart(t.Context(), s.ref(), "open", id, 1, storetest.Body(make([]byte, 2*object.MaxInline)))
		must(t, err)
		if first := s.backUp(to); first.Copied != 4 || first.Objects != 3 {
			t.Errorf("the first backup is %+v", first)
		}
		expectOneOf(t, to, s.written)

		s.remove("deleted")
		s.put("replaced") // which is still an intent
		before := to.Keys()
		if second := s.backUp(to); second.Copied != 1 || second.Deleted != 1 || len(segmentsIn(to)) != 4 {
			t.Errorf("the second backup is %+v, and leaves %q", second, segmentsIn(to))
		}
		expectOneOf(t, to, s.written)
		time.Sleep(time.Second) // for the log to settle it
		must(t, s.bucket.Delete(t.Context(), replaced.Blobs[0].SegmentKeys()...))
		cfg := s.config(to)
		cfg.Reached = catalog.Position{} // so that only the store's bucket shows that the old version is gone
		if third, err := Run(t.Context(), cfg); err != nil || third.Copied != 0 || third.Deleted != 1 || len(segmentsIn(to)) != 3 {
			t.Errorf("the third backup is %+v (%v), and leaves %q", third, err, segmentsIn(to))
		}
		expectOneOf(t, to, s.written)
		shared := func(key string) bool { return strings.HasPrefix(key, partPrefix) && slices.Contains(before, key) }
		if !slices.ContainsFunc(to.Keys(), shared) || len(to.Keys()) != len(before)-1 {
			t.Errorf("it shares no table with the first, or leaves some of that behind:\n%q\n%q", before, to.Keys())
		}
	})
}

func TestAStoreWithoutAnyEntryIsBackedUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		s, to := &site{t: t, bucket: r.Backing, catalog: r.Catalog}, backingtest.New()
		s.backUp(to)
		s.backUp(to)
		expectOneOf(t, to, state{})
	})
}

func TestALargeStoreIsBackedUpInPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t), backingtest.New()
		for round := range 2 {
			for i := range 3 {
				s.put(fmt.Sprint(i))
				time.Sleep(17 * time.Minute)
			}
			result, err := (&run{Config: s.config(to), blobsAtOnce: 1}).run(t.Context())
			if err != nil || result.Copied != 3 || result.Deleted != int64(3*round) {
				t.Fatalf("%+v, %v", result, err)
			}
			expectOneOf(t, to, s.written)
		}
	})
}

func TestARepeatInPiecesNeitherReadsNorListsAgainWhatHasNotChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t), backingtest.New()
		for i := range 6 {
			s.put(fmt.Sprint(i))
			time.Sleep(9 * time.Minute)
		}
		s.backUp(to)
		fresh := s.put("new").Blobs[0].SegmentKeys()[0]
		var mu sync.Mutex
		listings := 0
		to.SetHook(func(c backingtest.Call) backingtest.Fault {
			mu.Lock()
			defer mu.Unlock()
			if _, isSegment := stripe.ParseSegmentKey(c.Key); isSegment && c.Key != fresh {
				t.Errorf("it sends %+v", c)
			}
			if c.Op == "list" && c.Key == "00/" {
				listings++
			}
			return backingtest.None
		})
		r := &run{Config: s.config(undatedSegments{to}), blobsAtOnce: 1}
		r.Recheck = None
		r.HasSum = func(context.Context, string, uint32) bool { return false }
		must(t, r.begin(t.Context()))
		d, err := r.copyState(t.Context())
		must(t, err)
		defer d.close()
		if len(d.pieces) < 3 || listings != len(d.pieces)+1 || r.Progress.Copied.Load() != 1 {
			t.Errorf("%d pieces took %d listings, and %d copies", len(d.pieces), listings, r.Progress.Copied.Load())
		}

		for _, p := range d.pieces {
			var got, want []stripe.Blob
			_, err := d.visit(t.Context(), p, func(b stripe.Blob) error { got = append(got, b); return nil })
			must(t, err)
			_, err = d.snapshot.LiveBlobsIn(t.Context(), p, func(b stripe.Blob) error { want = append(want, b); return nil })
			if err != nil || !slices.Equal(got, want) {
				t.Errorf("the file of %v has %v, and the catalog %v (%v)", p, got, want, err)
			}
		}
	})
}

func TestAFirstBackupOpensOnlyOnceItIsWhole(t *testing.T) {
	atEachStep(t, func(t *testing.T, pause func(Config) func() error) {
		s, to := newSite(t, "a", "b"), backingtest.New()
		pause(s.config(to))
		if opened, err := open(t, copyOf(t, to)); err == nil && len(to.Keys()) > 0 && !maps.Equal(opened.written, s.written) {
			t.Errorf("%q opens with %v", to.Keys(), opened.written)
		}
		had := len(segmentsIn(to))
		if resumed := s.backUp(to); int(resumed.Copied) != 2-had {
			t.Errorf("with %d segments there, the next run is %+v", had, resumed)
		}
		expectOneOf(t, to, s.written)
	})
}

func TestAPausedBackupSpoilsNeitherTheLastNorTheNext(t *testing.T) {
	atEachStep(t, func(t *testing.T, pause func(Config) func() error) {
		s, to := newSite(t, "a", "b", "c"), backingtest.New()
		s.checkpoint()
		s.backUp(to)
		first := maps.Clone(s.written)
		s.put("a")
		s.remove("b")
		resume := pause(s.config(to))
		expectOneOf(t, to, first, s.written)

		s.put("b")
		s.checkpoint()
		s.backUp(to)
		if err := resume(); err != nil && !errors.Is(err, ErrRefused) {
			t.Error(err)
		}
		expectOneOf(t, to, s.written)
	})
}

// revoked is a client that loses its rights once its write has been staged, and the channel is closed.
type revoked struct {
	staged bool
	now    chan struct{}
}

func (r *revoked) Waiting(catalog.CommandID) error {
	r.staged = true
	return nil
}

func (r *revoked) Allowed() error {
	if !r.staged {
		return nil
	}
	<-r.now
	return errors.New("the key is revoked")
}

func TestAPausedBackupOfAWriteThatFailsSparesTheVersionBefore(t *testing.T) {
	atEachStep(t, func(t *testing.T, pause func(Config) func() error) {
		s, to := newSite(t, "a"), backingtest.New()
		s.backUp(to)
		client, ended := &revoked{now: make(chan struct{})}, make(chan error)
		go func() {
			write := s.NewWrite(client, catalog.Origin{}, time.Now())
			_, err := write.Put(t.Context(), s.ref(), "a", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 2*object.MaxInline)))
			ended <- err
		}()
		time.Sleep(time.Second) // for its intent and its bytes to reach the bucket
		resume := pause(s.config(to))
		close(client.now)
		if <-ended == nil {
			t.Fatal("the write has succeeded")
		}
		time.Sleep(time.Second) // for the log to cancel it

		s.backUp(to)
		if err := resume(); err != nil && !errors.Is(err, ErrRefused) {
			t.Error(err)
		}
		expectOneOf(t, to, s.written)
	})
}

func TestAPausedBackupLeavesAloneATargetThatIsOpenedMeanwhile(t *testing.T) {
	atEachStep(t, func(t *testing.T, pause func(Config) func() error) {
		s, to := newSite(t, "a", "b"), backingtest.New()
		s.backUp(to)
		first := maps.Clone(s.written)
		for range 5 {
			s.put("a")
		}
		resume := pause(s.config(to))
		restored, err := open(t, to)
		must(t, err)
		isSecond := maps.Equal(restored.written, s.written)
		if !isSecond && !maps.Equal(restored.written, first) {
			t.Errorf("it opens with %v", restored.written)
		}
		restored.put("new")
		if err := resume(); err == nil && !isSecond {
			t.Error("the backup claims to have finished")
		}
		expectOneOf(t, to, restored.written)
	})
}

func TestUnfitTargetsAreRefusedUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, "a")
		foreign, opened, anothers := backingtest.New(), backingtest.New(), backingtest.New()
		must(t, foreign.Put(t.Context(), "notes.txt", backing.AnyEncryption))
		s.backUp(opened)
		_, err := open(t, opened)
		must(t, err)
		other := s.config(anothers)
		other.Store.ID = "OTHER"
		_, err = Run(t.Context(), other)
		must(t, err)
		for words, to := range map[string]*backingtest.Fake{"notes.txt": foreign, "opened as a store": opened, "OTHER": anothers} {
			before := to.Keys()
			if _, err := Run(t.Context(), s.config(to)); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), words) || !slices.Equal(before, to.Keys()) {
				t.Errorf("%s: %v, and the target has %q", words, err, to.Keys())
			}
		}
	})
}

func TestABucketThatHasGoneBackDoesNotReplaceItsBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		cfg := s.config(to)
		cfg.Source = copyOf(t, s.bucket)
		s.put("b")
		s.backUp(to)
		for range 10 {
			if _, err := Run(t.Context(), cfg); !errors.Is(err, ErrRefused) {
				t.Fatal(err)
			}
		}
		expectOneOf(t, to, s.written)
	})
}

func TestABackupDoesNotFinishWithoutEverySegment(t *testing.T) {
	for name, harm := range map[string]func(ctx context.Context, cfg *Config, key string) error{
		"lost": func(ctx context.Context, cfg *Config, key string) error { return cfg.Source.Delete(ctx, key) },
		"spoilt": func(ctx context.Context, cfg *Config, key string) error {
			data, err := cfg.Source.Get(ctx, key)
			return errors.Join(err, cfg.Source.Delete(ctx, key), cfg.Source.Put(ctx, key, backing.AnyEncryption, []byte{^data[0]}, data[1:]))
		},
		"copied in name only": func(_ context.Context, cfg *Config, _ string) error {
			cfg.CopyOnServer = func(context.Context, string, uint32) error { return nil }
			return nil
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, to := newSite(t, "a"), backingtest.New()
			s.backUp(to)
			first, cfg := maps.Clone(s.written), s.config(to)
			key := s.put("a").Blobs[0].SegmentKeys()[0]
			s.checkpoint()
			must(t, harm(t.Context(), &cfg, key))
			if _, err := Run(t.Context(), cfg); !errors.Is(err, ErrBytesLost) || !strings.Contains(err.Error(), key) {
				t.Errorf("%s: %v", name, err)
			}
			expectOneOf(t, to, first)
		})
	}
}

func TestABackupMendsWhatTheTargetHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a", "b"), backingtest.New()
		s.checkpoint()
		s.backUp(to)
		tables, err := keysUnder(t.Context(), to, partPrefix, func(string) bool { return true })
		segments := segmentsIn(to)
		must(t, errors.Join(err, to.Delete(t.Context(), append(tables, segments...)...), to.Put(t.Context(), segments[0], backing.AnyEncryption, []byte("cut short"))))
		s.backUp(to)
		expectOneOf(t, to, s.written)
	})
}

func TestABackupWhoseHoldHasRunOutTakesALaterMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		cfg := s.config(to)
		cfg.CopyOnServer = func(ctx context.Context, key string, _ uint32) error {
			s.put("a")
			return errors.Join(s.bucket.Delete(ctx, key), backing.ErrRejected)
		}
		_, err := Run(t.Context(), cfg)
		must(t, err)
		expectOneOf(t, to, s.written)
	})
}

func TestABackupDeletesNoForeignObjectInItsTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, target := newSite(t, "a"), backingtest.New()
		s.backUp(target)
		foreign := []string{"-applied/notes", "backups/.keep", "checkpoints/.keep", "marks/exam.csv", "salvage-parts/.keep"}
		for _, key := range foreign {
			must(t, target.Put(t.Context(), key, backing.AnyEncryption))
		}
		s.put("b")
		s.backUp(target)
		if gone := slices.DeleteFunc(foreign, func(key string) bool { return slices.Contains(target.Keys(), key) }); len(gone) > 0 {
			t.Errorf("it has deleted %q", gone)
		}
	})
}
