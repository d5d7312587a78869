package spool

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestADiskThatHangsFailsAndComesBack(t *testing.T) {
	t.Parallel()
	d := &Disk{Dir: t.TempDir(), Limit: 1 << 30}
	unread, stuck, err := os.Pipe() // a file that takes a little, and then nothing
	if err != nil {
		t.Fatal(err)
	}
	defer unread.Close()
	b := d.NewBuffer()
	b.file = stuck
	ended := make(chan error, 1)
	go func() {
		_, err := b.Write(make([]byte, 64*BlockSize))
		ended <- err
	}()
	select {
	case err = <-ended:
	case <-time.After(25 * time.Second):
		t.Fatal("the write still waits")
	}
	if !errors.Is(err, ErrFailed) || d.HasRoom() || d.Check() == nil {
		t.Errorf("the write gave %v, HasRoom %v and Check %v", err, d.HasRoom(), d.Check())
	}
	b.Close() // which ends a pipe's write
	for deadline := time.Now().Add(25 * time.Second); d.Check() != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the disk still counts as hung")
		}
	}
}
