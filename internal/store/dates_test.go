package store_test

import (
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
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

func TestAConditionByDateTakesNoLaterVersion(t *testing.T) {
	for name := range byDate(t, nil) {
		for _, overwrites := range []int{1, 2, 20} {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				attempt := byDate(t, s)[name]
				demand := func(date time.Time, want error) {
					t.Helper()
					if err := attempt(date); err != want {
						t.Fatalf("%s after %d overwrites: got %v, want %v", name, overwrites, err, want)
					}
				}
				shared := dateOf(t, s)
				for range overwrites {
					must(t, putting("k", 3)(s.Write, s))
				}
				for range 3 {
					demand(shared, object.ErrDateUncertain)
					demand(shared.Add(-time.Second), object.ErrPreconditionFailed)
					time.Sleep(time.Second)
				}
				must(t, putting("k", 3)(s.Write, s))
				demand(shared, object.ErrPreconditionFailed)
				demand(dateOf(t, s), nil)
			})
		}
	}
}

// holdBucket makes every request to the bucket wait until a time.
func holdBucket(s *scene, until time.Time) {
	s.Backing.SetHook(func(backingtest.Call) backingtest.Fault {
		time.Sleep(time.Until(until))
		return backingtest.None
	})
}

// demandJudged checks both conditions by date on a key's version, in the live catalog and in one that is rebuilt.
// The outcomes are those of If-Unmodified-Since.
func demandJudged(t *testing.T, s *scene, key string, outcomes map[time.Time]error) {
	t.Helper()
	rebuilt := catalog.New(memkv.New())
	must(t, rebuild.Recover(t.Context(), quiet, rebuilt, s.Backing, 2))
	opposite := map[error]error{nil: object.ErrPreconditionFailed, object.ErrPreconditionFailed: nil, object.ErrDateUncertain: object.ErrDateUncertain}
	for _, c := range []*catalog.Catalog{s.Catalog, rebuilt} {
		found, err := c.Lookup(t.Context(), s.full, key)
		must(t, err)
		if told := found.Version.Rebuilt; (told.Unix() == time.Now().Unix()) != (c == rebuilt) {
			t.Errorf("a catalog says that it was rebuilt at %v", told)
		}
		found.Version.Rebuilt = time.Time{} // the record itself must be judged alike, whatever doubt a rebuild adds
		for since, want := range outcomes {
			unmodified := object.Condition{UnmodifiedSince: since}.Judge(found.Version, time.Now())
			modified := object.Condition{ModifiedSince: since}.Judge(found.Version, time.Now())
			wantModified := opposite[want]
			if since.Unix() == found.Version.Modified.Unix() && !found.Version.First { // which may be the time of an earlier version's download
				wantModified = nil
			}
			if unmodified != want || modified != wantModified {
				t.Errorf("dated %v: unmodified since %v gets %v, and modified since gets %v", found.Version.Modified, since, unmodified, modified)
			}
		}
	}
}

// beginAnew gives the scene an upload that begins now, and so will be dated now.
func (s *scene) beginAnew(t *testing.T) {
	var err error
	s.upload, err = s.CreateUpload(t.Context(), s.full, object.Upload{Key: "k"})
	must(t, err)
	_, err = s.PutPart(t.Context(), s.full, "k", s.upload, 1, storetest.Body([]byte("part")))
	must(t, err)
}

func TestAnUploadInPartsIsDatedByItsStart(t *testing.T) {
	const uncertain, failed = object.ErrDateUncertain, object.ErrPreconditionFailed
	for name, c := range map[string]struct {
		meanwhile []write
		atStart   error
	}{
		"left alone":          {nil, nil},
		"written":             {[]write{putting("k", 3)}, uncertain},
		"written and deleted": {[]write{putting("k", 3), deleting("k")}, uncertain},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			time.Sleep(time.Minute)
			began := time.Now().Truncate(time.Second)
			s.beginAnew(t)
			time.Sleep(time.Hour)
			during := time.Now()
			for _, change := range c.meanwhile {
				must(t, change(s.Write, s))
			}
			time.Sleep(time.Hour)
			must(t, completing(s.Write, s))
			v, err := s.Head(t.Context(), s.full, "k")
			must(t, err)
			if !dateOf(t, s).Equal(began) || time.Since(v.Written()) > time.Second {
				t.Errorf("%s: begun at %v, it is dated %v, and its age counts from %v", name, began, v.Modified, v.Written())
			}
			for since, want := range map[time.Time]error{began.Add(-time.Second): failed, began: c.atStart, during: uncertain} {
				if err := byDate(t, s)["copy"](since); err != want {
					t.Errorf("%s: unmodified since %v gets %v, want %v", name, since, err, want)
				}
			}
			time.Sleep(time.Hour)
			_, err = s.Copy(t.Context(), s.full, "copy", object.Condition{}, object.Copy{From: s.full, FromKey: "k"})
			must(t, err)
			if v, err = s.Head(t.Context(), s.full, "copy"); err != nil || time.Since(v.Written()) > time.Second || v.SharesDate() {
				t.Errorf("%s: its copy is %+v: %v", name, v, err)
			}
		})
	}
}

func writesOfK() map[string]write {
	return map[string]write{"put": putting("k", 3), "copy": copying, "complete": completing}
}

