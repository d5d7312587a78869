package object

import (
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/stripe"
)

// Upload is a multipart upload that is neither completed nor aborted.
type Upload struct {
	Key       string
	ID        string
	Initiator string
	Initiated time.Time
	Attributes
	Checksum Checksum // Algorithm and Type only
	// Stamp is that of the version which the key held when the upload began, or NoVersion. Earlier releases kept
	// only a bound above that stamp, or 0.
	Stamp uint64
	// Continues, unless it is zero, is the content of the upload's loan, in which its new parts are stored. See loan.go.
	Continues stripe.ContentID
}

// NoVersion is a stamp that no version has, since a store's first command finds no bucket to write to.
const NoVersion = 1

// StampOf returns the stamp of what a key holds, which may be nil.
func StampOf(held *Version) uint64 {
	if held == nil {
		return NoVersion
	}
	return held.Stamp
}

// RequiredStamp returns the stamp that Complete must find on the key, given that of the version of the upload's own key
// from which a part was copied.
//
// A client reads its source's size, metadata and tags before it opens the upload, so the copy would undo any change
// since. An ETag in the part's condition does not help, since it covers only the bytes. Nor does a bound on stamps: a
// staged version gets its stamp before it takes effect. So unless the source is known to be what the key held, no version will do.
func (u Upload) RequiredStamp(source uint64) uint64 {
	if source == u.Stamp {
		return source
	}
	return NoVersion
}

// Part is the latest attempt at one part of an upload.
type Part struct {
	Number   int
	Size     int64
	Modified time.Time
	Digest

	// The bytes are Inline, or in Blob, or else Borrowed. None of these is set in a Version's parts.
	Blob   stripe.Blob
	Inline []byte
	// Borrowed says that the bytes are those at Offset in the upload's loan. See loan.go.
	Borrowed bool
	Offset   int64
	// Loan is all the blobs of the source. It is stored only in the part LoanNumber.
	Loan []stripe.Blob

	// SourceStamp is set if the part was copied from the upload's own key, and is the stamp that Complete must find there.
	SourceStamp uint64
	Copied      CopiedRange

	// Unconfirmed is set only while a store of formats 2 to 6 is migrated. Its log does not say whether the bucket holds all of Blob.
	Unconfirmed bool
}

// ChosenPart is a part as a client names it when it completes an upload.
type ChosenPart struct {
	Number   int
	ETag     string // without quotes
	Checksum string // compared with the part's, unless empty
	Short    bool   // it need only have MinShortPart bytes
}

// ETagOfParts returns the ETag of the object that parts make. There is none unless all of theirs are MD5s.
func ETagOfParts(parts []ChosenPart) (etag string, ok bool) {
	etags := md5.New()
	for _, p := range parts {
		raw, err := hex.DecodeString(p.ETag)
		if err != nil || len(raw) != md5.Size {
			return "", false
		}
		etags.Write(raw)
	}
	return fmt.Sprintf("%x-%d", etags.Sum(nil), len(parts)), true
}

const uploadTimeDigits = 12

// NewUploadID names an upload after its content. Ids sort by time, which is
// the order in which S3 lists the uploads of one key.
func NewUploadID(initiated time.Time, content stripe.ContentID) string {
	return fmt.Sprintf("%0*x%s", uploadTimeDigits, initiated.UnixMilli(), content)
}

// EarlyMark ends the id of an upload whose parts an agent may answer before they are durable. An agent that dies leaves no
// record of the parts that it has lost, so only the id can tell another agent that the upload may lack some.
const EarlyMark = ".early"

// TakesEarlyParts reports whether an upload's id has the EarlyMark.
func TakesEarlyParts(id string) bool {
	_, isOwn := UploadContent(id)
	return isOwn && strings.HasSuffix(id, EarlyMark)
}

// UploadTime returns the time that NewUploadID was given.
func UploadTime(id string) time.Time {
	milliseconds, _ := strconv.ParseInt(id[:min(len(id), uploadTimeDigits)], 16, 64)
	return time.UnixMilli(milliseconds)
}

// maxUploadID is the length of the longest id. One of release 62376a93 may carry a sealed command after a dot.
const maxUploadID = 560

// UploadContent returns the content that an upload id names, or false unless the id is spelt as a gateway spells one.
// So an id has no NUL or slash, and cannot run into a key or a part number that is joined to it.
func UploadContent(id string) (stripe.ContentID, bool) {
	name, sealed, dotted := strings.Cut(id, ".")
	if len(name) < uploadTimeDigits || len(id) > maxUploadID || !isSpeltWith(name, hexDigits) || dotted && !isSpeltWith(sealed, base64URL) {
		return stripe.ContentID{}, false
	}
	return stripe.ParseContentID(name[uploadTimeDigits:])
}

const (
	hexDigits = "0123456789abcdef"
	base64URL = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
)

func isSpeltWith(text, alphabet string) bool { return text != "" && strings.Trim(text, alphabet) == "" }
