package wire

import (
	"bytes"
	"testing"

	"mayfly/internal/stripe"
)

// Whatever a parser accepts must encode back to the same bytes.
func FuzzParsers(f *testing.F) {
	chunk := stripe.Chunk{Stripe: stripe.Stripe{Size: 5, Data: 1}, Column: 2}
	f.Add(Header{Kind: KindPut, Call: 3, Body: 9}.Encode([]byte("meta")))
	f.Add(Hello{Instance: Instance{Slot: 1, Boot: 2}, Secret: []byte("s")}.Encode())
	f.Add(Range{Chunk: chunk.ID(), Offset: 1, Length: 2}.Encode())
	f.Add(AppendChunkIDs(AppendChunk(nil, chunk), chunk.ID()))
	f.Add(AppendChunk(nil, chunk))
	f.Fuzz(func(t *testing.T, b []byte) {
		same := func(err error, encoded []byte) {
			t.Helper()
			if err == nil && !bytes.HasPrefix(b, encoded) {
				t.Fatalf("%x came back as %x", b, encoded)
			}
		}
		h, meta, err := ReadFrame(bytes.NewReader(b), MaxMeta)
		same(err, h.Encode(meta))
		hello, err := DecodeHello(b)
		same(err, hello.Encode())
		r, err := DecodeRange(b)
		same(err, r.Encode())
		c, drop, err := DecodePut(b)
		same(err, AppendChunkIDs(AppendChunk(nil, c), drop...))
		if chunks, err := DecodeChunks(b); err == nil && len(chunks) > 0 {
			same(err, AppendChunk(nil, chunks[0]))
		}
	})
}
