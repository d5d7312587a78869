package wire

import (
	"encoding/binary"
	"errors"
	"io"

	"mayfly/internal/stripe"
)

// Kind is the type of a frame.
type Kind uint8

const (
	// KindHello opens a socket. Its meta is a Hello.
	KindHello Kind = iota + 1
	// KindHold asks the instance to stay awake, and KindAwake confirms it.
	// KindRelease ends the hold. All three carry the hold's number as their call.
	KindHold
	KindAwake
	KindRelease
	// KindGet asks for a Range of a chunk, which is the body of the reply.
	KindGet
	// KindPut stores its body. Its meta is a Chunk, then chunk ids to drop first.
	KindPut
	// KindDrop discards the chunk ids in its meta.
	KindDrop
	// KindInventory asks for all chunks held, which are the body of the reply.
	KindInventory
	// KindFill has a Fill as its meta.
	KindFill
	// KindReply answers the call with the same number.
	KindReply
)

// Status is the outcome in a reply.
type Status uint8

const (
	// OK is success.
	OK Status = iota
	// Missing means that the instance does not hold what was asked for.
	Missing
	// Stale means that the caller's generation is older than the instance's.
	Stale
	// Throttled means that the bucket answered SlowDown.
	Throttled
	// Failed is any other failure.
	Failed
)

const (
	// HeaderSize is the size of an encoded Header.
	HeaderSize = 50
	// MaxMeta and MaxBody bound a frame.
	MaxMeta = 1 << 20
	MaxBody = 32 << 20
)

// ErrMalformed means that the peer does not speak this protocol.
var ErrMalformed = errors.New("malformed frame")

// Header starts each frame. Meta bytes follow it, then Body bytes.
type Header struct {
	Kind       Kind
	Status     Status
	Call       uint32
	Generation Generation // the sender's view of the slot
	Meta, Body int
	Seal       Seal // of the body
}

// Encode returns the header followed by meta, whose length it records.
func (h Header) Encode(meta []byte) []byte {
	b := append(make([]byte, 0, HeaderSize+len(meta)), byte(h.Kind), byte(h.Status))
	b = binary.BigEndian.AppendUint32(b, h.Call)
	b = appendGeneration(b, h.Generation)
	b = binary.BigEndian.AppendUint32(b, uint32(len(meta)))
	b = binary.BigEndian.AppendUint32(b, uint32(h.Body))
	return append(append(b, h.Seal[:]...), meta...)
}

// ReadFrame reads a header and up to maxMeta bytes of meta. It leaves the body to
// the caller.
func ReadFrame(r io.Reader, maxMeta int) (Header, []byte, error) {
	b := make([]byte, HeaderSize)
	if _, err := io.ReadFull(r, b); err != nil {
		return Header{}, nil, err
	}
	d := decoder{b: b}
	h := Header{Kind: Kind(d.u8()), Status: Status(d.u8()), Call: d.u32(), Generation: d.generation()}
	h.Meta = int(d.u32())
	h.Body = int(d.u32())
	h.Seal = Seal(d.take(len(h.Seal)))
	if h.Kind < KindHello || h.Kind > KindReply || h.Meta > maxMeta || h.Body > MaxBody {
		return Header{}, nil, ErrMalformed
	}
	meta := make([]byte, h.Meta)
	_, err := io.ReadFull(r, meta)
	return h, meta, err
}

func appendGeneration(b []byte, g Generation) []byte {
	b = binary.BigEndian.AppendUint64(b, g.Epoch)
	b = binary.BigEndian.AppendUint64(b, g.Term)
	return binary.BigEndian.AppendUint32(b, g.Seq)
}

// decoder reads fields in order. Past the end it yields zeros and remembers, so
// that callers check once.
type decoder struct {
	b   []byte
	bad bool
}

func (d *decoder) take(n int) []byte {
	if len(d.b) < n {
		d.b = nil
		d.bad = true
		return make([]byte, n)
	}
	b := d.b[:n]
	d.b = d.b[n:]
	return b
}

func (d *decoder) u8() uint8   { return d.take(1)[0] }
func (d *decoder) u16() uint16 { return binary.BigEndian.Uint16(d.take(2)) }
func (d *decoder) u32() uint32 { return binary.BigEndian.Uint32(d.take(4)) }
func (d *decoder) u64() uint64 { return binary.BigEndian.Uint64(d.take(8)) }

func (d *decoder) generation() Generation {
	return Generation{Epoch: d.u64(), Term: d.u64(), Seq: d.u32()}
}

func (d *decoder) chunkID() stripe.ChunkID {
	id := stripe.ID{Content: stripe.ContentID(d.take(len(stripe.ContentID{}))), Attempt: d.u64(), Index: d.u32()}
	return stripe.ChunkID{Stripe: id, Column: d.u8()}
}

func (d *decoder) chunk() stripe.Chunk {
	id := d.chunkID()
	c := stripe.Chunk{Stripe: stripe.Stripe{ID: id.Stripe, Size: d.u32(), Data: d.u8(), Key: stripe.KeyID(d.u16())}, Column: id.Column}
	flags := d.u8()
	c.Stripe.LargeSegments = flags == largeSegments
	d.bad = d.bad || flags > largeSegments || !c.Valid()
	return c
}

func (d *decoder) end() error {
	if d.bad || len(d.b) > 0 {
		return ErrMalformed
	}
	return nil
}
