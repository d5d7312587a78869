package rightsfile

import (
	"errors"
	"sync/atomic"
	"time"
)

const (
	readTimeout  = 5 * time.Second
	maxHungReads = 1000
)

var errReadHangs = errors.New("reading it hangs")

// Reads counts the calls of InTime whose reads have not returned. The zero value is ready.
type Reads struct{ running atomic.Int64 }

// InTime gives up on a read that hangs, as one does on a dead network disk. Such a read cannot
// be ended, and keeps a thread. So once too many hang, InTime fails without trying.
func InTime[T any](reads *Reads, read func() (T, error)) (none T, _ error) {
	if reads.running.Load() >= maxHungReads {
		return none, errReadHangs
	}
	reads.running.Add(1)
	var result T
	done := make(chan error, 1)
	go func() {
		defer reads.running.Add(-1)
		var err error
		result, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-time.After(readTimeout):
		return none, errReadHangs
	}
}
