package catalog

// A listing needs the head, its bucket's record and a page of keys, all of one moment. This
// file lets a member read them in one call, and send no more than the listing shows.

import (
	"context"
	"strings"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// Groups says which keys a listing rolls up into one common prefix. With no Delimiter, none.
type Groups struct {
	Offset    int // in a key, at which the search for the delimiter begins
	Delimiter string
}

// End returns the first key after the group that key is in, if it is in one.
func (g Groups) End(key string) (end string, grouped bool) {
	if g.Delimiter == "" || g.Offset < 1 || g.Offset > len(key) {
		return "", false
	}
	i := strings.Index(key[g.Offset:], g.Delimiter)
	if i < 0 {
		return "", false
	}
	return under(key[:g.Offset+i+len(g.Delimiter)]).To, true
}

// Listing asks for the start of a listing.
type Listing struct {
	Bucket string
	Range
	Limit  int
	Groups Groups
	// Summaries cuts each record, which is a version's, down to what summariseVersion reads. A tiny object's bytes follow that.
	Summaries bool
}

// Listed is the answer. It is the whole listing unless its records are very large; then scans of its revision go on from there.
type Listed struct {
	Head, Bucket []byte
	Revision     int64
	Pairs        []Pair
	More         bool
}

// Lister is a KV in another process, which calls ReadListing there.
type Lister interface {
	List(ctx context.Context, l Listing) (Listed, error)
}

// ReadListing answers a Listing from kv.
func ReadListing(ctx context.Context, kv KV, l Listing) (listed Listed, _ error) {
	if member, remote := kv.(Lister); remote {
		return member.List(ctx, l)
	}
	values, revision, err := kv.Get(ctx, headKey, bucketKey(l.Bucket))
	if err != nil {
		return listed, err
	}
	listed = Listed{Head: values[0], Bucket: values[1], Revision: revision}
	if listed.Bucket == nil || l.From >= l.To {
		return listed, nil
	}
	listed.Pairs, listed.More, err = kv.Scan(ctx, Query{Range: l.Range, Revision: revision, Head: listed.Head, Limit: l.Limit, Groups: l.Groups})
	for i := 0; l.Summaries && i < len(listed.Pairs); i++ {
		listed.Pairs[i].Value = summaryOf(listed.Pairs[i].Value)
	}
	return listed, err
}

// worthCutting is the length of a record that takes longer to send than to cut.
const worthCutting = 512

func summaryOf(record []byte) []byte {
	if len(record) < worthCutting {
		return record
	}
	unread := 0
	_, err := codec.Decode(record, func(c *codec.Coder, v *object.Version) {
		codeUpToAttributes(c, v)
		unread = c.SkipRest()
	})
	if err != nil {
		return record // whose reader reports it
	}
	return record[:len(record)-unread]
}

// beginListing returns a cursor that has its first page.
func (c *Catalog) beginListing(ctx context.Context, ref object.BucketRef, l Listing) (*cursor, error) {
	var listed Listed
	s, err := c.readWith(func() (head []byte, revision int64, err error) {
		listed, err = ReadListing(ctx, c.kv, l)
		return listed.Head, listed.Revision, err
	})
	if err == nil {
		err = s.enter(ref, listed.Bucket)
	}
	keys := &cursor{snapshot: s, rest: l.Range, page: l.Limit, groups: l.Groups, fetched: listed.Pairs}
	keys.passFetched(listed.More)
	return keys, err
}
