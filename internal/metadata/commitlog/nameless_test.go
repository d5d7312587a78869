package commitlog_test

// These tests build what 505ead59 left when a late entry cancelled an acknowledged write. See catalog/nameless.go.

import (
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
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// oldStore has only nameless entries. Its bucket "b" starts with the keys "k" and "source".
type oldStore struct {
	t       *testing.T
	catalog *catalog.Catalog
	bucket  *backingtest.Fake
	ref     object.BucketRef
}

func newOldStore(t *testing.T) *oldStore {
	s := &oldStore{t: t, catalog: catalog.New(memkv.New()), bucket: backingtest.New(), ref: object.BucketRef{Name: "b", Incarnation: 1}}
	must(t, rebuild.Recover(t.Context(), quiet, s.catalog, s.bucket, 1))
	s.commit(catalog.CreateBucket{Bucket: object.Bucket{BucketRef: s.ref}})
	s.commit(s.put("k", 5000))
	s.commit(s.put("source", 6000))
	return s
}

func (s *oldStore) head() catalog.Head {
	head, err := s.catalog.Head(s.t.Context())
	must(s.t, err)
	return head
}

func (s *oldStore) put(key string, size int64) catalog.Put {
	blob := storetest.Tier{}.NewBlob(stripe.NewContentID(), size)
	storetest.StoreZeros(s.bucket, blob)
	return catalog.Put{Bucket: s.ref, Version: object.Version{Key: key, Content: blob.Content, Size: size, Blobs: []stripe.Blob{blob}}}
}

func (s *oldStore) copyOfSource() catalog.Op {
	return catalog.Copy{Bucket: s.ref, Key: "copy", Source: object.Copy{From: s.ref, FromKey: "source"}}
}

func (s *oldStore) decide(judge *catalog.Judge, command catalog.Command) catalog.Entry {
	e, _, err := judge.Decide(s.t.Context(), []catalog.Command{command})
	must(s.t, err)
	must(s.t, e.Verdicts[0].Result.Err())
	return e
}

// log stores and applies an entry without its judge's name.
func (s *oldStore) log(e catalog.Entry) {
	e.Writes = slices.DeleteFunc(slices.Clone(e.Writes), func(p catalog.Pair) bool { return strings.HasPrefix(p.Key, "j") })
	s.store(e)
}

func (s *oldStore) store(e catalog.Entry) {
	e.Previous = s.head().Hash
	for _, key := range history.EntryKeys(e.Number) {
		must(s.t, s.bucket.Put(s.t.Context(), key, backing.AnyEncryption, e.Seal()))
	}
	_, err := s.catalog.Apply(s.t.Context(), s.head(), []catalog.Entry{e})
	must(s.t, err)
}

func (s *oldStore) plain(op catalog.Op) catalog.Command {
	return catalog.Command{ID: catalog.NewCommandID(s.head().Number), Op: op}
}

func (s *oldStore) commit(op catalog.Op) { s.log(s.decide(s.catalog.NewJudge(s.head()), s.plain(op))) }

// cancel stages op in one entry, and cancels it in the next, which is sealed before the first is applied.
func (s *oldStore) cancel(op catalog.Op, resolved bool, edit func(cancelling *catalog.Entry)) catalog.Command {
	judge := s.catalog.NewJudge(s.head())
	staged := s.plain(op)
	staged.First = staged.ID
	staged.Stage = true
	staged.Fence = &catalog.Fence{Began: s.head().Number, Wanted: s.head().Number}
	rival := s.catalog.NewJudge(s.head())
	s.decide(rival, staged)
	staging := s.decide(judge, staged)
	cancelling := s.decide(judge, s.plain(catalog.Withdraw{Intent: staged.ID}))
	s.log(staging)
	if resolved {
		resolution, _ := rival.Resolve(staged.ID, staging.Number)
		_, err := s.catalog.PublishVerdicts(s.t.Context(), s.head(), []catalog.IntentVerdict{resolution})
		must(s.t, err)
	}
	edit(&cancelling)
	s.log(cancelling)
	return staged
}

func (s *oldStore) acknowledgeAndCancel(op catalog.Op) catalog.Command {
	return s.cancel(op, true, func(*catalog.Entry) {})
}

func (s *oldStore) sizeOf(c *catalog.Catalog, key string) int64 {
	found, err := c.Lookup(s.t.Context(), s.ref, key)
	must(s.t, err)
	if found.Version == nil {
		return 0
	}
	return found.Version.Size
}

// rebuild goes on with c, and returns what it has reported.
func (s *oldStore) rebuild(c *catalog.Catalog, epoch uint64) (string, error) {
	var report strings.Builder
	err := rebuild.Recover(s.t.Context(), slog.New(slog.NewTextHandler(&report, nil)), c, s.bucket, epoch)
	return report.String(), err
}

func recountOf(t *testing.T, c *catalog.Catalog) catalog.Recount {
	snapshot, err := c.Snapshot(t.Context())
	must(t, err)
	r, err := snapshot.Recount(t.Context(), catalog.ManyContents)
	must(t, err)
	return r
}

// checkpoint saves the tables, with the writes that the log lacks.
func (s *oldStore) checkpoint() {
	snapshot, err := s.catalog.Snapshot(s.t.Context())
	must(s.t, err)
	must(s.t, history.WriteCheckpoint(s.t.Context(), s.bucket, snapshot.Head.Position, snapshot.Records))
}

// expectReleased fails unless just so many releases wait for the collector.
func expectReleased(t *testing.T, c *catalog.Catalog, want int) {
	t.Helper()
	if released, err := c.Released(t.Context(), 0, 100); err != nil || len(released) != want {
		t.Errorf("the releases are %v, want %d: %v", released, want, err)
	}
}

func TestARebuildCountsTheWritesThatOnlyACheckpointHas(t *testing.T) {
	for _, interrupted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newOldStore(t)
			s.acknowledgeAndCancel(s.copyOfSource())
			s.acknowledgeAndCancel(s.put("k", 7000))
			s.checkpoint()
			if interrupted { // just after it has logged the counts
				s.bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
					if slices.Contains(s.bucket.Keys(), history.Numbered(history.LogPrefix, s.head().Number+1)) {
						return backingtest.Fail
					}
					return backingtest.None
				})
				if _, err := s.rebuild(catalog.New(memkv.New()), 2); err == nil {
					t.Fatal("the first try did not fail")
				}
				s.bucket.SetHook(nil)
			}
			c := catalog.New(memkv.New())
			_, err := s.rebuild(c, 3)
			must(t, err)

			_, err = storetest.StartLog(t, c, s.bucket).Commit(t.Context(), catalog.Delete{Bucket: s.ref, Key: "source"})
			must(t, err)
			expectReleased(t, c, 0)
			snapshot, err := c.Snapshot(t.Context())
			must(t, err)
			must(t, storetest.CheckAccounts(t.Context(), snapshot))
			if head := snapshot.Head; head.Objects != 2 || head.Bytes != 13_000 || head.Level != catalog.Level || recountOf(t, c).Needed() {
				t.Errorf("the head is %+v, and lacks %+v", head, recountOf(t, c))
			}
		})
	}
}

