package object

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"regexp"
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

// candidateName matches a key under CandidatesOf, and hashedKey what stands there for a long key.
var (
	candidateName = regexp.MustCompile(`(?s)^` + regexp.QuoteMeta(candidatesPrefix) + `(.+)/[0-9]+$`)
	hashedKey     = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// CandidateFor reports whether a key is named like a candidate, and for which key. That is "" if the name has only its hash.
func CandidateFor(key string) (original string, isCandidate bool) {
	match := candidateName.FindStringSubmatch(key)
	if match == nil || hashedKey.MatchString(match[1]) {
		return "", match != nil
	}
	return match[1], true
}

// asksOfContent is false of an expiry's condition, which names only the record that it has judged.
func (c Condition) asksOfContent() bool {
	c.Stamp = 0
	return !reflect.ValueOf(c).IsZero()
}
