package store_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

func TestACopyThatWasGivenUpDoesNotTakeALaterSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		const later = 3 // the sizes of "k" and "source" are 1 and 2
		_ = copying(s.pausedFor(func() { must(t, putting("source", later)(s.Write, s)) }, errors.New("gone")), s)
		target, err := s.Head(t.Context(), s.full, "k")
		must(t, err)
		if target.Size == later {
			t.Error("the target was replaced by bytes that were written after the copy had been given up")
		}
	})
}

// The bucket had objects for as long as the client waited, so the DeleteBucket was bound to be refused.
func TestADeleteBucketThatWasGivenUpDoesNotTakeABucketThatWasEmptiedSince(t *testing.T) {
	for _, writtenToo := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			_ = s.pausedFor(func() {
				if writtenToo {
					must(t, putting("later", 0)(s.Write, s))
					must(t, deleting("later")(s.Write, s))
				}
				must(t, deleting("k")(s.Write, s))
				must(t, deleting("source")(s.Write, s))
			}, errors.New("gone")).DeleteBucket(s.ctx, s.full)
			if err := completing(s.Write, s); err != nil {
				t.Errorf("an upload whose part was acknowledged cannot be completed: %v", err)
			}
		})
	}
}

func TestASupersededAttemptReleasesItsBytes(t *testing.T) {
	for name, w := range map[string]write{"put": putting("new", striped), "part": puttingPart(2, striped)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				patient := storetest.Client(func() error { return nil })
				must(t, w(s.NewWrite(patient, catalog.Origin{Call: 7, Attempt: 2}, time.Now()), s))
				err := w(s.NewWrite(patient, catalog.Origin{Call: 7, Attempt: 1}, time.Now()), s)
				if err != object.ErrSuperseded {
					t.Errorf("the first attempt got %v", err)
				}
				released, err := s.Catalog.Released(t.Context(), 0, 10)
				must(t, err)
				if len(released) != 1 {
					t.Errorf("it released %v", released)
				}
			})
		})
	}
}

// The client takes 20 ms to say that it still waits, and a newcomer writes the key every 3 ms.
func TestAWriteThatLostARaceWinsTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		var newcomers errgroup.Group
		for i := range 1000 {
			newcomers.Go(func() error {
				time.Sleep(time.Duration(i) * 3 * time.Millisecond)
				return putting("k", 3)(s.Write, s)
			})
		}
		asked := 0
		distant := s.WriteWhile(func() error {
			asked++
			time.Sleep(20 * time.Millisecond)
			return nil
		})
		if err := tagging("distant")(distant, s); err != nil || asked != 2 {
			t.Errorf("it got %v, after %d questions", err, asked)
		}
		must(t, newcomers.Wait())
	})
}

func TestAStrangersCreateBucketOvertakesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		stranger := func() {
			if err := s.CreateBucket(t.Context(), object.Bucket{BucketRef: s.empty, Owner: "stranger"}); err != object.ErrBucketExists {
				t.Errorf("the stranger got %v", err)
			}
		}
		must(t, taggingBucket("the owner's")(s.pausedFor(stranger, errors.New("asked again")), s))
	})
}

// A CopyObject that computes a checksum is a plain Put, and its answer holds the date that Put returns.
func TestAWriteThatGivesWayIsToldADateOfItsOwn(t *testing.T) {
	for name, c := range map[string]struct{ meanwhile, afterwards write }{
		"to a put":    {putting("k", 9), deleting("other")},
		"to a delete": {deleting("k"), putting("k", 9)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				time.Sleep(time.Minute)
				later := func() { must(t, amid(1, c.meanwhile, 0)(s.Write, s)) }
				told, err := s.pausedFor(later, nil).Put(s.ctx, s.full, "k", object.Attributes{}, object.Condition{}, storetest.Body([]byte("copy")))
				must(t, err)
				must(t, c.afterwards(s.Write, s))
				now, err := s.Head(t.Context(), s.full, "k")
				must(t, err)
				if (object.Condition{ModifiedSince: told.Modified}).Check(&now) != nil {
					t.Errorf("the writer was told %v, and another version counts as not modified since", told.Modified)
				}
			})
		})
	}
}

// Its writer may copy the key by the size that it wrote, which only a key's first version allows without an ETag.
func TestAVersionThatAWriteGaveWayToIsNotItsKeysFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		var before object.Version
		later := func() {
			must(t, amid(1, putting("new", 9), 0)(s.Write, s))
			before, _ = s.Head(t.Context(), s.full, "new")
		}
		must(t, putting("new", 3)(s.pausedFor(later, nil), s))
		after, err := s.Head(t.Context(), s.full, "new")
		must(t, err)
		if !before.First || after.First || after.Stamp != before.Stamp || after.Size != 9 {
			t.Errorf("the version was %+v, and is %+v", before, after)
		}
	})
}

// The owner's change began first, so it does not overtake the guest's as a later write would.
func TestAGuestIsJudgedAgainIfTheACLChangesJustBeforeItsCommit(t *testing.T) {
	setting := func(acl string) write {
		return func(by *store.Write, s *scene) error { return by.SetBucket(s.ctx, s.full, object.Settings{ACL: &acl}) }
	}
	for name, w := range map[string]write{"acl": setting("the guest's"), "put": putting("k", 3), "delete": deleting("k"), "part": puttingPart(2, 3)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				resume, removed := make(chan struct{}), make(chan error)
				go func() { removed <- setting("private")(s.pausedFor(func() { <-resume }, nil), s) }()
				synctest.Wait()
				must(t, deleting("other")(s.Write, s))
				guest := s.pausedFor(func() {
					close(resume)
					must(t, <-removed)
				}, errors.New("no longer allowed"))
				guest.NoteGuest()
				if err := w(guest, s); !errors.Is(err, object.ErrUnavailable) {
					t.Errorf("the guest's write ended in %v", err)
				}
			})
		})
	}
}
