// Package acl is S3's access control lists: how they are asked for, stored and
// judged. It does no I/O. A list that cannot be decoded grants nothing.
package acl

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
)

// Permission is what a grant allows.
type Permission = object.Permission

// The permissions, spelt as on the wire.
const (
	Read        Permission = object.Read
	Write       Permission = "WRITE"
	ReadACP     Permission = "READ_ACP"
	WriteACP    Permission = "WRITE_ACP"
	FullControl Permission = object.FullControl
)

// The groups that a grant can name.
const (
	AllUsers           = "http://acs.amazonaws.com/groups/global/AllUsers"
	AuthenticatedUsers = "http://acs.amazonaws.com/groups/global/AuthenticatedUsers"
)

// Grant gives a permission to either an account or a group.
type Grant = object.Grant

// List is the grants on one bucket or object.
type List []Grant

// Private is the list that everything starts with.
func Private(owner string) List { return List{{Account: owner, Permission: FullControl}} }

// Encode gives the stored form, which is empty for a private list.
func (l List) Encode(owner string) string {
	if slices.Equal(l, Private(owner)) {
		return ""
	}
	text, _ := json.Marshal(l) // strings always encode
	return string(text)
}

// Decode undoes Encode.
func Decode(stored, owner string) List {
	if stored == "" {
		return Private(owner)
	}
	var l List
	if json.Unmarshal([]byte(stored), &l) != nil {
		return nil
	}
	return l
}

// Allows tells whether the list gives p to an account, which is empty for an
// anonymous caller. Grants to groups count only if groups is set.
func (l List) Allows(account string, p Permission, groups bool) bool {
	return slices.ContainsFunc(l, func(g Grant) bool {
		named := account != "" && g.Account == account ||
			groups && (g.Group == AllUsers || g.Group == AuthenticatedUsers && account != "")
		return named && (g.Permission == p || g.Permission == FullControl)
	})
}

// WaysToRead returns each grant of Read that would admit an account.
func WaysToRead(account string) List {
	all := List{{Account: account, Permission: Read}, {Group: AllUsers, Permission: Read}, {Group: AuthenticatedUsers, Permission: Read}}
	return slices.DeleteFunc(all, func(g Grant) bool { return !List{g}.Allows(account, Read, true) })
}

// Public tells whether the list grants anything to a group.
func (l List) Public() bool {
	return slices.ContainsFunc(l, func(g Grant) bool { return g.Group != "" })
}

// FromHeaders reads x-amz-acl or x-amz-grant-*. It returns nil if there is neither.
func FromHeaders(h http.Header, owner string) (List, error) {
	var granted List
	for _, p := range []Permission{Read, Write, ReadACP, WriteACP, FullControl} {
		for _, value := range h.Values("X-Amz-Grant-" + strings.ReplaceAll(string(p), "_", "-")) {
			for grantee := range strings.SplitSeq(value, ",") {
				kind, name, _ := strings.Cut(strings.TrimSpace(grantee), "=")
				g, err := newGrant(strings.ToLower(kind), strings.Trim(name, `"`), p)
				if err != nil {
					return nil, err
				}
				granted = append(granted, g)
			}
		}
	}
	name := h.Get("X-Amz-Acl")
	if name == "" {
		return granted, nil
	}
	if granted != nil {
		return nil, s3err.GetAPIError(s3err.ErrBothCannedAndHeaderGrants)
	}
	return canned(name, owner)
}

func canned(name, owner string) (List, error) {
	var l List
	switch name {
	case "private", "bucket-owner-read", "bucket-owner-full-control": // a bucket's owner owns all in it
	case "public-read":
		l = List{{Group: AllUsers, Permission: Read}}
	case "public-read-write":
		l = List{{Group: AllUsers, Permission: Read}, {Group: AllUsers, Permission: Write}}
	case "authenticated-read":
		l = List{{Group: AuthenticatedUsers, Permission: Read}}
	case "aws-exec-read", "log-delivery-write":
		return nil, s3err.GetAPIError(s3err.ErrNotImplemented)
	default:
		return nil, s3err.GetInvalidArgumentErr(s3err.InvalidArgCannedAcl, name)
	}
	return append(l, Private(owner)...), nil
}

func newGrant(kind, name string, p Permission) (Grant, error) {
	switch {
	case kind == "id" && name != "":
		return Grant{Account: name, Permission: p}, nil
	case kind == "uri" && (name == AllUsers || name == AuthenticatedUsers):
		return Grant{Group: name, Permission: p}, nil
	case kind == "emailaddress":
		return Grant{}, s3err.APIError{HTTPStatusCode: http.StatusBadRequest, Code: "UnresolvableGrantByEmailAddress",
			Description: "The e-mail address you provided does not match any account on record."}
	}
	return Grant{}, s3err.InvalidArgumentError{ArgumentName: "Grantee", ArgumentValue: name, Description: "Invalid grantee"}
}
