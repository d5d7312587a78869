package linked

import (
	"cmp"
	"fmt"
	"io"

	"mayfly/internal/datapath/spool"
	"mayfly/internal/object"
)

const (
	// MaxInTurn is the most bytes that are sent under a key's lock. One connection to S3 takes 12 s for them,
	// and the key's other changes wait for 15.
	MaxInTurn = 1 << 30
	// CheaplyResent is the most bytes that can be sent again even if the scratch disk is full.
	CheaplyResent = spool.BlockSize
	// alwaysKept is more than the 200 MiB that rclone sends in one PUT. Of a larger body that is not kept whole
	// it is the start, in case the bucket refuses it early.
	alwaysKept = 256 << 20
	// Larger bodies have a share of the scratch disk, which they take twice while they are sent again.
	largeShare = 8
)

// roomToKeep returns how much of a body may be kept, until release.
func (s *Set) roomToKeep(size int64) (limit int64, release func()) {
	limit = cmp.Or(s.config.MaxKept, alwaysKept)
	if size <= alwaysKept || size > MaxInTurn {
		return limit, func() {}
	}
	release = func() { s.keptLarge.Add(-size) }
	if s.keptLarge.Add(size) > s.config.Spool.Limit/largeShare {
		release()
		return limit, func() {}
	}
	return size, release
}

var errNotKept = fmt.Errorf("%w: the key was changed by others meanwhile, and the body cannot be sent again", object.ErrBusy)

// keptBody reads a body, and keeps a copy of it if there is room. Beyond one step that is on the scratch disk.
type keptBody struct {
	disk       *spool.Disk
	from       io.Reader
	size, left int64
	limit      int64
	copy       *spool.Buffer // nil if there is none
	buffers    []*spool.Buffer
}

// keep uses the disk only for a body that may meet a condition.
func keep(disk *spool.Disk, limit int64, body Body, conditional bool) *keptBody {
	k := &keptBody{disk: disk, limit: limit, from: body.Reader, size: body.Size, left: body.Size}
	if body.Size <= spool.BlockSize || conditional && disk.HasRoom() {
		k.beginCopy()
	}
	return k
}

func (k *keptBody) beginCopy() {
	k.copy = k.disk.NewBuffer()
	k.copy.JobSize = min(k.size, k.limit)
	k.buffers = append(k.buffers, k.copy)
}

func (k *keptBody) whole() bool { return k.copy != nil && k.size <= k.limit }

func (k *keptBody) Read(p []byte) (int, error) {
	n, err := k.from.Read(p)
	k.left -= int64(n)
	if k.copy == nil {
		return n, err
	}
	if _, err := k.copy.Write(p[:n]); err != nil || k.size-k.left > k.limit { // it will probably not be needed
		k.copy.Close()
		k.copy = nil
	}
	return n, err
}

// rewind has Read begin again. It first takes the rest of a body that is kept whole.
func (k *keptBody) rewind() error {
	if k.whole() {
		if _, err := io.CopyN(io.Discard, k, k.left); err != nil {
			return err
		}
	}
	if k.copy == nil {
		return errNotKept
	}
	k.from = io.MultiReader(io.LimitReader(k.copy, k.size-k.left), k.from)
	k.left = k.size
	k.beginCopy()
	return nil
}

func (k *keptBody) close() {
	for _, b := range k.buffers {
		b.Close()
	}
}
