package stripe

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"
)

func dealt(k Key, s Stripe) [][]byte {
	columns := slices.Collect(slices.Chunk(make([]byte, int(s.Data)*s.ChunkSize()), s.ChunkSize()))
	k.Deal(s.Whole(), bytes.Repeat([]byte("a"), int(s.Size)), columns)
	return columns
}

func TestATagCoversBytesPlaceAndKey(t *testing.T) {
	key := NewKey("the secret")
	for _, writer := range []Key{key, NewKey("an earlier secret"), {}} {
		s := NewBlob(NewContentID(), 300_000, Shape{Data: 2, Rows: 64, Key: writer.ID}).Stripe(0)
		column := dealt(writer, s)[0]
		if !s.Whole().Verify(0, column) {
			t.Fatal("what was stored cannot be checked without a key")
		}
		key.Adopt(s.Whole(), 0, column)
		if !key.Authentic(s.Whole(), 0, column) || !bytes.Equal(column, dealt(key, s)[0]) {
			t.Fatal("what was adopted is not what memory holds")
		}
		other, stranger := s, NewKey("a guess")
		other.ID.Index++
		stranger.ID = key.ID
		misplaced := key.Authentic(other.Whole(), 0, column) || key.Authentic(s.Whole(), 1, column) ||
			key.Authentic(Span{Stripe: s, From: 1, To: 2}, 0, column[:s.CellSize()])
		if misplaced || stranger.Authentic(s.Whole(), 0, column) {
			t.Error("accepted another stripe, column, row or key")
		}
		for at := s.CellSize() - 20; at < s.CellSize()+20; at++ {
			column[at] ^= 1
			if key.Authentic(s.Whole(), 0, column) {
				t.Errorf("accepted a flipped bit in byte %d", at)
			}
			column[at] ^= 1
		}
	}
}

// These values are in buckets.
func TestTheFormatOfTagsIsFixed(t *testing.T) {
	key := NewKey("the secret")
	s := Blob{Content: ContentID{1}, Attempt: 2, Size: 3, Shape: Shape{Data: 10, Rows: 64, Key: key.ID}}.Stripe(0)
	if got := hex.EncodeToString(dealt(key, s)[0]); got != "616161f95dbc4b47816358af21170f250bcfbe" || key.ID != 24827 {
		t.Fatalf("got %s under key %d", got, key.ID)
	}
}
