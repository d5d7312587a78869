// Package users reads the users file, and follows it while a gateway runs.
//
// A Keyring is one version of the file, and never changes. A File always has a current one. A version with a
// mistake in it grants nothing new, but still revokes (package rightsfile).
package users

import (
	"errors"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// User is one access key.
type User struct {
	// Name is the account. Keys with the same name own the same buckets.
	Name      string `json:"name"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	// Buckets, if given, are the only buckets that the key reaches. It reaches
	// them whoever owns them.
	Buckets []string `json:"buckets,omitempty"`
	// ReadOnly gains a key that can do no harm to data. It is off because most keys are for pipelines, which write. Turn it on for a key that only
	// reads. Nothing was measured. See journal/runs/fifth-review.md.
	ReadOnly bool `json:"read_only,omitempty"`
	// Roles, if given, are the only ones for which expiring keys are issued from this key.
	// With an empty list, none are.
	Roles []Role `json:"roles,omitempty"`
	// Weight is the account's share of whatever is scarce, relative to the other accounts that want it. It is 1 if no key of the account gives one.
	Weight *float64 `json:"weight,omitempty"`
}

// Role is a named part of a key's rights, for which expiring keys can be issued.
type Role struct {
	// Name ends the role's ARN, and is unique in the users file.
	Name string `json:"name"`
	// Policy is an IAM policy. Without one, the role has all the rights of its key.
	Policy jsontext.Value `json:"policy,omitempty"`
	// MaxSeconds, if given, shortens any key that is asked for with a longer life.
	MaxSeconds Seconds `json:"max_seconds,omitempty"`
	// With these three, an OpenID Connect token is enough to assume the role. Subject may have wildcards.
	Issuer   string `json:"issuer,omitempty"`
	Audience string `json:"audience,omitempty"`
	Subject  string `json:"subject,omitempty"`
}

// ValidIAMName reports whether IAM would accept name for a role or a session.
func ValidIAMName(name string) bool {
	const allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_+=,.@-"
	return name != "" && len(name) <= 64 && strings.Trim(name, allowed) == ""
}

// Seconds is a limit that is zero if none is given.
type Seconds int64

// UnmarshalJSON refuses a zero, which would lift the limit though it is meant to leave no time at all.
func (s *Seconds) UnmarshalJSON(text []byte) error {
	seconds, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil || seconds < 1 {
		return errors.New("give a whole number of at least 1, or leave the field out")
	}
	*s = Seconds(seconds)
	return nil
}
