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

// KeepsReaders reports whether each account and group that one stored ACL lets read is known to be a reader in the next.
func KeepsReaders(stored, next string) bool {
	if stored == "" || stored == next { // an owner needs no grant
		return true
	}
	var before, after []Grant
	if json.Unmarshal([]byte(stored), &before) != nil || json.Unmarshal([]byte(next), &after) != nil {
		return false
	}
	reads := func(g Grant) bool { return g.Permission == Read || g.Permission == FullControl }
	return !slices.ContainsFunc(before, func(g Grant) bool {
		return reads(g) && !slices.ContainsFunc(after, func(h Grant) bool { return reads(h) && h.Account == g.Account && h.Group == g.Group })
	})
}
