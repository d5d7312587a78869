package store_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

// scene is a store with two keys and an open upload of one part, and a bucket that is empty.
type scene struct {
	*storetest.Rig
	ctx         context.Context
	full, empty object.BucketRef
	upload      string
	part        object.ChosenPart
}

type write func(*store.Write, *scene) error

func newScene(t *testing.T) *scene {
	s := &scene{Rig: storetest.New(t), ctx: t.Context()}
	by := s.Write
	for name, ref := range map[string]*object.BucketRef{"full": &s.full, "empty": &s.empty} {
		must(t, by.CreateBucket(s.ctx, object.Bucket{BucketRef: object.BucketRef{Name: name}}))
		b, err := s.Bucket(s.ctx, name)
		must(t, err)
		*ref = b.BucketRef
	}
	must(t, putting("k", 1)(by, s))
	must(t, putting("source", 2)(by, s))
	var err error
	s.upload, err = by.CreateUpload(s.ctx, s.full, object.Upload{Key: "k"})
	must(t, err)
	part, err := by.PutPart(s.ctx, s.full, "k", s.upload, 1, storetest.Body([]byte("part")))
	must(t, err)
	s.part = object.ChosenPart{Number: 1, ETag: part.ETag}
	return s
}

// visible returns the buckets, versions, uploads and parts.
func (s *scene) visible(t *testing.T) (records []catalog.Pair) {
	time.Sleep(time.Second) // of the test's own clock, for the last intent to be settled
	for _, kind := range "bopu" {
		pairs, _, err := s.KV.Scan(t.Context(), catalog.Query{Range: catalog.Range{From: string(kind), To: string(kind + 1)}, Limit: 100})
		must(t, err)
		records = append(records, pairs...)
	}
	return records
}

func putting(key string, size int) write {
	return func(by *store.Write, s *scene) error {
		_, err := by.Put(s.ctx, s.full, key, object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, size)))
		return err
	}
}

func creating(by *store.Write, s *scene) error {
	_, err := by.Put(s.ctx, s.full, "absent", object.Attributes{}, object.Condition{NoneMatch: []string{object.Any}}, storetest.Body(nil))
	return err
}

func deleting(key string) write {
	return func(by *store.Write, s *scene) error { return by.Delete(s.ctx, s.full, key, object.Condition{}) }
}

func puttingPart(number, size int) write {
	return func(by *store.Write, s *scene) error {
		_, err := by.PutPart(s.ctx, s.full, "k", s.upload, number, storetest.Body(make([]byte, size)))
		return err
	}
}

func tags(value string) object.Settings {
	return object.Settings{Tags: &map[string]string{"tag": value}}
}

func tagging(value string) write {
	return func(by *store.Write, s *scene) error {
		return by.SetObject(s.ctx, s.full, "k", object.Condition{}, tags(value))
	}
}

func taggingBucket(value string) write {
	return func(by *store.Write, s *scene) error { return by.SetBucket(s.ctx, s.empty, tags(value)) }
}

func deletingMany(by *store.Write, s *scene) error {
	errs, err := by.DeleteMany(s.ctx, s.full, []object.Deletion{{Key: "absent"}, {Key: "k"}})
	return errors.Join(err, errors.Join(errs...))
}

func copying(by *store.Write, s *scene) error {
	_, err := by.Copy(s.ctx, s.full, "k", object.Condition{}, object.Copy{From: s.full, FromKey: "source"})
	return err
}

func completing(by *store.Write, s *scene) error {
	digest := func(object.Upload, []object.Part) (object.Digest, error) { return object.Digest{ETag: "whole"}, nil }
	_, err := by.Complete(s.ctx, s.full, "k", s.upload, []object.ChosenPart{s.part}, object.Condition{}, digest)
	return err
}

func aborting(by *store.Write, s *scene) error { return by.Abort(s.ctx, s.full, "k", s.upload) }

func creatingBucket(by *store.Write, s *scene) error {
	err := by.CreateBucket(s.ctx, object.Bucket{BucketRef: s.empty})
	if errors.Is(err, object.ErrBucketOwned) {
		return nil // as the front end answers
	}
	return err
}

func deletingBucket(by *store.Write, s *scene) error { return by.DeleteBucket(s.ctx, s.empty) }

func openingUpload(by *store.Write, s *scene) error {
	_, err := by.CreateUpload(s.ctx, s.empty, object.Upload{Key: "k"})
	return err
}

// amid surrounds a write with so many log entries of other keys.
func amid(before int, w write, after int) write {
	return func(by *store.Write, s *scene) (err error) {
		for range before {
			err = errors.Join(err, deleting("other")(by, s))
		}
		err = errors.Join(err, w(by, s))
		for range after {
			err = errors.Join(err, deleting("other")(by, s))
		}
		return err
	}
}

// race is a write, and one that overtakes it.
type race struct{ first, later write }

const striped = object.MaxInline + 1