func TestARebuildSparesTheBytesOfCopiesThatWereNotCountedWhenTheirSourcesWent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const copies = 9 // more than one entry spares
		s := newOldStore(t)
		for i := range copies {
			s.commit(s.put("gone", 6000))
			s.acknowledgeAndCancel(catalog.Copy{Bucket: s.ref, Key: fmt.Sprint(i), Source: object.Copy{From: s.ref, FromKey: "gone"}})
			s.commit(catalog.Delete{Bucket: s.ref, Key: "gone"})
		}
		s.commit(catalog.Delete{Bucket: s.ref, Key: "k"})
		s.checkpoint()
		expectReleased(t, s.catalog, copies+1)

		c := rebuilt(t, s.bucket)
		expectReleased(t, c, 1)
		_, err := storetest.StartLog(t, c, s.bucket).Commit(t.Context(), catalog.Delete{Bucket: s.ref, Key: "0"})
		must(t, err)
		expectReleased(t, c, 2)
	})
}

func TestARebuildKeepsAndReportsAWriteThatANamelessLogMayHaveLost(t *testing.T) {
	for _, interrupted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newOldStore(t)
			write := s.acknowledgeAndCancel(s.put("k", 7000))
			s.acknowledgeAndCancel(s.copyOfSource())
			for range 400 {
				s.commit(catalog.Collected{})
			}
			c := catalog.New(memkv.New())
			if interrupted {
				s.failToRead(s.head().Number)
				if _, err := s.rebuild(c, 2); err == nil {
					t.Fatal("the first try did not fail")
				}
				s.bucket.SetHook(nil)
			}
			report, err := s.rebuild(c, 2)
			must(t, err)
			if !strings.Contains(report, "key=k in_doubt=true") || !strings.Contains(report, "key=copy in_doubt=true") {
				t.Errorf("the rebuild reported %q", report)
			}
			if old, next := s.sizeOf(c, ".salvaged/k/1"), s.sizeOf(c, ".salvaged/k/2"); old != 5000 || next != 7000 || recountOf(t, c).Needed() {
				t.Errorf("the candidates have %d and %d bytes, and the counts lack %+v", old, next, recountOf(t, c))
			}

			next := catalog.New(memkv.New())
			if report, err := s.rebuild(next, 3); err != nil || report != "" {
				t.Errorf("the next rebuild reported %q: %v", report, err)
			}
			s.catalog = next
			write.ID = catalog.NewCommandID(s.head().Number)
			write.Stage = false
			e, _, err := next.NewJudge(s.head()).Decide(t.Context(), []catalog.Command{write})
			if err != nil || !errors.Is(e.Verdicts[0].Result.Err(), object.ErrSuperseded) {
				t.Errorf("the writer could still commit the candidate's bytes: %v", err)
			}
		})
	}
}

