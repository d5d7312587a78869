package linked

// This file reads the operator's list of links.

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"

	"mayfly/internal/base/strictjson"
	"mayfly/internal/object"
)

// Link is one entry of the operator's file.
type Link struct {
	// Bucket is its name, both where it is and at Mayfly's endpoint.
	Bucket   string `json:"bucket"`
	Endpoint string `json:"endpoint,omitempty"` // empty means AWS itself
	Region   string `json:"region,omitempty"`   // empty means the gateway's
	// IsS3 is the operator's word that the endpoint leads to Amazon S3, where the gateway cannot verify that. It allows
	// users, and objects that change. It is off by default because on any other server those can lose data. Turn it on for
	// a proxy or a private address in front of S3. See server.go and journal/links-only-on-s3.md.
	IsS3 bool `json:"is_s3,omitempty"`

	// Without a key, credentials are found as every AWS program finds them, in Profile if it is given.
	AccessKey string `json:"access_key,omitempty"`
	SecretKey string `json:"secret_key,omitempty"`
	Profile   string `json:"profile,omitempty"`
	// Anonymous gains a link that needs no credentials: it sends none. It is off because most buckets would refuse that.
	// Turn it on for a public bucket. See journal/links-as-on-s3.md.
	Anonymous bool `json:"anonymous,omitempty"`

	// Users may read and write, and Readers may only read. Both are names from the users file.
	Users   []string `json:"users,omitempty"`
	Readers []string `json:"readers,omitempty"`
	// ImmutablePrefixes are where the operator promises that no object is replaced or deleted, and that its tags, storage class
	// and lifecycle stay as they are.
	// They spare a read its HEAD: a warm one of 10 MB took 31 ms, against 85, on a busy machine. There are none by default,
	// because a broken promise gives stale reads. Name those of references that never change. See journal/linked-buckets.md.
	ImmutablePrefixes []string `json:"immutable_prefixes,omitempty"`
}

// Load reads a JSON list of links. A field that it does not know is an error, since a
// misspelt endpoint would otherwise mean AWS.
func Load(file string) (links []Link, err error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	if err := strictjson.Unmarshal(text, &links); err != nil {
		return nil, err
	}
	for i, l := range links { // New would find these too, but cannot name their lines
		err := l.check()
		if slices.ContainsFunc(links[:i], func(earlier Link) bool { return earlier.Bucket == l.Bucket }) {
			err = errListedTwice
		}
		if err != nil {
			return nil, strictjson.WithLine(text, l.fault(i, err))
		}
	}
	return links, nil
}

var errListedTwice = errors.New("it is listed twice")

func (l Link) fault(index int, err error) error {
	return strictjson.EntryError{Index: index, Err: fmt.Errorf("linked bucket %q: %w", l.Bucket, err)}
}

// ID returns the field that no two entries share.
func (l Link) ID() (field, value string) { return "bucket", l.Bucket }

// Within returns the rights that two versions of a link both give, and whether there are any.
func (l Link) Within(later Link) (Link, bool) {
	both := l.withoutNames()
	for _, name := range slices.Concat(l.Users, l.Readers) {
		if l.Admits(name, true) && later.Admits(name, true) {
			both.Users = append(both.Users, name)
		} else if later.Admits(name, false) {
			both.Readers = append(both.Readers, name)
		}
	}
	return both, l.sameButForNames(later) && len(both.Users)+len(both.Readers) > 0
}

func (l Link) withoutNames() Link {
	l.Users, l.Readers = nil, nil
	return l
}

func (l Link) sameButForNames(other Link) bool {
	return reflect.DeepEqual(l.withoutNames(), other.withoutNames())
}

func (l Link) check() error {
	switch badName := object.CheckBucketName(l.Bucket); {
	case l.Bucket == "":
		return errors.New("it names no bucket")
	case badName != nil:
		return badName
	case (l.AccessKey == "") != (l.SecretKey == ""), l.AccessKey != "" && l.Profile != "":
		return errors.New("give an access_key and a secret_key, or a profile, or none of them")
	case l.Anonymous && (l.AccessKey != "" || l.Profile != "" || len(l.Users) > 0):
		return errors.New("an anonymous link has only readers, and no access_key or profile")
	case len(l.Users)+len(l.Readers) == 0:
		return errors.New("it has no users and no readers")
	}
	return nil
}

// Admits reports whether a user may read, or with write, also change objects.
func (l Link) Admits(user string, write bool) bool {
	return user != "" && (slices.Contains(l.Users, user) || !write && slices.Contains(l.Readers, user))
}

// immutable reports whether a key is spelt with an immutable prefix.
func (l Link) immutable(key string) bool {
	return slices.ContainsFunc(l.ImmutablePrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}
