package store_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

// slowLog makes every request for an entry of the log take a time.
func slowLog(s *scene, takes time.Duration) {
	s.Backing.SetHook(func(call backingtest.Call) backingtest.Fault {
		if strings.HasPrefix(call.Key, "log/") {
			time.Sleep(takes)
		}
		return backingtest.None
	})
}

func demandModified(t *testing.T, v object.Version, wanted map[time.Time]bool) {
	t.Helper()
	for since, want := range wanted {
		modified := (object.Condition{ModifiedSince: since}).Check(&v) == nil
		unmodified := (object.Condition{UnmodifiedSince: since}).Check(&v) == nil
		if modified != want || unmodified == want {
			t.Errorf("dated %v, and since %v modified: %v, unmodified: %v", v.Modified, since, modified, unmodified)
		}
	}
}

func TestALateWriteIsModifiedSinceADownloadAsSoonAsItIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.NotesDelays.Store(true)
		time.Sleep(time.Minute)
		downloaded := time.Now().Add(2 * time.Second)
		slowLog(s, 2600*time.Millisecond)
		must(t, putting("k", 3)(t.Context(), s))
		v, err := s.Head(t.Context(), s.full, "k")
		must(t, err)
		demandModified(t, v, map[time.Time]bool{downloaded: true, v.Modified: false})
		s.Backing.SetHook(nil)
		time.Sleep(time.Minute)
	})
}

func TestARebuildKnowsWhichWritesWereLate(t *testing.T) {
	for _, marked := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			s.NotesDelays.Store(true)
			time.Sleep(time.Minute)
			downloaded := time.Now().Add(2 * time.Second)
			s.Backing.SetHook(func(call backingtest.Call) backingtest.Fault {
				time.Sleep(time.Until(downloaded) + 1)
				if !marked && call.Op != "list" && isMark(call.Key) {
					return backingtest.Throttle
				}
				return backingtest.None
			})
			must(t, putting("k", 3)(t.Context(), s))
			time.Sleep(time.Minute)
			rebuilt := catalog.New(memkv.New())
			rebuilt.SetClock((*backing.Clock)(nil))
			must(t, commitlog.Recover(t.Context(), rebuilt, s.Backing, 2))
			late, err := rebuilt.Lookup(t.Context(), s.full, "k")
			must(t, err)
			demandModified(t, *late.Version, map[time.Time]bool{downloaded: true, late.Version.Modified: false, downloaded.Add(time.Second): !marked})
			prompt, err := rebuilt.Lookup(t.Context(), s.full, "source")
			must(t, err)
			demandModified(t, *prompt.Version, map[time.Time]bool{downloaded: false})
		})
	}
}

func TestACopyOfTheBucketKnowsWhichWritesWereLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.NotesDelays.Store(true)
		time.Sleep(time.Minute)
		must(t, putting("prompt", 3)(t.Context(), s))
		time.Sleep(time.Minute)
		downloaded := time.Now().Add(2 * time.Second)
		slowLog(s, 2600*time.Millisecond)
		must(t, putting("late", 3)(t.Context(), s))
		s.Backing.SetHook(nil)
		time.Sleep(time.Minute)
		quiet := time.Now()
		time.Sleep(time.Minute)
		storetest.StartLog(t, s.Catalog, s.Backing) // a new leader marks the last entry again
		time.Sleep(time.Hour)

		copied := copyOf(t, s.Backing)
		rebuilt := catalog.New(memkv.New())
		rebuilt.SetClock((*backing.Clock)(nil))
		must(t, commitlog.Recover(t.Context(), rebuilt, copied, 2))
		for _, key := range []string{"prompt", "late"} {
			found, err := rebuilt.Lookup(t.Context(), s.full, key)
			must(t, err)
			demandModified(t, *found.Version, map[time.Time]bool{found.Version.Modified: false, downloaded: key == "late", quiet: false})
		}
	})
}