// plainRaces are between writes that replace their key whatever it holds.
func plainRaces() map[string]race {
	return map[string]race{
		"put, delete":                  {putting("k", 3), deleting("k")},
		"put, put":                     {putting("k", 3), putting("k", 4)},
		"put, delete of an absent key": {putting("absent", 3), deleting("absent")},
		"put, delete of many":          {putting("k", 3), deletingMany},
		"delete, put":                  {deleting("k"), putting("k", 3)},
		"delete of many, put":          {deletingMany, putting("k", 3)},
	}
}

// undecidedRaces are those in which the log cannot let the first write succeed by itself.
func undecidedRaces() map[string]race {
	all := map[string]race{
		"conditional put, delete":               {creating, deleting("absent")},
		"put, conditional put":                  {putting("absent", 3), creating},
		"staged put, delete":                    {putting("k", striped), deleting("k")},
		"staged put, delete an entry later":     {putting("k", striped), amid(1, deleting("k"), 0)},
		"staged put, staged put":                {putting("k", striped), putting("k", striped+1)},
		"staged put, staged put an entry later": {putting("k", striped), amid(1, putting("k", striped+1), 0)},
		"put, staged put":                       {putting("k", 3), putting("k", striped)},
		"put, copy":                             {putting("k", 3), copying},
		"put, complete":                         {putting("k", 3), completing},
		"put, tags":                             {putting("k", 3), tagging("later")},
		"delete of many, copy":                  {deletingMany, copying},
		"copy, delete":                          {copying, deleting("k")},
		"tags, tags":                            {tagging("first"), tagging("later")},
		"tags, put":                             {tagging("first"), putting("k", 3)},
		"part, part":                            {puttingPart(1, 3), puttingPart(1, 4)},
		"part, staged part":                     {puttingPart(2, 3), puttingPart(2, striped)},
		"complete, delete":                      {completing, deleting("k")},
		"complete, part":                        {completing, puttingPart(2, 3)},
		"abort, part":                           {aborting, puttingPart(2, 3)},
		"create bucket, delete bucket":          {creatingBucket, deletingBucket},
		"delete bucket, create bucket":          {deletingBucket, creatingBucket},
		"delete bucket, new upload":             {deletingBucket, openingUpload},
		"bucket's tags, bucket's tags":          {taggingBucket("first"), taggingBucket("later")},
	}
	maps.Copy(all, plainRaces()) // both read the same position, so either may be the later
	// The catalog keeps writes in spans of 1,024 entries. The later write may lie in the next
	// span, or be as old as a write can be that is still kept, or have been forgotten.
	for _, others := range [][2]int{{1020, 0}, {0, 1022}, {0, 3100}} {
		all[fmt.Sprint("copy, delete amid ", others)] = race{copying, amid(others[0], deleting("k"), others[1])}
	}
	return all
}

// pausedFor returns a write that is paused just after its client was seen waiting.
// Any later question about the client gets the given answer.
func (s *scene) pausedFor(meanwhile func(), answer error) *store.Write {
	asked := 0
	return s.WriteWhile(func() error {
		asked++
		if asked > 1 {
			return answer
		}
		meanwhile()
		return nil
	})
}

func TestAnAbandonedWriteUndoesNoLaterOne(t *testing.T) {
	races, plain := undecidedRaces(), map[string]race{}
	for name, r := range plainRaces() {
		plain[name+", an entry later"] = race{r.first, amid(1, r.later, 0)}
	}
	maps.Copy(races, plain)
	for name, r := range races {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				var acknowledged []catalog.Pair
				err := r.first(s.pausedFor(func() {
					must(t, r.later(s.Write, s))
					acknowledged = s.visible(t)
				}, errors.New("gone")), s)
				if _, succeeds := plain[name]; succeeds {
					must(t, err) // at its first commit, as if it had been replaced at once
				} else if !errors.Is(err, object.ErrUnavailable) {
					t.Errorf("the abandoned write ended in %v", err)
				}
				if now := s.visible(t); !reflect.DeepEqual(now, acknowledged) {
					t.Errorf("the abandoned write changed\n%q\ninto\n%q", acknowledged, now)
				}
			})
		})
	}
}

func TestAPositionFromTheReadOfTheBucketFencesAsAnyOther(t *testing.T) {
	for name, r := range plainRaces() {
		for _, answer := range []error{nil, errors.New("gone")} {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				withBucket := func(w *store.Write) *store.Write {
					_, err := w.ReadBucket(s.ctx, s.full.Name)
					must(t, err)
					return w
				}
				var acknowledged []catalog.Pair
				err := r.first(withBucket(s.pausedFor(func() {
					must(t, r.later(withBucket(s.pausedFor(func() {}, nil)), s))
					acknowledged = s.visible(t)
				}, answer)), s)
				undone := !reflect.DeepEqual(s.visible(t), acknowledged)
				if wanted := answer == nil; undone != wanted || (err == nil) != wanted {
					t.Errorf("%s: its client's second answer was %v, it ended in %v, and took effect: %v", name, answer, err, undone)
				}
			})
		}
	}
}

