package locks

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func onBytes(owner uint64, kind Kind, first, last uint64) Lock {
	return Lock{Kind: kind, First: first, Last: last, Owner: owner, Handle: owner}
}

func TestAWaiterGetsTheLockOrIsToldWhyNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		var a, b File
		expect := func(err, want error) {
			t.Helper()
			if err != want {
				t.Errorf("got %v, want %v", err, want)
			}
		}
		expect(table.Set(&a, onBytes(1, Exclusive, 0, 9), false, nil), nil)
		expect(table.Set(&b, onBytes(2, Exclusive, 0, 9), false, nil), nil)
		waited := make(chan error)
		go func() { waited <- table.Set(&a, onBytes(2, Shared, 5, 5), true, nil) }()
		synctest.Wait()
		expect(table.Set(&b, onBytes(1, Shared, 0, 0), true, nil), syscall.EDEADLK)

		signal := make(chan struct{})
		time.AfterFunc(time.Hour, func() { close(signal) })
		expect(table.Set(&b, onBytes(3, Shared, 0, 0), true, signal), syscall.EINTR)
		expect(table.Set(&a, onBytes(1, Unlock, 5, 5), false, nil), nil)
		expect(<-waited, nil)
	})
}

func TestALockIsFreeOnceItsDescriptorHasBeenClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		var f File
		flock := func(owner uint64) (time.Duration, error) {
			began := time.Now()
			err := table.Set(&f, Lock{Kind: Exclusive, Flock: true, Owner: owner, Handle: owner}, false, nil)
			return time.Since(began), err
		}
		flock(1)
		if took, err := flock(2); err != syscall.EAGAIN || took != 0 {
			t.Errorf("beside an open descriptor: %v after %v", err, took)
		}
		table.Close(&f, 1, 100)
		if took, err := flock(2); err != syscall.EAGAIN || took != releaseTime {
			t.Errorf("after the close of a duplicate: %v after %v", err, took)
		}
		table.Close(&f, 1, 100)
		time.AfterFunc(time.Millisecond, func() { table.Release(&f, 1) })
		if took, err := flock(2); err != nil || took != time.Millisecond {
			t.Errorf("after the last close: %v after %v", err, took)
		}
	})
}
