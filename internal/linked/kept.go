package linked

import (
	"fmt"
	"io"

	"mayfly/internal/datapath/spool"
	"mayfly/internal/object"
)

// maxKept is the most that can be sent again, which a client and its rivals wait for in silence. It is more than
// the 200 MiB that rclone sends in one PUT. Of a larger body the start is kept, in case the bucket refuses it early.
const maxKept = 256 << 20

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