// The longer pause outlasts the gateway's patience, so the write fails, and takes effect later all the same.
func TestNoConditionTakesALateWriteForTheVersionThatWasDownloadedMeanwhile(t *testing.T) {
	for name, replace := range writesOfK() {
		for _, pause := range []time.Duration{4 * time.Second, 8 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				time.Sleep(time.Minute)
				before := dateOf(t, s)
				s.beginAnew(t)
				downloaded := time.Now().Add(3 * time.Second)
				holdBucket(s, time.Now().Add(pause))
				err := replace(s.Write, s)
				time.Sleep(time.Minute)
				own := dateOf(t, s)
				if !own.After(before.Add(time.Second)) || (err != nil) != (pause > 6*time.Second) {
					t.Fatalf("%s, paused for %v: the write got %v, and the key is dated %v", name, pause, err, own)
				}
				demandJudged(t, s, "k", map[time.Time]error{
					before: object.ErrPreconditionFailed, own: nil, downloaded: object.ErrDateUncertain, time.Now().Add(time.Hour): nil,
				})
			})
		}
	}
}

func TestAVersionThatReplacedNothingIsJudgedByItsDateAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		time.Sleep(time.Minute)
		must(t, deleting("fresh")(s.Write, s)) // of an absent key, which changes nothing
		holdBucket(s, time.Now().Add(4*time.Second))
		dated := time.Now()
		must(t, putting("fresh", 3)(s.Write, s))
		must(t, s.SetObject(t.Context(), s.full, "fresh", object.Condition{}, object.Settings{ACL: new("public-read")}))
		time.Sleep(time.Minute)
		demandJudged(t, s, "fresh", map[time.Time]error{
			dated.Add(-time.Second): object.ErrPreconditionFailed, dated: nil, dated.Add(time.Second): nil, time.Now(): nil,
		})
	})
}

func TestAKeyThatWasDeletedAndWrittenAgainHasReplacedSomething(t *testing.T) {
	for _, again := range writesOfK() {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			time.Sleep(time.Minute)
			s.beginAnew(t)
			must(t, deleting("k")(s.Write, s))
			must(t, again(s.Write, s))
			own := dateOf(t, s)
			time.Sleep(time.Minute)
			demandJudged(t, s, "k", map[time.Time]error{own: nil, own.Add(time.Second): object.ErrDateUncertain})
		})
	}
}

// The copy is sent either after the late write, or while that is held up and so just ahead of it in the log.
func TestACopyTakesNoLateWriteForTheVersionThatWasDownloaded(t *testing.T) {
	for _, sent := range []time.Duration{3 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			time.Sleep(time.Minute)
			downloaded := time.Now().Add(2 * time.Second)
			holdBucket(s, time.Now().Add(4*time.Second))
			written := make(chan error)
			go func() { written <- putting("k", 3)(s.Write, s) }()
			time.Sleep(sent)
			for _, asked := range []object.Condition{{UnmodifiedSince: downloaded}, {ModifiedSince: downloaded}} {
				_, err := s.Copy(t.Context(), s.full, "target", object.Condition{}, object.Copy{From: s.full, FromKey: "k", FromIf: asked})
				if err != object.ErrDateUncertain {
					t.Errorf("a copy that was sent after %v got %v", sent, err)
				}
			}
			must(t, <-written)
			must(t, byDate(t, s)["copy"](dateOf(t, s)))
		})
	}
}

func TestACopyByDateIsNotRefusedBecauseItsSourceIsTaggedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		time.Sleep(time.Minute)
		holdBucket(s, time.Now().Add(200*time.Millisecond))
		tagged := make(chan error)
		go func() {
			tagged <- s.SetObject(t.Context(), s.full, "k", object.Condition{}, object.Settings{ACL: new("public-read")})
		}()
		time.Sleep(50 * time.Millisecond)
		must(t, byDate(t, s)["copy"](time.Now()))
		must(t, <-tagged)
	})
}

func TestACopyByDateIsRefusedByItsTargetsCondition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		from := object.Copy{From: s.full, FromKey: "k", FromIf: object.Condition{UnmodifiedSince: dateOf(t, s)}}
		if _, err := s.Copy(t.Context(), s.full, "source", object.Condition{NoneMatch: []string{object.Any}}, from); err != object.ErrPreconditionFailed {
			t.Errorf("got %v", err)
		}
	})
}

// datedAfterItsAnswer overwrites a key within a second, has a condition refused, and returns how late the date is then.
func datedAfterItsAnswer(t *testing.T, heldUp time.Duration) (late time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		request := s.NewWrite(storetest.Client(func() error { return nil }), catalog.Origin{}, time.Now())
		if heldUp > 0 {
			time.Sleep(heldUp)
			must(t, putting("k", 2)(s.Write, s))
		}
		must(t, putting("k", 3)(request, s))
		written := time.Now()
		_ = byDate(t, s)["copy"](dateOf(t, s)) // it may be refused
		time.Sleep(time.Minute)
		late = dateOf(t, s).Sub(written)
	})
	return late
}

func TestARefusedConditionDatesNoVersionAfterItsWrite(t *testing.T) {
	for name, heldUp := range map[string]time.Duration{"prompt": 0, "slow": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			if late := datedAfterItsAnswer(t, heldUp); late > 0 {
				t.Errorf("the version is dated %v after its write was answered", late)
			}
		})
	}
}
