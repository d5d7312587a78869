package linked

// This file reads the operator's list of links.

import (
	"bytes"
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"

	"mayfly/internal/base/strictjson"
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
	// ImmutablePrefixes are where the operator promises that no object is replaced or deleted.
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
	err = strictjson.Unmarshal(text, &links)
	return links, err
}

// stillListed returns what a broken file leaves of the links that were in force. It grants nothing, and one slip locks
// nobody out, but a link or a user that it no longer has is gone.
func stillListed(links []Link, text []byte) (left []Link) {
	var entries [][]byte
	for _, entry := range strictjson.Entries(text) {
		entries = append(entries, bytes.Split(entry, []byte("{"))...) // no link has an inner brace, so one that has lost its end lends the next nothing
	}
	for _, l := range links {
		isOwn := regexp.MustCompile(`"bucket"\s*:\s*"` + regexp.QuoteMeta(l.Bucket) + `"`).Match
		at := slices.IndexFunc(entries, isOwn)
		if at < 0 {
			continue
		}
		_, writers, _ := bytes.Cut(entries[at], []byte(`"users"`))
		writers, _, _ = bytes.Cut(writers, []byte("]"))
		users, readers := l.Users, l.Readers
		l.Users, l.Readers = nil, nil
		for i, name := range slices.Concat(users, readers) {
			if i < len(users) && strictjson.HasString(writers, name) {
				l.Users = append(l.Users, name)
			} else if strictjson.HasString(entries[at], name) {
				l.Readers = append(l.Readers, name)
			}
		}
		if len(l.Users)+len(l.Readers) > 0 {
			left = append(left, l)
		}
	}
	return left
}

func (l Link) check() error {
	switch {
	case l.Bucket == "":
		return errors.New("it names no bucket")
	case strings.Contains(l.Bucket, "/"):
		return errors.New("give the bucket's name alone, without s3:// or a folder")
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
