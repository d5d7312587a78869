package store

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// leastBlock is the fewest bytes that are worth a request of their own.
const leastBlock = 4 << 20

// Excerpt is a range of one version's bytes, named in a way that does not depend
// on what its key holds now. It lets another gateway finish a read.
type Excerpt struct {
	Blobs          []stripe.Blob // only those that the range touches
	Offset, Length int64         // within them
	Linked         string        // the origin of a linked object, without which its blob cannot be read
}

// Excerpt names a range of the version, which must not be empty or inline.
func (r *Reading) Excerpt(offset, length int64) Excerpt {
	blobs := r.Version.Blobs
	for offset >= blobs[0].Size {
		offset -= blobs[0].Size
		blobs = blobs[1:]
	}
	count := 0
	for covered := int64(0); covered < offset+length; count++ {
		covered += blobs[count].Size
	}
	return Excerpt{Blobs: blobs[:count], Offset: offset, Length: length, Linked: r.linked}
}

// IDOf names the bytes of some blobs, laid end to end.
func IDOf(blobs []stripe.Blob) string {
	sum := sha256.Sum256(catalog.PackBlobs(blobs))
	return hex.EncodeToString(sum[:16])
}

// ID names the bytes of the version, which must not be empty or inline.
//
// It does not hash every blob, which for 10,000 parts would be slow for each range. The upload's id is nearly enough,
// since an upload is completed once. The size, the ETag and the outer blobs are added in case the log is restored to an
// earlier state, and the upload is then completed with other parts.
func (r *Reading) ID() string {
	v := &r.Version
	ends := catalog.PackBlobs([]stripe.Blob{v.Blobs[0], v.Blobs[len(v.Blobs)-1]})
	sum := sha256.Sum256(fmt.Appendf(ends, "%s %d %s", v.UploadedAs(), v.Size, v.ETag))
	return hex.EncodeToString(sum[:16])
}

// Blocks cuts a range of the version, which must not be empty or inline, between its stripes.
// Stripes under leastBlock are joined with those that follow. It returns the number of the first
// block, counted from the start of the object. For each block it returns the length of the range
// in it, and the position of the stripe in which that part of the range begins.
func (r *Reading) Blocks(offset, length int64) (first int64, lengths []int64, positions []stripe.Position) {
	var from, to int64 // the block so far
	for _, blob := range r.Version.Blobs {
		for i := range blob.Stripes() {
			to += int64(blob.Stripe(i).Size)
			if to > offset && len(positions) == len(lengths) {
				positions = append(positions, blob.Stripe(i).ID.Position())
			}
			switch {
			case to >= offset+length:
				return first, append(lengths, offset+length-max(from, offset)), positions
			case to-from < leastBlock:
				continue
			case to <= offset:
				first++
			default:
				lengths = append(lengths, to-max(from, offset))
			}
			from = to
		}
	}
	return first, lengths, positions
}

// Resume is Get for an excerpt. It asks the catalog nothing, so it may only carry
// on a read that began with Get. If every lease on the bytes lapsed in between, they
// may have been collected. The read then fails: it cannot yield other bytes.
func (s *Store) Resume(e Excerpt) *Reading {
	v := object.Version{Content: e.Blobs[0].Content, Blobs: e.Blobs}
	for _, b := range e.Blobs {
		v.Size += b.Size
	}
	return &Reading{Version: v, tier: s.tier, release: s.inUse.hold(v.Content)}
}

// Follow is a hint that the download of an excerpt has asked for its first bytes, and
// will ask for the rest. Call done once that request has been answered.
func (s *Store) Follow(download string, e Excerpt, first int64) (done func()) {
	return s.tier.Follow(download, e.Blobs, e.Offset+first, e.Offset+e.Length)
}
