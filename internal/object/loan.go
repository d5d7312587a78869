package object

// A client copies a large object by opening an upload, and copying one range into each part. Nearly always the ranges
// add up to the whole source. So a part only notes where its bytes are: it is borrowed. The upload then has a loan, which
// keeps the source's bytes as another version would. If the parts do add up, the new version shares those bytes, as any
// copy does.
//
// A client appends to an object, or changes a piece of it, by copying the rest from the upload's own key. Such an upload
// continues the source's content: its new parts become blobs of that, and its version takes the source's place and keeps
// whole blobs of it. The others are released. That needs no count for each blob, because it is done only if no other
// version shares the content.
//
// In any other case the borrowed parts are stored just before the Complete.
//
// See journal/copies-in-parts.md and journal/appends.md.

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"slices"

	"mayfly/internal/stripe"
)

// LoanNumber is the part that holds an upload's loan: the Size and the blobs of the source. No client can name it.
const LoanNumber = 0

// SplitLoan is given all the records of an upload's parts, in order. The loan is nil if there is none.
func SplitLoan(records []Part) (loan *Part, parts []Part) {
	if len(records) > 0 && records[0].Number == LoanNumber {
		return &records[0], records[1:]
	}
	return nil, records
}

// IsMadeOf reports whether parts of its upload, laid end to end, are all the bytes of a loan.
func (loan *Part) IsMadeOf(parts []Part) bool {
	end := int64(0)
	for _, p := range parts {
		if !p.Borrowed || p.Offset != end {
			return false
		}
		end += p.Size
	}
	return end == loan.Size
}

// A version that continues a content may have spareBlobs blobs, and one more for each leastMeanBlob bytes. Tiny appends
// would otherwise make it slow to read. Storing it anew then costs each of them about leastMeanBlob.
const (
	spareBlobs    = 16
	leastMeanBlob = 1 << 20
)

// The collector deletes no blob while its content is being read, which a growing file may be for days. So a content is
// continued only until it has shed leastShed bytes, and shedPerByte for each byte that it has.
const (
	leastShed   = 1 << 30
	shedPerByte = 4
)

// MayBeContinued reports whether v's content has shed little enough.
func (v *Version) MayBeContinued() bool { return v.Shed < max(leastShed, shedPerByte*v.Size) }

// ContinuedBy returns the blobs of a version that is made of parts of the loan's upload, or nil if it cannot have the loan's content.
func (loan *Part) ContinuedBy(parts []Part) (blobs []stripe.Blob) {
	rest := loan.Loan
	var passed, end, size int64 // in the loan: where rest begins, and where the last borrowed part ended
	for _, p := range parts {
		size += p.Size
		if inBlob := passed != end; inBlob && !(p.Borrowed && p.Offset == end) {
			return nil
		}
		if !p.Borrowed {
			if p.Size > 0 && p.Blob.Content != loan.Loan[0].Content {
				return nil
			}
			if p.Size > 0 {
				blobs = append(blobs, p.Blob)
			}
			continue
		}
		for ; len(rest) > 0 && passed < p.Offset; rest = rest[1:] {
			passed += rest[0].Size
		}
		if p.Offset != end && p.Offset != passed {
			return nil
		}
		for end = p.Offset + p.Size; len(rest) > 0 && passed < end; rest = rest[1:] {
			passed += rest[0].Size
			blobs = append(blobs, rest[0])
		}
	}
	if passed != end || len(blobs) > min(MaxParts, spareBlobs+int(size/leastMeanBlob)) {
		return nil
	}
	return blobs
}

// IsOwed reports whether a part of the upload of a content needs that upload's loan.
func (p Part) IsOwed(upload stripe.ContentID) bool {
	return p.Borrowed || p.Blob.Size > 0 && p.Blob.Content != upload
}

// SameBytes reports whether two versions, which may be nil, exist and are stored in the same place.
func SameBytes(a, b *Version) bool {
	return a != nil && b != nil && a.Content == b.Content && slices.Equal(a.Blobs, b.Blobs)
}

// UploadedAs returns the content that the PUT or the upload of v was given.
func (v *Version) UploadedAs() stripe.ContentID { return cmp.Or(v.Upload, v.Content) }

// MD5sOf returns a version's PartMD5s. There are none unless all the ETags are MD5s.
func MD5sOf(parts []Part) (sums []byte) {
	for i, p := range parts {
		var err error
		if sums, err = hex.AppendDecode(sums, []byte(p.ETag)); err != nil || len(sums) != (i+1)*md5.Size {
			return nil
		}
	}
	return sums
}

// SumsOf returns the MD5 in hex and the checksum of a range, if v's record has them. It may have them for each of its parts,
// or for all the bytes if it has no parts. The algorithm is empty if no checksum is wanted.
func (v *Version) SumsOf(offset, length int64, algorithm string) (etag, checksum string, known bool) {
	if len(v.Parts) == 0 && offset == 0 && length == v.Size {
		return v.wantedSums(v.ETag, v.Checksum.Value, algorithm)
	}
	for i, p := range v.Parts {
		if offset == 0 && length == p.Size {
			return v.sumsOfPart(i, algorithm)
		}
		offset -= p.Size
	}
	return "", "", false
}

func (v *Version) sumsOfPart(i int, algorithm string) (etag, checksum string, known bool) {
	if i < len(v.PartMD5s)/md5.Size {
		etag = hex.EncodeToString(v.PartMD5s[i*md5.Size:][:md5.Size])
	}
	return v.wantedSums(etag, v.Parts[i].Checksum.Value, algorithm)
}

func (v *Version) wantedSums(etag, checksum, algorithm string) (_, _ string, known bool) {
	if algorithm == "" {
		return etag, "", etag != ""
	}
	return etag, checksum, etag != "" && checksum != "" && algorithm == v.Checksum.Algorithm
}

// PartsToBorrow returns count of v's parts, from the one at place first, with their offsets and sums. Clients know a version's
// parts by their places, from 1, whatever numbers they were uploaded under.
// It returns nil if v lacks one of them, or its sums.
func (v *Version) PartsToBorrow(first, count int, algorithm string) (parts []Part) {
	offset := int64(0)
	for i, p := range v.Parts {
		if i+1 >= first {
			etag, checksum, known := v.sumsOfPart(i, algorithm)
			if !known || p.Size == 0 {
				return nil
			}
			parts = append(parts, Part{Number: i + 1, Offset: offset, Size: p.Size, Digest: Digest{ETag: etag, Checksum: Checksum{Value: checksum}}})
		}
		if len(parts) == count {
			return parts
		}
		offset += p.Size
	}
	return nil
}
