// Package object is the vocabulary that the S3 front end, the store and the
// catalog share: buckets, versions, uploads, conditions and the ways in which a
// request can be refused. It does no I/O.
package object

import (
	"fmt"
	"strings"
	"time"
)

// BucketRef names one life of a bucket. A request is authorised against a
// Bucket, which may be cached, and then carries its BucketRef. If the name has
// passed to a new bucket in between, the request fails with ErrBucketReplaced.
type BucketRef struct {
	Name        string
	Incarnation uint64
}

// Bucket is a namespace of keys. Owner and Created are fixed for an incarnation.
type Bucket struct {
	BucketRef
	Owner     string
	Created   time.Time
	ACL       string // in the front end's own encoding
	Tags      map[string]string
	Lifecycle []Rule
	CORS      []CORSRule
	// Stamp changes whenever the bucket's settings do.
	Stamp uint64
}

// Rule is one lifecycle rule. Zero fields set no filter and take no action.
type Rule struct {
	ID       string
	Disabled bool

	Prefix      string
	Tags        map[string]string
	AtLeast     int64 // bytes
	SmallerThan int64

	ExpireAfterDays int
	ExpireOn        time.Time
	AbortAfterDays  int // of uploads that were never completed

	// Source is the rule as its author wrote it, kept for the front end to give back.
	Source string
}

// Selects reports whether the rule is enabled and its filter admits v.
func (r Rule) Selects(v Version) bool {
	if r.Disabled || !strings.HasPrefix(v.Key, r.Prefix) {
		return false
	}
	if v.InDoubt() && (r.AtLeast > 0 || r.SmallerThan > 0) { // a placeholder's size is not the object's
		return false
	}
	if v.Size < r.AtLeast || r.SmallerThan > 0 && v.Size >= r.SmallerThan {
		return false
	}
	for name, want := range r.Tags {
		if got, ok := v.Tags[name]; !ok || got != want {
			return false
		}
	}
	return true
}

// Aborts reports whether the rule will abort an upload that stays open.
func (r Rule) Aborts(u Upload) bool {
	return !r.Disabled && r.AbortAfterDays > 0 && strings.HasPrefix(u.Key, r.Prefix)
}

// Settings is a change to a bucket or a version. Nil fields stay as they are.
type Settings struct {
	ACL       *string
	Tags      *map[string]string
	Lifecycle *[]Rule     // buckets only
	CORS      *[]CORSRule // likewise
}

// CheckBucketName fails for a name that no bucket can have, own or linked. It allows the capitals, underscores and
// lengths that only S3's oldest buckets have.
func CheckBucketName(name string) error {
	const allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_"
	if len(name) < 3 || len(name) > 255 || strings.Trim(name, allowed) != "" {
		return fmt.Errorf("no bucket can be named %q: give the bucket's name alone, without s3://, a folder or a wildcard. It has 3 or more letters, digits, dots and hyphens", name)
	}
	return nil
}
