package users

// This file tells package rightsfile what is left of a key while the users file is broken.

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json"
)

// ID returns the field that no two entries share.
func (u User) ID() (field, value string) { return "access_key", u.AccessKey }

// Within returns the rights that two versions of a key's entry both give, and whether there are any.
func (u User) Within(later User) (User, bool) {
	// A list of buckets also reaches other accounts' buckets, so it is neither narrower nor wider than no list.
	otherReach := (u.Buckets == nil) != (later.Buckets == nil)
	if u.Name != later.Name || u.SecretKey != later.SecretKey || otherReach {
		return u, false
	}
	u.ReadOnly = u.ReadOnly || later.ReadOnly
	if later.Buckets != nil {
		u.Buckets = slices.DeleteFunc(slices.Clone(u.Buckets), func(b string) bool { return !slices.Contains(later.Buckets, b) })
	}
	if u.Roles != nil || later.Roles != nil {
		u.Roles = slices.DeleteFunc(append([]Role{}, u.Roles...), func(r Role) bool { return !slices.ContainsFunc(later.Roles, r.equal) })
	}
	return u, u.Buckets == nil || len(u.Buckets) > 0
}

// equal disregards how the policies are laid out.
func (r Role) equal(other Role) bool {
	spell := func(r Role) []byte {
		text, _ := json.Marshal(r) // it compacts the policy
		return text
	}
	return bytes.Equal(spell(r), spell(other))
}
