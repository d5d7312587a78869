package object

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"time"
)

// A salvage that cannot know what a key holds leaves a placeholder there. Listings show it, so the owner
// finds the key. Every read of it, and every condition on it, is refused with ErrInDoubt. A plain write or
// delete replaces it like any version, and that is how the owner picks.

// inDoubtETag is no hash, so no written version has it.
const inDoubtETag = "in-doubt"

const (
	candidatesPrefix = ".salvaged/"
	// longestCandidateFolder leaves room for a candidate's own name within S3's 1,024 bytes.
	longestCandidateFolder = 980
)

// Placeholder returns the version of a key that is in doubt. It has one byte, since a client
// that goes by a listing would take an empty object for whole without ever reading it.
func Placeholder(key string, now time.Time) Version {
	return Version{Key: key, Size: 1, Inline: []byte("?"), Modified: now, Digest: Digest{ETag: inDoubtETag}}
}

// InDoubt reports whether v is a Placeholder.
func (v *Version) InDoubt() bool { return v != nil && v.ETag == inDoubtETag }

// CandidatesOf returns the prefix, in the key's own bucket, under which a salvage keeps what the key may have held.
func CandidatesOf(key string) string {
	if len(key) > longestCandidateFolder {
		key = fmt.Sprintf("%x", sha256.Sum256([]byte(key)))
	}
	return candidatesPrefix + key + "/"
}

// asksOfContent is false of an expiry's condition, which names only the record that it has judged.
func (c Condition) asksOfContent() bool {
	c.Stamp = 0
	return !reflect.ValueOf(c).IsZero()
}
