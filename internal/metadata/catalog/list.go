package catalog

import (
	"context"
	"strings"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// List returns a page of a bucket's keys. Those with a common prefix count as one item, and all but the first are skipped.
func (c *Catalog) List(ctx context.Context, b object.BucketRef, q object.Query) (page object.Page[object.Version], _ error) {
	base, limit := versionKey(b.Name, ""), min(q.Limit, object.MaxPage)
	first := firstListing(b, base, q)
	first.Groups = Groups{Offset: len(base) + len(q.Prefix), Delimiter: q.Delimiter}
	first.Summaries = q.Summary && !q.Ages
	keys, err := c.beginListing(ctx, b, first)
	if err != nil || limit <= 0 {
		return page, err
	}
	var last string
	for p, ok := keys.next(ctx); ok; p, ok = keys.next(ctx) {
		name := p.Key[len(base):]
		group, grouped := commonPrefix(name, q)
		if grouped {
			keys.seek(under(base + group).To)
			if group <= q.After {
				continue
			}
		}
		if len(page.Items)+len(page.Prefixes) == limit {
			page.Truncated = true
			page.Next = last
			break
		}
		if grouped {
			page.Prefixes = append(page.Prefixes, group)
			last = group
			continue
		}
		v, err := listedVersion(p.Value, q)
		if err != nil {
			return page, err
		}
		v.Key = name
		page.Items = append(page.Items, v)
		last = name
	}
	return page, keys.err
}

// firstListing asks for the records under base whose names go on beyond the query's marker.
func firstListing(b object.BucketRef, base string, q object.Query) Listing {
	first := Listing{Bucket: b.Name, Range: under(base + q.Prefix), Limit: max(min(q.Limit, object.MaxPage), 0) + 1}
	if q.After != "" {
		first.From = max(first.From, base+q.After+"\x00")
		first.Limit++ // the first key may belong to the item with which the last page ended
	}
	return first
}

func listedVersion(record []byte, q object.Query) (object.Version, error) {
	if !q.Summary {
		return codec.Decode(record, codeVersion)
	}
	v, err := codec.Decode(record, summariseVersion)
	if q.Ages && err == nil {
		var whole object.Version
		whole, err = codec.Decode(record, skimVersion)
		v.Modified = whole.AgesFrom()
	}
	return v, err
}

func commonPrefix(name string, q object.Query) (string, bool) {
	rest, ok := strings.CutPrefix(name, q.Prefix)
	i := strings.Index(rest, q.Delimiter)
	if !ok || q.Delimiter == "" || i < 0 {
		return "", false
	}
	return name[:len(q.Prefix)+i+len(q.Delimiter)], true
}

// cursor steps through a range of a snapshot, fetching a page at a time.
type cursor struct {
	snapshot *Snapshot
	rest     Range // not fetched yet
	page     int
	bulk     bool
	groups   Groups
	fetched  []Pair
	err      error
}

// A listing of large directories uses one key of each page, so its pages shrink to this.
const skipPage = 8

func (c *cursor) next(ctx context.Context) (Pair, bool) {
	if len(c.fetched) == 0 && c.rest.From < c.rest.To && c.err == nil {
		c.fetch(ctx)
	}
	if len(c.fetched) == 0 {
		return Pair{}, false
	}
	p := c.fetched[0]
	c.fetched = c.fetched[1:]
	return p, true
}

func (c *cursor) fetch(ctx context.Context) {
	var more bool
	c.fetched = nil // though it is empty, it keeps the last page from the collector
	s := c.snapshot
	c.fetched, more, c.err = s.catalog.kv.Scan(ctx, Query{Range: c.rest, Revision: s.revision, Head: s.record, Limit: c.page, Groups: c.groups, Bulk: c.bulk})
	c.passFetched(more)
}

// passFetched takes the page that has just been fetched off the rest.
func (c *cursor) passFetched(more bool) {
	c.page = max(c.page, min(2*c.page, scanPage))
	if more && len(c.fetched) > 0 {
		c.rest.From = c.fetched[len(c.fetched)-1].Key + "\x00"
	} else {
		c.rest.From = c.rest.To
	}
}

// seek skips the keys before key.
func (c *cursor) seek(key string) {
	skipped := 0
	for skipped < len(c.fetched) && c.fetched[skipped].Key < key {
		skipped++
	}
	if skipped > 0 && skipped == len(c.fetched) {
		c.page = skipPage
	}
	c.fetched = c.fetched[skipped:]
	c.rest.From = max(c.rest.From, key)
}