// complete uploads one part, and returns the op that makes an object of it.
func (s *oldStore) complete(key string, size int64) catalog.Complete {
	v := s.put(key, size).Version
	id := object.NewUploadID(time.Now(), v.Content)
	v.Parts = []object.Part{{Number: 1, Size: size, Blob: v.Blobs[0]}}
	s.commit(catalog.CreateUpload{Bucket: s.ref, Upload: object.Upload{Key: key, ID: id}})
	s.commit(catalog.PutPart{Bucket: s.ref, Key: key, ID: id, Part: v.Parts[0]})
	return catalog.Complete{Bucket: s.ref, ID: id, Version: v}
}

func TestALoggedCopyShowsARebuildThatACancelledCompleteWasMade(t *testing.T) {
	for _, renamed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newOldStore(t)
			complete := s.complete("source", 7000)
			s.acknowledgeAndCancel(complete)
			s.commit(s.copyOfSource())
			want := int64(7000)
			if renamed {
				s.commit(catalog.Delete{Bucket: s.ref, Key: "source"})
				want = 0
			}
			c := rebuilt(t, s.bucket)
			_, _, err := c.Upload(t.Context(), s.ref, "source", complete.ID)
			if !errors.Is(err, object.ErrNoSuchUpload) || s.sizeOf(c, "source") != want || s.sizeOf(c, "copy") != 7000 {
				t.Errorf("the key has %d bytes and its copy %d, and the upload gives %v", s.sizeOf(c, "source"), s.sizeOf(c, "copy"), err)
			}
		})
	}
}

func (s *oldStore) failToRead(number uint64) {
	s.bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
		if keys := history.EntryKeys(number); slices.Contains(keys[:], c.Key) {
			return backingtest.Fail
		}
		return backingtest.None
	})
}

