package uploader

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

const mib = 1 << 20

var errRefused = errors.New("refused")

// send sends a part of 1 MiB whose storing takes so long, and then ends with that error. It returns how long the writer waited.
func send(t *testing.T, u *Uploader, part Part, takes time.Duration, outcome error) (waited time.Duration, _ error) {
	began := time.Now()
	writer, leave := context.WithCancel(t.Context())
	defer leave()
	err := u.Send(writer, part, func(ctx context.Context, s *Sending) error {
		storing, stored := context.WithTimeout(ctx, takes)
		defer stored()
		s.Release(storing, mib, func() {})
		<-storing.Done()
		return errors.Join(ctx.Err(), outcome)
	})
	return time.Since(began), err
}

func expectWait(t *testing.T, u *Uploader, part Part, takes, want time.Duration) {
	t.Helper()
	if waited, err := send(t, u, part, takes, nil); waited != want || err != nil {
		t.Errorf("%v waited %v, want %v (%v)", part, waited, want, err)
	}
}

func expectSettled(t *testing.T, u *Uploader, upload string, after time.Duration, want error) {
	t.Helper()
	began := time.Now()
	if err := u.Settle(t.Context(), upload); !errors.Is(err, want) || time.Since(began) != after {
		t.Errorf("%s settled after %v with %v, want %v and %v", upload, time.Since(began), err, after, want)
	}
}

const quick = 100 * time.Millisecond

func TestOnlyItsOwnUploadWaitsForAReleasedPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := New(8 * mib)
		expectWait(t, u, Part{"a", 1}, 2*quick, 0)
		expectWait(t, u, Part{"a", 2}, quick, 0)
		expectSettled(t, u, "b", 0, nil)
		expectSettled(t, u, "a", 2*quick, nil)
		if len(u.sendings)+len(u.released) != 0 {
			t.Errorf("it remembers %v and %v", u.sendings, u.released)
		}
	})
}

func TestAPartWaitsForRoomOrUntilItIsDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := New(mib)
		expectWait(t, u, Part{"a", 1}, 3*quick, 0)
		expectWait(t, u, Part{"a", 2}, quick, quick)
		expectWait(t, u, Part{"a", 3}, 5*quick, 2*quick)
		expectSettled(t, u, "a", 3*quick, nil)
	})
}

func TestAReplacementWaitsForTheReleasedPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := New(8 * mib)
		expectWait(t, u, Part{"a", 1}, 3*quick, 0)
		expectWait(t, u, Part{"a", 1}, quick, 3*quick)
		expectSettled(t, u, "a", quick, nil)
	})
}

func TestAPartThatHasBeenSentAgainIsNotReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := New(8 * mib)
		err := u.Send(t.Context(), Part{"a", 1}, func(ctx context.Context, first *Sending) error {
			expectWait(t, u, Part{"a", 1}, quick, 0)
			first.Release(ctx, mib, func() { t.Error("it could now land after its replacement") })
			return errRefused
		})
		if err != errRefused {
			t.Errorf("its writer was told %v", err)
		}
		expectSettled(t, u, "a", quick, nil)
	})
}

func TestAnUploadIsRefusedUntilEveryLostPartIsStoredAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := New(8 * mib)
		for number, outcome := range []error{nil, errRefused, errors.New("a later failure")} {
			if _, err := send(t, u, Part{"a", number}, time.Duration(number+1)*quick, outcome); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(4 * quick)
		for _, left := range [][]int{{1, 2}, {2}} {
			_, err := send(t, u, Part{"a", 3}, quick, nil)
			if lost, ok := errors.AsType[*LostParts](err); !ok || !slices.Equal(lost.Numbers, left) || !errors.Is(err, errRefused) {
				t.Errorf("the next part got %v, while %v are lost", err, left)
			}
			if _, err := send(t, u, Part{"a", left[0]}, quick, ErrTryAgain); !errors.Is(err, ErrTryAgain) {
				t.Errorf("a failed repair got %v", err)
			}
			expectSettled(t, u, "a", 0, errRefused)
			expectWait(t, u, Part{"a", left[0]}, quick, quick)
		}
		expectSettled(t, u, "a", 0, nil)
		expectWait(t, u, Part{"a", 3}, quick, quick)

		if _, err := send(t, u, Part{"b", 1}, quick, errRefused); err != nil {
			t.Errorf("another upload's part got %v", err)
		}
		expectSettled(t, u, "b", quick, errRefused)
	})
}

func TestAnUploadWhoseLossIsForgottenIsNoLongerKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := New(8 * mib)
		u.NoteBegun("a")
		_, _ = send(t, u, Part{"a", 1}, quick, errRefused)
		expectSettled(t, u, "a", quick, errRefused)
		for i := range mostUploads {
			u.NoteBegun(strconv.Itoa(i))
		}
		if u.KnowsAllOf("a") || !u.KnowsAllOf("0") {
			t.Errorf("it knows all of the oldest upload: %v, and of the next: %v", u.KnowsAllOf("a"), u.KnowsAllOf("0"))
		}
	})
}

func TestOnlyUploadsFromElsewhereWaitForThePredecessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, ended := New(8*mib), make(chan struct{})
		u.Succeed(ended)
		time.AfterFunc(patience+time.Second, func() { close(ended) })
		u.NoteBegun("own")
		expectSettled(t, u, "own", 0, nil)
		expectSettled(t, u, "inherited", patience, ErrPending)
		expectWait(t, u, Part{"inherited", 1}, quick, time.Second)
		expectSettled(t, u, "inherited", quick, nil)
	})
}

func TestNothingIsReleasedWhileAPartIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := New(8 * mib)
		expectWait(t, u, Part{"a", 1}, 12*time.Second, 0)
		expectSettled(t, u, "a", patience, ErrPending)
		expectWait(t, u, Part{"b", 1}, time.Second, time.Second)
		expectSettled(t, u, "a", 2*time.Second, nil)
		expectWait(t, u, Part{"b", 2}, quick, 0)
		expectSettled(t, u, "b", quick, nil)
	})
}

func TestAWriterThatHasLeftEndsItsPartUnlessThatIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, leave := context.WithCancel(t.Context())
		err := New(mib).Send(writer, Part{"a", 1}, func(ctx context.Context, s *Sending) error {
			leave()
			<-ctx.Done()
			s.Release(t.Context(), mib, func() { t.Error("it was released") })
			return ctx.Err()
		})
		if err != context.Canceled {
			t.Error(err)
		}
	})
}

func TestDrainingEndsTheReleasesAndReturnsWhatIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := New(8 * mib)
		expectWait(t, u, Part{"a", 1}, quick, 0)
		expectWait(t, u, Part{"a", 2}, time.Hour, 0)
		left := u.Drain(2 * quick)
		if len(left) != 1 || left[0].Number != 2 {
			t.Fatalf("%v are left", left)
		}
		expectWait(t, u, Part{"b", 1}, quick, quick)
		left[0].Abandon()
		expectSettled(t, u, "a", 0, context.Canceled)
	})
}

func TestInsistingEndsWithASuccessARefusalOrAMinute(t *testing.T) {
	for _, last := range []error{nil, errRefused, ErrTryAgain} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := Insist(t.Context(), func() error {
				if time.Since(began) < 40*time.Second {
					return ErrTryAgain
				}
				return last
			})
			if took := time.Since(began); !errors.Is(err, last) || took < 40*time.Second || took > insistFor || last != ErrTryAgain && took > 45*time.Second {
				t.Errorf("it ended after %v with %v, want %v", took, err, last)
			}
		})
	}
}