// A gateway's spare mark, and that of the leader's check, hold no time.
func TestACopyOfTheBucketDatesAnEntryByTheNextMarkThatHoldsATime(t *testing.T) {
	for _, copied := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			s.NotesDelays.Store(true)
			time.Sleep(time.Minute)
			downloaded := time.Now().Add(2 * time.Second)
			slowLog(s, 2600*time.Millisecond)
			must(t, putting("k", 3)(t.Context(), s))
			s.Backing.SetHook(nil)
			time.Sleep(time.Second)
			for _, key := range s.Backing.Keys() {
				if strings.HasPrefix(key, "marks/") && strings.Count(key, "-") == 2 {
					must(t, s.Backing.Put(t.Context(), key[:strings.LastIndex(key, "-")]))
					must(t, s.Backing.Delete(t.Context(), key))
				}
			}
			time.Sleep(time.Minute)
			before := time.Now().Add(-30 * time.Second)
			must(t, putting("next", 3)(t.Context(), s))
			after := time.Now().Add(30 * time.Second)
			time.Sleep(time.Hour)

			bucket := s.Backing
			if copied {
				bucket = copyOf(t, bucket)
			}
			rebuilt := catalog.New(memkv.New())
			rebuilt.SetClock((*backing.Clock)(nil))
			must(t, commitlog.Recover(t.Context(), rebuilt, bucket, 2))
			found, err := rebuilt.Lookup(t.Context(), s.full, "k")
			must(t, err)
			demandModified(t, *found.Version, map[time.Time]bool{downloaded: true, after: false})
			if !copied {
				demandModified(t, *found.Version, map[time.Time]bool{before: false})
			}
		})
	}
}

func copyOf(t *testing.T, bucket *backingtest.Fake) *backingtest.Fake {
	copied := backingtest.New()
	for _, key := range bucket.Keys() {
		data, err := bucket.Get(t.Context(), key)
		must(t, err)
		must(t, copied.Put(t.Context(), key, data))
	}
	return copied
}

// split is the clock of a member that has heard no gateway. One of its two times is right.
type split struct{ later, earlier time.Duration }

func (s split) Later() time.Time   { return time.Now().Add(s.later) }
func (s split) Earlier() time.Time { return time.Now().Add(s.earlier) }
func (split) Agreed() time.Time    { return time.Time{} }

func TestTheTimeForWhichAnEntryWasHeldShowsWhichClockIsWrong(t *testing.T) {
	for _, clock := range []split{{earlier: -4 * time.Second}, {later: 5 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			time.Sleep(time.Minute)
			s.Catalog.SetClock(clock)
			resumed := time.Now().Add(4500 * time.Millisecond)
			s.Backing.SetHook(func(backingtest.Call) backingtest.Fault {
				time.Sleep(time.Until(resumed))
				return backingtest.None
			})
			must(t, putting("k", 3)(t.Context(), s))
			v, err := s.Head(t.Context(), s.full, "k")
			must(t, err)
			demandModified(t, v, map[time.Time]bool{resumed.Add(-time.Second): true, resumed.Add(2 * time.Second): false})
			time.Sleep(time.Minute)
		})
	}
}

func isMark(key string) bool {
	return strings.HasPrefix(key, "marks/") || strings.HasPrefix(key, "-applied/")
}

// modifiedAfterRebuild writes a key, and loses the bucket's keys that match. It reports whether
// a later rebuild takes the version for modified since a time at which nothing happened.
func modifiedAfterRebuild(t *testing.T, write func(*testing.T, *scene), lost func(key string) bool) (modified bool) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		quiet := time.Now().Add(time.Minute)
		write(t, s)
		time.Sleep(time.Hour)
		for _, key := range s.Backing.Keys() {
			if lost(key) {
				must(t, s.Backing.Delete(t.Context(), key))
			}
		}
		rebuilt := catalog.New(memkv.New())
		rebuilt.SetClock((*backing.Clock)(nil))
		must(t, commitlog.Recover(t.Context(), rebuilt, s.Backing, 2))
		found, err := rebuilt.Lookup(t.Context(), s.full, "k")
		must(t, err)
		modified = (object.Condition{ModifiedSince: quiet}).Check(found.Version) == nil
	})
	return modified
}

func TestAnUpgradeMakesNoVersionLate(t *testing.T) {
	fenced := func(t *testing.T, s *scene) { must(t, putting("k", 3)(t.Context(), s)) }
	if modifiedAfterRebuild(t, fenced, func(key string) bool { return strings.HasPrefix(key, "-applied/") }) {
		t.Error("a version whose mark has no note is as late as the upgrade")
	}
	unfenced := func(t *testing.T, s *scene) {
		_, err := s.CommitLog.Commit(t.Context(), catalog.Put{Bucket: s.full, Version: object.Version{Key: "k", Modified: time.Now()}})
		must(t, err)
	}
	if modifiedAfterRebuild(t, unfenced, isMark) {
		t.Error("a version of the first release is as late as the upgrade")
	}
}

