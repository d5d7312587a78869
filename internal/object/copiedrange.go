package object

// A client that copies a large object asks for its size, opens an upload, and copies one range into each
// part. Unless each part names the source by its ETag, which older clients do not, two things can go wrong:
//
//   - The source is replaced between two parts, and the upload joins two versions.
//   - It is replaced by a longer one before the first part, and the upload has only the start of that.
//     If the upload is for the source's own key, the rest is lost.
//
// So such a part remembers where it came from, and the upload is checked before it is completed.
// See journal/bugs/copy-in-parts-joins-versions.md.

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// These refuse to complete an upload. Naming the source's ETag in each part avoids both.
var (
	ErrJoinsVersions = errors.New("the source was replaced while its ranges were being copied")
	ErrCutsSource    = errors.New("the copied ranges end before the source does, which may have been replaced by a longer one")
)

// CopiedRange says where a part came from, if it is a range of an object that its client did not name by ETag.
// It is zero for any other part.
type CopiedRange struct {
	Key     uint64 // a hash of the source's bucket and key
	Version uint64 // a hash of the source's ETag
	// FromStart means that the range begins with the source's first byte.
	FromStart bool
	// MayCut means that it ends before the source's last byte, and that the client may have meant a shorter version.
	MayCut bool
}

// NewCopiedRange describes a range of a bucket's version. only says that the client cannot have meant another.
func NewCopiedRange(bucket string, source Version, offset, length int64, only bool) CopiedRange {
	hash := func(text string) uint64 {
		sum := sha256.Sum256([]byte(text))
		return binary.BigEndian.Uint64(sum[:])
	}
	return CopiedRange{
		Key:       hash(bucket + "/" + source.Key),
		Version:   hash(cmp.Or(source.ETag, source.Content.String())), // a linked file may have no ETag
		FromStart: offset == 0,
		MayCut:    offset+length < source.Size && !only,
	}
}

// CheckOneVersionEach fails if two ranges are of different versions of one key.
func CheckOneVersionEach(ranges []CopiedRange) error {
	versions := map[uint64]uint64{}
	for _, r := range ranges {
		if earlier, seen := versions[r.Key]; seen && earlier != r.Version {
			return ErrJoinsVersions
		}
		versions[r.Key] = r.Version
	}
	return nil
}

// CheckCopiedRanges is given the ranges of all parts that are to make an object, in order. There is at least one.
func CheckCopiedRanges(ranges []CopiedRange) error {
	if err := CheckOneVersionEach(ranges); err != nil {
		return err
	}
	if first, last := ranges[0], ranges[len(ranges)-1]; first.Key == last.Key && first.FromStart && last.MayCut {
		return ErrCutsSource
	}
	return nil
}
