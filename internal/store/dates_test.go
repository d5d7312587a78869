package store_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/object"
)

// byDate has each way to change the store on the condition that "k" still is the version of some date.
func byDate(t *testing.T, s *scene) map[string]func(time.Time) error {
	return map[string]func(time.Time) error{
		"delete": func(date time.Time) error {
			return s.Delete(t.Context(), s.full, "k", object.Condition{ModifiedAt: date})
		},
		"delete many": func(date time.Time) error {
			errs, err := s.DeleteMany(t.Context(), s.full, []object.Deletion{{Key: "k", If: object.Condition{ModifiedAt: date}}})
			must(t, err)
			return errs[0]
		},
		"copy": func(date time.Time) error {
			from := object.Copy{From: s.full, FromKey: "k", FromIf: object.Condition{UnmodifiedSince: date}}
			_, err := s.Copy(t.Context(), s.full, "target", object.Condition{}, from)
			return err
		},
	}
}

// dateOf returns the Last-Modified of "k".
func dateOf(t *testing.T, s *scene) time.Time {
	v, err := s.Head(t.Context(), s.full, "k")
	must(t, err)
	return v.Modified.Truncate(time.Second)
}

func TestAConditionByDateTakesNoLaterVersionAndLetsItsHolderGoOn(t *testing.T) {
	for name := range byDate(t, nil) {
		for _, overwrites := range []int{1, 2, 20} {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				attempt := byDate(t, s)[name]
				var earlier time.Time
				for range overwrites {
					earlier = dateOf(t, s)
					must(t, putting("k", 3)(t.Context(), s))
				}
				if ahead := time.Until(dateOf(t, s)); ahead > time.Second {
					t.Errorf("after %d overwrites the date is %v ahead", overwrites, ahead)
				}
				time.Sleep(time.Second)
				for range 2 {
					if err := attempt(earlier); err != object.ErrPreconditionFailed {
						t.Fatalf("%s after %d overwrites: an earlier version's date gets %v", name, overwrites, err)
					}
					time.Sleep(time.Second)
				}
				if err := attempt(dateOf(t, s)); err != nil {
					t.Errorf("%s after %d overwrites: the current version's date gets %v", name, overwrites, err)
				}
			})
		}
	}
}

func TestTheSecondVersionInASecondHasADateOfItsOwnAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		must(t, putting("k", 3)(t.Context(), s))
		must(t, byDate(t, s)["delete"](dateOf(t, s)))
	})
}

func TestAWriteThatTakesEffectLongAfterItsDateIsModifiedSinceADownloadInBetween(t *testing.T) {
	for _, replace := range []write{putting("k", 3), copyingToK} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			time.Sleep(time.Minute)
			s.NotesDelays.Store(true)
			downloaded := time.Now().Add(2 * time.Second)
			s.Backing.SetHook(func(backingtest.Call) backingtest.Fault {
				time.Sleep(time.Until(downloaded) + 1)
				return backingtest.None
			})
			must(t, replace(t.Context(), s))
			v, err := s.Head(t.Context(), s.full, "k")
			must(t, err)
			for since, want := range map[time.Time]bool{downloaded: true, v.Modified: false, downloaded.Add(time.Second): false} {
				if modified := (object.Condition{ModifiedSince: since}).Check(&v) == nil; modified != want {
					t.Errorf("dated %v, and modified since %v: %v", v.Modified, since, modified)
				}
			}
			page, err := s.List(t.Context(), s.full, object.Query{Limit: 10})
			if err != nil || len(page.Items) != 2 {
				t.Errorf("the listing has %v: %v", page.Items, err)
			}
		})
	}
}

// The longer pause outlasts the gateway's patience, so the write fails, and takes effect later all the same.
func TestNoConditionTakesALateWriteForTheVersionThatWasDownloadedMeanwhile(t *testing.T) {
	completing := func(ctx context.Context, s *scene) error {
		digest := func(object.Upload, []object.Part) (object.Digest, error) { return object.Digest{ETag: "whole"}, nil }
		_, err := s.Complete(ctx, s.full, "k", s.upload, []object.ChosenPart{s.part}, object.Condition{}, digest)
		return err
	}
	for name, replace := range map[string]write{"put": putting("k", 3), "copy": copyingToK, "complete": completing} {
		for _, pause := range []time.Duration{4 * time.Second, 8 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				time.Sleep(time.Minute)
				s.NotesDelays.Store(true)
				before := dateOf(t, s)
				downloaded, resumed := time.Now().Add(3*time.Second), time.Now().Add(pause)
				s.Backing.SetHook(func(backingtest.Call) backingtest.Fault {
					time.Sleep(time.Until(resumed))
					return backingtest.None
				})
				err := replace(t.Context(), s)
				time.Sleep(time.Minute)
				v, _ := s.Head(t.Context(), s.full, "k")
				if !v.Modified.After(before.Add(time.Second)) || (err != nil) != (pause > 6*time.Second) {
					t.Fatalf("%s, paused for %v: the write got %v, and the key is dated %v", name, pause, err, v.Modified)
				}
				for since, want := range map[time.Time]bool{downloaded: true, v.Modified: false, resumed.Add(time.Second): false} {
					modified := (object.Condition{ModifiedSince: since}).Check(&v) == nil
					unmodified := (object.Condition{UnmodifiedSince: since}).Check(&v) == nil
					if modified != want || unmodified == want {
						t.Errorf("%s, paused for %v: dated %v, and since %v modified: %v, unmodified: %v", name, pause, v.Modified, since, modified, unmodified)
					}
				}
			})
		}
	}
}

func copyingToK(ctx context.Context, s *scene) error {
	_, err := s.Copy(ctx, s.full, "k", object.Condition{}, object.Copy{From: s.full, FromKey: "source"})
	return err
}