// While the log stands still, a write that is given up and the one sent after it read the same
// position. Here the first reaches the log first, and the later one must not give way to it.
func TestALaterWriteIsNotLostToAnAbandonedOneJustAheadOfIt(t *testing.T) {
	races := plainRaces()
	for _, name := range []string{"staged put, delete", "staged put, staged put"} {
		races[name] = undecidedRaces()[name]
	}
	for name, r := range races {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				resume, ended := make(chan struct{}), make(chan error)
				go func() { ended <- r.first(s.pausedFor(func() { <-resume }, errors.New("gone")), s) }()
				synctest.Wait()
				var abandoned []catalog.Pair
				must(t, r.later(s.pausedFor(func() {
					close(resume)
					must(t, <-ended)
					abandoned = s.visible(t)
				}, nil), s))
				if reflect.DeepEqual(s.visible(t), abandoned) {
					t.Error("the later write was acknowledged, and the key holds what the abandoned one left")
				}
			})
		})
	}
}

func TestAWriteThatLosesItsConditionInARaceIsCommittedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		winner := func() { must(t, creating(s.Write, s)) }
		if err := creating(s.pausedFor(winner, errors.New("asked again")), s); err != object.ErrPreconditionFailed {
			t.Errorf("the loser got %v", err)
		}
	})
}

func TestAnOvertakenWriteSucceedsIfItsClientStillWaits(t *testing.T) {
	for name, r := range undecidedRaces() {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				var between []catalog.Pair
				must(t, r.first(s.pausedFor(func() {
					must(t, r.later(s.Write, s))
					between = s.visible(t)
				}, nil), s))
				if reflect.DeepEqual(s.visible(t), between) {
					t.Error("the write was acknowledged, and changed nothing")
				}
			})
		})
	}
}

func TestWritesThatDoNotMeetAreCommittedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		asked := 0
		by := s.WriteWhile(func() error {
			asked++
			return errors.Join(putting("other", 1)(s.Write, s), puttingPart(9, 1)(s.Write, s))
		})
		writes := []write{putting("k", 3), deleting("k"), putting("k", 3), tagging("a"), copying, deletingMany, puttingPart(2, 3), puttingPart(2, 4)}
		for _, w := range writes {
			must(t, w(by, s))
		}
		if asked != len(writes) {
			t.Errorf("%d writes took %d commits", len(writes), asked)
		}
	})
}

func TestACrowdThatWritesOneKey(t *testing.T) {
	const crowd = 100
	for name, c := range map[string]struct {
		write    write
		commits  int64
		releases int
	}{
		"needs two commits at most for a PUT, and leaks no bytes": {putting("k", striped), 2*crowd - 1, crowd - 1},
		"needs one commit for each DELETE":                        {deleting("k"), crowd, 0},
		"needs two commits at most for anything else":             {copying, 2*crowd - 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				var asked atomic.Int64
				allRead := make(chan struct{})
				by := s.WriteWhile(func() error {
					asked.Add(1)
					<-allRead
					return nil
				})
				var writers errgroup.Group
				for range crowd {
					writers.Go(func() error { return c.write(by, s) })
				}
				synctest.Wait()
				close(allRead)
				must(t, writers.Wait())
				time.Sleep(time.Second)
				released, err := s.Catalog.Released(s.ctx, 0, 2*crowd)
				must(t, err)
				lostIntent := c.releases > 0 && asked.Load() == c.commits+1 // a loser's second commit can cancel the winner's
				if asked.Load() != c.commits && !lostIntent || len(released) != c.releases {
					t.Errorf("%d writes took %d commits, and made %d releases", crowd, asked.Load(), len(released))
				}
			})
		})
	}
}

func TestAWriteThatGivesWayToALaterOneReleasesOnlyItsOwnBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		later := func() { must(t, amid(1, putting("k", 3), 0)(s.Write, s)) }
		asked := 0
		must(t, putting("k", striped)(s.WriteWhile(func() error {
			asked++ // once to be staged, and once to be committed
			later()
			return nil
		}), s))
		released, err := s.Catalog.Released(t.Context(), 0, 10)
		must(t, err)
		if asked != 2 || len(released) != 1 || released[0].Blobs[0].Size != striped {
			t.Errorf("it released %v", released)
		}
	})
}

func TestTheCatalogForgetsWhenOldWritesBegan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		for i := range 4000 {
			must(t, deleting(fmt.Sprint(i))(s.Write, s))
		}
		kept, _, err := s.KV.Scan(t.Context(), catalog.Query{Range: catalog.Range{From: "w", To: "x"}, Limit: 4000})
		must(t, err)
		if len(kept) < 1024 || len(kept) > 2*1024+128 {
			t.Errorf("it keeps %d records", len(kept))
		}
	})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