func TestANewLeaderMakesNoVersionLate(t *testing.T) {
	write := func(t *testing.T, s *scene) {
		must(t, putting("k", 3)(t.Context(), s))
		time.Sleep(10 * time.Minute)
		storetest.StartLog(t, s.Catalog, s.Backing)
		time.Sleep(time.Minute)
	}
	if modifiedAfterRebuild(t, write, func(string) bool { return false }) {
		t.Error("the last version is as late as the election")
	}
}

func TestAVersionWhoseMarkIsLostIsNotModifiedSinceALaterTime(t *testing.T) {
	var failure error
	if modifiedAfterRebuild(t, func(t *testing.T, s *scene) { must(t, putting("k", 3)(t.Context(), s)) }, isMark) {
		failure = errors.New("it is as late as the rebuild")
	}
	knownissue.Expect(t, "bugs/time-of-effect-is-unknown.md", failure)
}

func TestALateWriteDoesNotFailTheProofOfARebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.NotesDelays.Store(true)
		slowLog(s, 2*time.Second)
		must(t, putting("k", 3)(t.Context(), s))
		s.Backing.SetHook(nil)
		time.Sleep(time.Minute)
		if proof, err := commitlog.Prove(t.Context(), s.Catalog, s.Backing); err != nil || !proof.Rebuilds {
			t.Errorf("the proof is %+v: %v", proof, err)
		}
	})
}

// The copy is sent either after the late write, or while that is held up and so just ahead of it in the log.
func TestACopyTakesNoLateWriteForTheVersionThatWasDownloaded(t *testing.T) {
	for _, sent := range []time.Duration{3 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			s.NotesDelays.Store(true)
			time.Sleep(time.Minute)
			downloaded, resumed := time.Now().Add(2*time.Second), time.Now().Add(4*time.Second)
			s.Backing.SetHook(func(backingtest.Call) backingtest.Fault {
				time.Sleep(time.Until(resumed))
				return backingtest.None
			})
			written := make(chan error)
			go func() { written <- putting("k", 3)(t.Context(), s) }()
			time.Sleep(sent)
			copyUnmodifiedSince := byDate(t, s)["copy"]
			if err := copyUnmodifiedSince(downloaded); err != object.ErrPreconditionFailed {
				t.Errorf("a copy that was sent after %v got %v", sent, err)
			}
			must(t, <-written)
			from := object.Copy{From: s.full, FromKey: "k", FromIf: object.Condition{ModifiedSince: downloaded}}
			_, err := s.Copy(t.Context(), s.full, "target", object.Condition{}, from)
			must(t, err)
			time.Sleep(time.Minute)
			must(t, copyUnmodifiedSince(resumed.Add(2*time.Second)))
		})
	}
}

func TestACopyJudgesAVersionThatSharesItsSecondByALaterTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.NotesDelays.Store(true)
		for range 3 {
			must(t, putting("k", 3)(t.Context(), s))
		}
		time.Sleep(time.Minute)
		must(t, byDate(t, s)["copy"](time.Now()))
		from := object.Copy{From: s.full, FromKey: "k", FromIf: object.Condition{ModifiedSince: time.Now()}}
		if _, err := s.Copy(t.Context(), s.full, "target", object.Condition{}, from); err != object.ErrPreconditionFailed {
			t.Errorf("a copy of what has been modified since got %v", err)
		}
	})
}

func TestACopyByDateIsNotRefusedBecauseItsSourceIsTaggedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		for range 3 {
			must(t, putting("k", 3)(t.Context(), s))
		}
		time.Sleep(time.Minute)
		slowLog(s, 100*time.Millisecond)
		tagged := make(chan error)
		go func() {
			tagged <- s.SetObject(t.Context(), s.full, "k", object.Condition{}, object.Settings{ACL: new("public-read")})
		}()
		time.Sleep(50 * time.Millisecond)
		if err := byDate(t, s)["copy"](time.Now()); err != nil {
			t.Errorf("the copy got %v", err)
		}
		must(t, <-tagged)
		time.Sleep(time.Minute)
	})
}
