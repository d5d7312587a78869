package oldcatalog

import (
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// notesACLMark stands in a command that has NotesACL, and no kind may be given its number.
const notesACLMark = 124

func aclPlace(bucket, key string, content stripe.ContentID) place {
	return placeOf(aclKeys, 0, string(content[:])+versionKey(bucket, key))
}

// noteACL is told that a key's version keeps its content, and gets the ACL next. A private one had no guests.
func (s *state) noteACL(bucket, key string, old object.Version, next string) {
	if s.notesACL && old.ACL != "" && old.ACL != next {
		s.raiseRank(aclPlace(bucket, key, old.Content), s.head.Number+1)
	}
}