func TestARebuildLeavesOtherCancellationsOfANamelessLogAlone(t *testing.T) {
	for name, steps := range map[string]func(*oldStore){
		"its judge had seen the intent applied": func(s *oldStore) {
			s.cancel(s.put("k", 7000), false, func(e *catalog.Entry) { e.Applied = e.Number - 1 })
		},
		"its judge went on, and saw the intent applied": func(s *oldStore) {
			s.cancel(s.put("k", 7000), false, func(*catalog.Entry) {})
			next := s.decide(s.catalog.NewJudge(s.head()), s.plain(catalog.Collected{}))
			next.Applied = next.Number - 2
			s.log(next)
		},
		"its client hung up at once": func(s *oldStore) {
			s.cancel(s.datedPut(), false, func(*catalog.Entry) {})
		},
		"its bucket has been deleted, and another has the name": func(s *oldStore) {
			s.commit(catalog.Delete{Bucket: s.ref, Key: "k"})
			s.commit(catalog.Delete{Bucket: s.ref, Key: "source"})
			s.cancel(s.put("k", 7000), false, func(*catalog.Entry) {})
			s.commit(catalog.DeleteBucket{Bucket: s.ref})
			s.commit(catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: "b", Incarnation: 2}, Owner: "bob"}})
		},
		"it was refused at its next try": func(s *oldStore) {
			put := s.put("k", 7000)
			s.cancel(put, false, func(*catalog.Entry) {})
			put.If.NoneMatch = []string{object.Any}
			refusal, _, err := s.catalog.NewJudge(s.head()).Decide(s.t.Context(), []catalog.Command{s.plain(put)})
			must(s.t, err)
			s.log(refusal)
		},
		"the key has been deleted since": func(s *oldStore) {
			s.acknowledgeAndCancel(s.put("k", 7000))
			s.commit(catalog.Delete{Bucket: s.ref, Key: "k"})
			s.commit(recountOf(s.t, s.catalog)) // for that took bytes off the totals which they never had
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newOldStore(t)
			steps(s)
			c := catalog.New(memkv.New())
			if report, err := s.rebuild(c, 2); err != nil || report != "" {
				t.Errorf("although %s, the rebuild reported %q: %v", name, report, err)
			}
			same(t, s.catalog, c)
		})
	}
}

func TestARebuildFromANamelessLogServesNoVersionThatAWriteMayHaveReplaced(t *testing.T) {
	for name, write := range map[string]func(*oldStore) catalog.Op{
		"PUT":      func(s *oldStore) catalog.Op { return s.put("copy", 7000) },
		"copy":     (*oldStore).copyOfSource,
		"Complete": func(s *oldStore) catalog.Op { return s.complete("copy", 7000) },
	} {
		for _, before := range []int64{0, 5000} {
			synctest.Test(t, func(t *testing.T) {
				s := newOldStore(t)
				if before > 0 {
					s.commit(s.put("copy", before))
				}
				s.acknowledgeAndCancel(write(s))
				c := rebuilt(t, s.bucket)
				found, err := c.Lookup(t.Context(), s.ref, "copy")
				if err != nil || found.Version == nil || !found.Version.InDoubt() || s.sizeOf(c, ".salvaged/copy/1") != before && before > 0 {
					t.Errorf("after a %s over %d bytes, the key holds %+v (%v)", name, before, found.Version, err)
				}
				snapshot, err := c.Snapshot(t.Context())
				must(t, err)
				must(t, storetest.CheckAccounts(t.Context(), snapshot))
			})
		}
	}
}

func TestAViewNamesTheWritesThatANamelessLogMayHaveLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newOldStore(t)
		s.acknowledgeAndCancel(s.put("k", 7000))
		view, err := rebuild.OpenView(t.Context(), s.bucket)
		must(t, err)
		defer view.Close()
		for _, want := range []int{1, 0} {
			if cancelled, err := view.Cancelled(t.Context()); err != nil || len(cancelled) != want {
				t.Errorf("it names %d, want %d: %v", len(cancelled), want, err)
			}
			s.commit(s.put("k", 8000))
			must(t, view.Advance(t.Context()))
		}
	})
}

func (s *oldStore) datedPut() catalog.Put {
	put := s.put("k", 7000)
	put.Version.Modified = time.Now()
	return put
}

// In format 7 a key's date never went back, so after a leap of the bucket's clock its versions were dated ahead.
func TestAStaleIntentThatIsDatedAheadDoesNotPassForWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newOldStore(t)
		put := s.put("k", 7000)
		put.Version.Modified = time.Now().Add(10 * time.Minute)
		s.cancel(put, true, func(*catalog.Entry) { time.Sleep(4 * time.Second) })
		if s.sizeOf(rebuilt(t, s.bucket), ".salvaged/k/2") != 7000 {
			t.Error("the key is not in doubt")
		}
	})
}

