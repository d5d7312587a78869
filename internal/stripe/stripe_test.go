package stripe

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func randomStripe(draw *rand.Rand) (Stripe, []byte, [][]byte) {
	shape := Shape{Data: uint8(1 + draw.IntN(12)), Rows: uint16(1 + draw.IntN(20))}
	blob := NewBlob(NewContentID(), 1+draw.Int64N(3*shape.StripeSize())>>draw.IntN(12), shape)
	s := blob.Stripe(draw.IntN(blob.Stripes()))
	data, columns := make([]byte, s.Size), make([][]byte, int(s.Data)+1+draw.IntN(4))
	rand.NewChaCha8([32]byte{byte(draw.Uint32())}).Read(data)
	for i := range columns {
		columns[i] = make([]byte, s.ChunkSize())
	}
	Key{}.Deal(s.Whole(), data, columns)
	return s, data, columns
}

func TestAnyColumnsGiveBackAnyRange(t *testing.T) {
	draw, coder := rand.New(rand.NewPCG(1, 2)), new(Coder)
	for range 300 {
		s, data, columns := randomStripe(draw)
		coder.Encode(int(s.Data), columns)
		from := draw.IntN(len(data))
		to := from + 1 + draw.IntN(len(data)-from)
		span := s.Cover(from, to)
		offset, length := span.InChunk()
		some := make([][]byte, len(columns))
		for _, column := range draw.Perm(len(columns))[:s.Data] {
			some[column] = columns[column][offset:][:length]
		}
		coder.Rebuild(int(s.Data), some)
		for column := range int(s.Data) {
			if !span.Verify(column, some[column]) {
				t.Fatalf("%+v: column %d fails its checksum", span, column)
			}
		}
		got := bytes.Join(span.Cells(nil, some, from-span.Start(), to-span.Start()), nil)
		if !bytes.Equal(got, data[from:to]) {
			t.Fatalf("%+v: wrong bytes", span)
		}
	}
}

func TestAChecksumCoversBytesAndPlace(t *testing.T) {
	draw := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		s, _, columns := randomStripe(draw)
		for name, change := range map[string]func(*Stripe){
			"content": func(s *Stripe) { s.ID.Content[3]++ },
			"attempt": func(s *Stripe) { s.ID.Attempt++ },
			"index":   func(s *Stripe) { s.ID.Index++ },
		} {
			other := s
			if change(&other); other.Whole().Verify(0, columns[0]) {
				t.Fatalf("accepted a chunk of another %s", name)
			}
		}
		if s.Whole().Verify(1, columns[0]) || (Span{Stripe: s, From: 1, To: 2}).Verify(0, columns[0][:s.CellSize()]) {
			t.Fatal("accepted another column or row")
		}
		columns[0][draw.IntN(len(columns[0]))] ^= 1 << draw.IntN(8)
		if s.Whole().Verify(0, columns[0]) {
			t.Fatal("accepted a flipped bit")
		}
	}
}

func TestStripesTileABlobAndNameItsSegments(t *testing.T) {
	for _, size := range []int64{0, 1, 10 << 20, 10<<20 + 1, 2e9, 5<<30 - 1} {
		for _, shape := range []Shape{{Data: 10, Rows: 64}, {Data: 2, Rows: 16}, {Data: MaxData, Rows: MaxRows}} {
			blob, total := NewBlob(NewContentID(), size, shape), int64(0)
			for i := range blob.Stripes() {
				s := blob.Stripe(i)
				if total += int64(s.Size); !s.Valid() || int64(s.Size) > shape.StripeSize() {
					t.Fatalf("stripe %+v of %+v", s, blob)
				}
				for _, segment := range s.Segments() {
					if id, ok := ParseSegmentKey(segment.Key); !ok || id != s.ID {
						t.Fatalf("key %q parses as %v, %v", segment.Key, id, ok)
					}
				}
			}
			if total != size {
				t.Fatalf("%+v has %d bytes in its stripes", blob, total)
			}
		}
	}
}

// The stored format must not drift: these values are in buckets.
func TestTheFormatIsFixed(t *testing.T) {
	s := Blob{Content: ContentID{1}, Attempt: 2, Size: 3, Shape: Shape{Data: 10, Rows: 64}}.Stripe(0)
	chunk := [][]byte{make([]byte, s.ChunkSize())}
	Key{}.Deal(s.Whole(), []byte("abc"), chunk)
	if got, want := s.Segments()[0].Key+" "+string(chunk[0]), "36/01000000000000000000000000000000/0000000000000002/0-0 abc\xe7\xaa\x91\x89"; got != want {
		t.Fatalf("got %q", got)
	}
}

func FuzzParseSegmentKey(f *testing.F) {
	f.Add(NewBlob(ContentID{}, 1, Shape{Data: 1, Rows: 1}).SegmentKeys()[0])
	f.Add("log/00000001")
	f.Fuzz(func(t *testing.T, key string) {
		if id, ok := ParseSegmentKey(key); ok && !bytes.Contains([]byte(key), []byte(id.String())) {
			t.Fatalf("%q is not a key of %v", key, id)
		}
	})
}
