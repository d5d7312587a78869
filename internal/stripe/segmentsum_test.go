package stripe

import (
	"crypto/rand"
	"hash/crc32"
	"slices"
	"testing"
)

func TestASoundSegmentHasItsSumWhateverItsBytes(t *testing.T) {
	key := NewKey("secret")
	for _, id := range []KeyID{0, key.ID} {
		for _, size := range []int64{1, 5000, 70_001, 9<<20 + 7} {
			s := NewBlob(NewContentID(), size, Shape{Data: 10, Rows: 64, Key: id}).Stripe(0)
			data, dealt := make([]byte, size), make([]byte, int(s.Data)*s.ChunkSize())
			rand.Read(data)
			map[KeyID]Key{key.ID: key}[id].Deal(s.Whole(), data, slices.Collect(slices.Chunk(dealt, s.ChunkSize())))
			for _, segment := range s.Segments() {
				stored := dealt[segment.From*s.ChunkSize() : segment.To*s.ChunkSize()]
				if got := crc32.Checksum(stored, crc32.MakeTable(crc32.Castagnoli)); !s.VerifySegment(segment, stored) || got != s.SegmentSum(segment) {
					t.Errorf("%s of %d bytes has the sum %x, want %x", segment.Key, size, got, s.SegmentSum(segment))
				}
			}
		}
	}
}
