package object

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
)

// idPrefix begins no ETag, so a condition can take an id in the place of one.
const idPrefix = "mayfly-"

// writeLength is that of an id's beginning, which stays when only the version's tags or ACL change.
const writeLength = len(idPrefix) + 12

// ID tells a version from all others, even from one with equal bytes.
//
// The stamp alone would do, but a restored store gives out its stamps again. A version that gets such a stamp has another
// content or a later date, or else it is an old version with other tags or another ACL.
func (v *Version) ID() string {
	if v.LinkedID != "" {
		return v.LinkedID
	}
	write := fmt.Appendf(nil, "%x %d", v.Content[:], v.Written().UnixMilli())
	return NewID(write)[:writeLength] + NewID(fmt.Appendf(write, " %d %q %q", v.Stamp, v.ACL, v.Tags))[writeLength:]
}

// SameWrite reports whether two ids are of versions that differ in their tags and ACL at most.
func SameWrite(a, b string) bool {
	return IsID(a) && len(a) > writeLength && strings.HasPrefix(b, a[:writeLength])
}

// NewID returns the id of the version that a text describes.
func NewID(description []byte) string {
	sum := sha256.Sum256(description)
	return idPrefix + hex.EncodeToString(sum[:12])
}

// IsID reports whether a condition's text, without quotes, is one id and no ETag.
func IsID(text string) bool { return strings.HasPrefix(text, idPrefix) && !strings.Contains(text, ",") }