// twin returns a store with the same log and catalog, but no segments.
func (s *oldStore) twin() *oldStore {
	twin := &oldStore{t: s.t, catalog: catalog.New(memkv.New()), bucket: backingtest.New(), ref: s.ref}
	must(s.t, rebuild.Recover(s.t.Context(), quiet, twin.catalog, twin.bucket, 1))
	for number := range s.head().Number {
		data, err := s.bucket.Get(s.t.Context(), entryKey(number+1))
		must(s.t, err)
		e, err := catalog.DecodeEntry(data)
		must(s.t, err)
		twin.store(e)
	}
	return twin
}

// A delete of a copy's source cancels the copy's intent. In one history the copy is then sent again, and refused. In the
// other a second judge has acknowledged it, and another client's copy is refused. So doubt is the only right answer.
func TestACopyThatLostItsSourceLeavesTheSameNamelessLogAsOneThatWasAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refused := newOldStore(t)
		refused.commit(refused.put("copy", 7000))
		acknowledged := refused.twin()

		staged := refused.plain(refused.copyOfSource())
		staged.First = staged.ID
		staged.Stage = true
		staged.Fence = &catalog.Fence{Began: refused.head().Number, Wanted: refused.head().Number}
		judge, rival := refused.catalog.NewJudge(refused.head()), acknowledged.catalog.NewJudge(acknowledged.head())
		staging := refused.decide(judge, staged)
		deletion := refused.decide(judge, refused.plain(catalog.Delete{Bucket: refused.ref, Key: "source"}))
		acknowledged.decide(rival, staged)
		lastCopy := refused.plain(refused.copyOfSource())
		for _, s := range []*oldStore{refused, acknowledged} {
			s.log(staging)
			if s == acknowledged {
				resolution, _ := rival.Resolve(staged.ID, staging.Number)
				_, err := s.catalog.PublishVerdicts(t.Context(), s.head(), []catalog.IntentVerdict{resolution})
				must(t, err)
			}
			s.log(deletion)
			refusal, _, err := s.catalog.NewJudge(s.head()).Decide(t.Context(), []catalog.Command{lastCopy})
			must(t, err)
			s.log(refusal)
		}

		if old, copied := refused.sizeOf(refused.catalog, "copy"), acknowledged.sizeOf(acknowledged.catalog, "copy"); old != 7000 || copied != 6000 {
			t.Fatalf("the two histories leave the target with %d and %d bytes", old, copied)
		}
		if refused.head().Hash != acknowledged.head().Hash { // each entry holds the hash of the one before
			t.Fatal("the logs differ, so a rebuild could tell the histories apart")
		}
		c := rebuilt(t, refused.bucket)
		found, err := c.Lookup(t.Context(), refused.ref, "copy")
		must(t, err)
		if !found.Version.InDoubt() || refused.sizeOf(c, ".salvaged/copy/1") != 7000 {
			t.Error("the target is not in doubt, or its version was not kept")
		}
	})
}

func TestAStaleOrMetIntentDoesNotPassForWithdrawn(t *testing.T) {
	for name, edit := range map[string]func(*oldStore, *catalog.Entry){
		"stale":                    func(*oldStore, *catalog.Entry) { time.Sleep(4 * time.Second) },
		"met":                      func(s *oldStore, e *catalog.Entry) { e.Buckets = []object.BucketRef{s.ref} },
		"met by a refused command": func(_ *oldStore, e *catalog.Entry) { e.Verdicts[0].Result.Refusal = object.ErrOvertaken },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newOldStore(t)
			s.cancel(s.datedPut(), true, func(e *catalog.Entry) { edit(s, e) })
			if s.sizeOf(rebuilt(t, s.bucket), ".salvaged/k/2") != 7000 {
				t.Errorf("an intent that was %s has not put its key in doubt", name)
			}
		})
	}
}
