package spool

import (
	"context"
	"errors"
	"os"
	"time"

	"mayfly/internal/base/owntime"
)

// hangLimit is how long one call to the disk may take.
const hangLimit = 5 * time.Second

var errHung = errors.New("it does not answer")

// call runs one call to the file system, which nothing can interrupt, and gives up on it after hangLimit.
// Until that call has ended no other begins, so a disk that hangs holds only a few threads.
// After errHung, f may still be using whatever it was given.
func (d *Disk) call(f func() error) error {
	if d.hung.Load() > 0 {
		return errHung
	}
	ended := make(chan error, 1)
	go func() { ended <- f() }()
	waiting, stop := owntime.WithTimeout(context.Background(), hangLimit)
	defer stop()
	select {
	case err := <-ended:
		return err
	case <-waiting.Done():
	}
	d.hung.Add(1)
	go func() {
		<-ended
		d.hung.Add(-1)
	}()
	return errHung
}

// discard closes a file in the background, since freeing it needs the disk too.
func (d *Disk) discard(file *os.File) {
	go func() {
		d.closers.Enter(0)
		defer d.closers.Leave()
		_ = file.Close() // nothing in it is wanted any more
	}()
}
