package object

import (
	"encoding/json"
	"slices"
)

// Permission is what a grant allows.
type Permission string

// The permissions that give an object's bytes. Package acl has the others.
const (
	Read        Permission = "READ"
	FullControl Permission = "FULL_CONTROL"
)

// Grant gives a permission to either an account or a group. A stored ACL is a list of them in JSON, or empty if it is private.
type Grant struct {
	Account    string     `json:"account,omitempty"`
	Group      string     `json:"group,omitempty"`
	Permission Permission `json:"permission"`
}

// ReadersOf returns a grant of Read for each account and group that a stored ACL lets read. An owner needs none.
func ReadersOf(stored string) (readers []Grant) {
	var grants []Grant
	if json.Unmarshal([]byte(stored), &grants) != nil {
		return nil
	}
	for _, g := range grants {
		if g.Permission == Read || g.Permission == FullControl {
			g.Permission = Read
			readers = append(readers, g)
		}
	}
	return readers
}

// KeepsReaders reports whether each reader of one stored ACL is known to be a reader in the next.
func KeepsReaders(stored, next string) bool {
	if stored == "" || stored == next {
		return true
	}
	kept := ReadersOf(next)
	return next != "" && !slices.ContainsFunc(ReadersOf(stored), func(g Grant) bool { return !slices.Contains(kept, g) })
}
