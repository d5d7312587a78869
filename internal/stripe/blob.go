// Package stripe is the layout of object bytes, in memory and in the bucket.
//
// A blob is cut into stripes. A stripe is dealt, one cell at a time, over k
// data columns, so any range of it is a run of rows that all columns share:
//
//	         column 0   column 1   ...  column k-1 | parity 0 ...
//	row 0    cell 0     cell 1          cell k-1   |
//	row 1    cell k     cell k+1        cell 2k-1  |
//
// One column is one chunk, held by one instance. Any k columns give back any
// run of rows, so even a small range never waits for one particular instance.
//
// Every data cell ends in a checksum that covers its blob, stripe, column and
// row. Parity is computed over cells and checksums alike, and the checksums are
// stored in the bucket with the data. So a byte is checked against what its
// writer computed, whichever way it travelled. What comes from memory must
// also bear a tag that no instance can make: see key.go.
//
// The package does no I/O. Its constants are part of the stored format.
package stripe

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
)

// ContentID names the bytes of one PUT or one multipart upload, and of the uploads that have continued it.
type ContentID [16]byte

// NewContentID returns an id that has never been used.
func NewContentID() (id ContentID) {
	rand.Read(id[:])
	return id
}

// Tenant stands for a user in the sharing of memory. It grants no right, so two users may have the same.
type Tenant uint32

// TenantOf returns the tenant of the user with that name.
func TenantOf(user string) Tenant { return Tenant(crc32.ChecksumIEEE([]byte(user))) }

// WrittenBy returns a new id with its last four bytes replaced by the user's tenant. So the
// tenant is known wherever a stripe is, even to a shard's new owner, who has only the instances' inventories.
func (c ContentID) WrittenBy(user string) ContentID {
	binary.BigEndian.PutUint32(c[len(c)-4:], uint32(TenantOf(user)))
	return c
}

// Tenant returns what WrittenBy has set. For any other id it is a random number.
func (c ContentID) Tenant() Tenant { return Tenant(binary.BigEndian.Uint32(c[len(c)-4:])) }

func (c ContentID) String() string { return hex.EncodeToString(c[:]) }

// ParseContentID is the inverse of ContentID.String.
func ParseContentID(s string) (id ContentID, ok bool) {
	b, err := hex.DecodeString(s)
	if err != nil || len(b) != len(id) {
		return id, false
	}
	return ContentID(b), true
}

// Shape is the part of the layout that a writer chooses. It is recorded with
// each blob, so the setting can change without rewriting old data.
type Shape struct {
	Data uint8  // data columns of a full stripe
	Rows uint16 // rows of a full stripe
	Key  KeyID  // of the tags in its segments
	// LargeSegments makes a usual part one object in the bucket, and not two. That halves its fees, but it becomes durable
	// about 40 ms later. So set it only where no client waits for that. See journal/segments-of-a-part.md.
	LargeSegments bool
}

// StripeSize is the most object bytes that one stripe holds.
func (s Shape) StripeSize() int64 { return int64(s.Data) * int64(s.Rows) * MaxCell }

// Blob is one attempt at one PUT or part. Its bytes never change.
type Blob struct {
	Content ContentID
	Attempt uint64 // random, but it ends in 16 bits of part number; a PUT is part 1
	Size    int64
	Shape   Shape
}

// NewBlob starts a fresh attempt at a PUT.
func NewBlob(content ContentID, size int64, shape Shape) Blob {
	return NewPart(content, 1, size, shape)
}

// NewPart starts a fresh attempt at a part. It need only differ from the other attempts
// at that part of that content, so it has 40 random bits, and takes 5 bytes in a version.
func NewPart(content ContentID, number int, size int64, shape Shape) Blob {
	var random [8]byte
	rand.Read(random[1:6])
	return Blob{Content: content, Attempt: binary.BigEndian.Uint64(random[:]) | uint64(uint16(number)), Size: size, Shape: shape}
}

// linkedAttempt marks the blob of a linked object. It spells "linked", and ends in part 1.
const linkedAttempt = 0x6c696e6b6564_0001

// LinkedBlob is the bytes of an object in a linked bucket. It has no segments, and is never
// recorded: whoever derives the same content id has the same blob.
func LinkedBlob(content ContentID, size int64, shape Shape) Blob {
	return Blob{Content: content, Attempt: linkedAttempt, Size: size, Shape: shape}
}

// Stripes is the number of stripes in the blob.
func (b Blob) Stripes() int {
	if b.Size == 0 {
		return 0
	}
	return int(ceilDiv(b.Size, b.Shape.StripeSize()))
}

// Stride is the distance between the starts of stripes. They are cut evenly, so
// that a blob just over a stripe's size does not end in a sliver.
func (b Blob) Stride() int64 { return ceilDiv(b.Size, int64(b.Stripes())) }

// Stripe returns the stripe that starts at byte i*Stride.
func (b Blob) Stripe(i int) Stripe {
	size := min(b.Stride(), b.Size-int64(i)*b.Stride())
	return Stripe{
		ID:   ID{Content: b.Content, Attempt: b.Attempt, Index: uint32(i)},
		Size: uint32(size),
		Data: uint8(min(int64(b.Shape.Data), ceilDiv(size, minColumn))),
		Key:  b.Shape.Key,

		LargeSegments: b.Shape.LargeSegments,
	}
}

// Segments lists every object that the blob has in the bucket.
func (b Blob) Segments() []Segment {
	var segments []Segment
	for i := range b.Stripes() {
		segments = append(segments, b.Stripe(i).Segments()...)
	}
	return segments
}

// SegmentKeys lists their keys.
func (b Blob) SegmentKeys() []string {
	var keys []string
	for _, segment := range b.Segments() {
		keys = append(keys, segment.Key)
	}
	return keys
}

// ID names one stripe of one blob.
type ID struct {
	Content ContentID
	Attempt uint64
	Index   uint32
}

func (id ID) String() string { return fmt.Sprintf("%s/%016x/%d", id.Content, id.Attempt, id.Index) }

// Part is the number of the part that the stripe was uploaded in. A PUT is part 1.
func (id ID) Part() int { return int(uint16(id.Attempt)) }

// Linked reports whether the stripe is of a LinkedBlob.
func (id ID) Linked() bool { return id.Attempt == linkedAttempt }

// First reports whether the stripe is likely to be the start of an object.
func (id ID) First() bool { return id.Index == 0 && id.Part() == 1 }

// Hash spreads stripes evenly over shards and bucket prefixes.
func (id ID) Hash() uint64 {
	h := binary.BigEndian.Uint64(id.Content[:]) ^ id.Attempt
	h += (uint64(id.Index) + 1) * 0x9e3779b97f4a7c15
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}

func ceilDiv[T int | int64](a, b T) T { return (a + b - 1) / b }

// NameOf tells a list of blobs, all of one content, from any other. The content's id does not, since an upload may continue it.
func NameOf(blobs []Blob) ContentID {
	list := make([]byte, 0, len(ContentID{})+8*len(blobs))
	for i, b := range blobs {
		if i == 0 {
			list = append(list, b.Content[:]...)
		}
		list = binary.BigEndian.AppendUint64(list, b.Attempt)
	}
	sum := sha256.Sum256(list)
	return ContentID(sum[:])
}

// CountSegments returns how many objects the blobs take in the bucket.
func CountSegments(blobs []Blob) (count int) {
	for _, b := range blobs {
		for i := range b.Stripes() {
			count += b.Stripe(i).SegmentCount()
		}
	}
	return count
}
