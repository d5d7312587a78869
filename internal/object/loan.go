package object

// A client copies a large object by opening an upload, and copying one range into each part. Nearly always the ranges
// add up to the whole source. So a part only notes where its bytes are: it is borrowed. The upload then has a loan, which
// keeps the source's bytes as another version would. If the parts do add up, the new version shares those bytes, as any
// copy does. Otherwise they are stored just before the Complete.
//
// See journal/copies-in-parts.md.

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"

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
		etag = v.ETag
		checksum = v.Checksum.Value
	}
	for i := 0; i < len(v.PartMD5s)/md5.Size && offset >= 0; i++ {
		if offset == 0 && length == v.Parts[i].Size {
			etag = hex.EncodeToString(v.PartMD5s[i*md5.Size:][:md5.Size])
			checksum = v.Parts[i].Checksum.Value
		}
		offset -= v.Parts[i].Size
	}
	if algorithm == "" {
		return etag, "", etag != ""
	}
	return etag, checksum, etag != "" && checksum != "" && algorithm == v.Checksum.Algorithm
}
