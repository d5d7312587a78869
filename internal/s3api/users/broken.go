package users

// A users file with a mistake in it grants nothing new, since an entry that looks whole may have lost a limit to that
// mistake. But it must still revoke: the edit that broke it may well have been the removal of a key. So while the file
// is broken, the users are those of its last valid version, less whatever can be seen to have been taken away since.

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mayfly/internal/base/strictjson"
)

// stillListed returns those of the users that a broken file still has, each with no right
// that it did not have before, and none that its entry is seen to have lost.
func stillListed(users []User, text []byte) (kept []User) {
	readable := map[string][]User{} // by access key
	var unreadable []byte
	for _, entry := range strictjson.Entries(text) {
		var u User
		err := json.Unmarshal(entry, &u, jsontext.AllowDuplicateNames(true))
		if err == nil && u.Name != "" && u.AccessKey != "" && u.SecretKey != "" {
			readable[u.AccessKey] = append(readable[u.AccessKey], u)
		} else {
			unreadable = append(unreadable, entry...)
		}
	}
	for _, u := range users {
		entries := readable[u.AccessKey]
		stays := len(entries) > 0 || strictjson.HasString(unreadable, u.AccessKey) && strictjson.HasString(unreadable, u.SecretKey)
		for _, entry := range entries {
			var anythingLeft bool
			u, anythingLeft = narrow(u, entry)
			stays = stays && anythingLeft
		}
		if stays {
			kept = append(kept, u)
		}
	}
	return kept
}

// narrow returns the rights that two versions of a key's entry both give, and whether there are any.
func narrow(was, now User) (User, bool) {
	// A list of buckets also reaches other accounts' buckets, so a first list is not simply narrower.
	firstList := was.Buckets == nil && now.Buckets != nil
	if was.Name != now.Name || was.SecretKey != now.SecretKey || firstList {
		return was, false
	}
	was.ReadOnly = was.ReadOnly || now.ReadOnly
	if now.Buckets != nil {
		was.Buckets = slices.DeleteFunc(slices.Clone(was.Buckets), func(b string) bool { return !slices.Contains(now.Buckets, b) })
	}
	if was.Roles != nil || now.Roles != nil {
		was.Roles = slices.DeleteFunc(append([]Role{}, was.Roles...), func(r Role) bool { return !slices.ContainsFunc(now.Roles, r.equal) })
	}
	return was, was.Buckets == nil || len(was.Buckets) > 0
}

// equal disregards how the policies are laid out.
func (r Role) equal(other Role) bool {
	spell := func(r Role) []byte {
		text, _ := json.Marshal(r) // it compacts the policy
		return text
	}
	return bytes.Equal(spell(r), spell(other))
}
