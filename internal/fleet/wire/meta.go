package wire

import (
	"encoding/binary"
	"time"

	"mayfly/internal/stripe"
)

// Hello is how an instance proves itself: Secret came with its invocation, and
// is good for this Instance only.
type Hello struct {
	Instance Instance
	Secret   []byte
}

// MaxHello bounds what a gateway reads from a socket that has not proved itself.
const MaxHello = 128

// Encode returns the frame's meta.
func (h Hello) Encode() []byte {
	b := binary.BigEndian.AppendUint32([]byte{Version}, uint32(h.Instance.Slot))
	b = binary.BigEndian.AppendUint64(b, uint64(h.Instance.Boot))
	return append(appendGeneration(b, h.Instance.Generation), h.Secret...)
}

// DecodeHello is the inverse of Hello.Encode.
func DecodeHello(b []byte) (Hello, error) {
	d := decoder{b: b}
	if d.u8() != Version {
		return Hello{}, ErrMalformed
	}
	inst := Instance{Slot: Slot(d.u32()), Boot: Boot(d.u64()), Generation: d.generation()}
	return Hello{Instance: inst, Secret: d.take(len(d.b))}, d.end()
}

// Range is a part of a chunk.
type Range struct {
	Chunk          stripe.ChunkID
	Offset, Length int
	// Slack is how long from now the bytes are due, and is negative if they are overdue.
	// An instance sends the earliest due first. It travels in whole microseconds, which
	// allows for half an hour either way.
	Slack time.Duration
}

// Encode returns the frame's meta.
func (r Range) Encode() []byte {
	b := binary.BigEndian.AppendUint32(AppendChunkIDs(nil, r.Chunk), uint32(r.Offset))
	b = binary.BigEndian.AppendUint32(b, uint32(r.Length))
	return binary.BigEndian.AppendUint32(b, uint32(r.Slack.Microseconds()))
}

// DecodeRange is the inverse of Range.Encode.
func DecodeRange(b []byte) (Range, error) {
	d := decoder{b: b}
	r := Range{Chunk: d.chunkID(), Offset: int(d.u32()), Length: int(d.u32())}
	r.Slack = time.Duration(int32(d.u32())) * time.Microsecond
	return r, d.end()
}

// AppendChunkIDs encodes chunk ids.
func AppendChunkIDs(b []byte, ids ...stripe.ChunkID) []byte {
	for _, id := range ids {
		b = binary.BigEndian.AppendUint64(append(b, id.Stripe.Content[:]...), id.Stripe.Attempt)
		b = append(binary.BigEndian.AppendUint32(b, id.Stripe.Index), id.Column)
	}
	return b
}

// DecodeChunkIDs is the inverse of AppendChunkIDs.
func DecodeChunkIDs(b []byte) (ids []stripe.ChunkID, err error) {
	d := decoder{b: b}
	for len(d.b) > 0 {
		ids = append(ids, d.chunkID())
	}
	return ids, d.end()
}

// largeSegments is the one flag of an encoded chunk.
const largeSegments = 1

// AppendChunk encodes a chunk's name and its stripe's shape.
func AppendChunk(b []byte, c stripe.Chunk) []byte {
	b = append(binary.BigEndian.AppendUint32(AppendChunkIDs(b, c.ID()), c.Stripe.Size), c.Stripe.Data)
	var flags byte
	if c.Stripe.LargeSegments {
		flags = largeSegments
	}
	return append(binary.BigEndian.AppendUint16(b, uint16(c.Stripe.Key)), flags)
}

// DecodeChunks is the inverse of repeated AppendChunk.
func DecodeChunks(b []byte) (chunks []stripe.Chunk, err error) {
	d := decoder{b: b}
	for len(d.b) > 0 {
		chunks = append(chunks, d.chunk())
	}
	return chunks, d.end()
}

// DecodePut is the inverse of AppendChunk followed by AppendChunkIDs.
func DecodePut(b []byte) (stripe.Chunk, []stripe.ChunkID, error) {
	d := decoder{b: b}
	chunk := d.chunk()
	if d.bad {
		return stripe.Chunk{}, nil, ErrMalformed
	}
	drop, err := DecodeChunkIDs(d.b)
	return chunk, drop, err
}
