package linked

import (
	"fmt"
	"io"

	"mayfly/internal/datapath/spool"
	"mayfly/internal/object"
)

// maxKept is the largest body that can be sent again, which its client waits for in silence.
// It is a round number that was not measured.
const maxKept = 64 << 20

var errNotKept = fmt.Errorf("%w: the key was changed by others meanwhile, and the body cannot be sent again", object.ErrBusy)

// keptBody reads a body, and keeps a copy of it if there is room. Beyond one step that is on the scratch disk.
type keptBody struct {
	disk       *spool.Disk
	from       io.Reader
	size, left int64
	copy       *spool.Buffer // nil if there is none
	buffers    []*spool.Buffer
}

// keep uses the disk only for a body that may meet a condition.
func keep(disk *spool.Disk, body Body, conditional bool) *keptBody {
	k := &keptBody{disk: disk, from: body.Reader, size: body.Size, left: body.Size}
	if body.Size <= spool.BlockSize || conditional && body.Size <= maxKept && disk.HasRoom() {
		k.beginCopy()
	}
	return k
}

func (k *keptBody) beginCopy() {
	k.copy = k.disk.NewBuffer()
	k.copy.JobSize = k.size
	k.buffers = append(k.buffers, k.copy)
}

func (k *keptBody) whole() bool { return k.copy != nil }

func (k *keptBody) Read(p []byte) (int, error) {
	n, err := k.from.Read(p)
	k.left -= int64(n)
	if k.copy == nil {
		return n, err
	}
	if _, err := k.copy.Write(p[:n]); err != nil { // it will probably not be needed
		k.copy.Close()
		k.copy = nil
	}
	return n, err
}

// rewind takes the rest of the body, and has Read begin again.
func (k *keptBody) rewind() error {
	if k.whole() {
		if _, err := io.CopyN(io.Discard, k, k.left); err != nil {
			return err
		}
	}
	if !k.whole() {
		return errNotKept
	}
	k.from = k.copy
	k.left = k.size
	k.beginCopy()
	return nil
}

func (k *keptBody) close() {
	for _, b := range k.buffers {
		b.Close()
	}
}
