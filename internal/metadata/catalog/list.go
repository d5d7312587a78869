package catalog

import (
	"context"
	"slices"
	"strings"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// List returns a page of a bucket's keys.
func (c *Catalog) List(ctx context.Context, b object.BucketRef, q object.Query) (object.Page[object.Version], error) {
	base := versionKey(b.Name, "")
	return listing[object.Version]{
		base:  base,
		hints: Listing{Groups: Groups{Offset: len(base) + len(q.Prefix), Delimiter: q.Delimiter}, Summaries: q.Summary && !q.Ages},
		from:  base + q.After + "\x00",
		name:  func(key string) (string, string) { return key, "" },
		item: func(name string, record []byte) (object.Version, error) {
			if q.Summary {
				v, err := codec.Decode(record, summariseVersion)
				if q.Ages && err == nil {
					var whole object.Version
					whole, err = codec.Decode(record, skimVersion)
					v.Modified = whole.AgesFrom()
				}
				v.Key = name
				return v, err
			}
			v, err := parseVersion(name, record)
			return *v, err
		},
	}.page(ctx, c, b, q)
}

// ListUploads returns a page of a bucket's open uploads, by key and then by age.
func (c *Catalog) ListUploads(ctx context.Context, b object.BucketRef, q object.Query) (object.Page[object.Upload], error) {
	return listing[object.Upload]{
		base: uploadsOf(b.Name),
		from: uploadKey(b.Name, q.After, q.AfterUpload) + "\x00",
		name: func(key string) (string, string) {
			i := strings.LastIndexByte(key, 0)
			return key[:i], key[i+1:]
		},
		item: func(_ string, record []byte) (object.Upload, error) {
			u, err := codec.Decode(record, codeUploadRecord)
			if q.Summary {
				u.Attributes = object.Attributes{StorageClass: u.StorageClass}
			}
			return u, err
		},
	}.page(ctx, c, b, q)
}

// ListsInOrder reports whether an upload of a key sorts after the uploads of all lesser keys. A record's name has a NUL
// between the key and the id, and every id begins with a 0. So after a NUL of its own, a key must go on with more than that.
func ListsInOrder(key string) bool {
	return !slices.ContainsFunc(strings.Split(key, "\x00")[1:], func(rest string) bool { return rest < "1" })
}

// listing is what differs between listing keys and listing uploads.
type listing[T any] struct {
	base  string // of every catalog key in the bucket
	from  string // the first catalog key beyond the query's marker
	hints Listing
	name  func(keyWithoutBase string) (name, upload string)
	item  func(name string, record []byte) (T, error)
}

// page returns one page of a listing. Keys with a common prefix count as one item, and all but the first are skipped.
func (l listing[T]) page(ctx context.Context, c *Catalog, b object.BucketRef, q object.Query) (page object.Page[T], err error) {
	limit := min(q.Limit, object.MaxPage)
	first := l.hints
	first.Bucket = b.Name
	first.Range = under(l.base + q.Prefix)
	first.Limit = max(limit, 0) + 1
	if q.After != "" {
		first.From = max(first.From, l.from)
		first.Limit++ // the first key may belong to the group with which the last page ended
	}
	keys, err := c.beginListing(ctx, b, first)
	if err != nil || limit <= 0 {
		return page, err
	}
	// The last page may have ended with a group of uploads that an earlier release has begun, and that sort before a lesser key's.
	cameEarly := q.Delimiter != "" && strings.HasSuffix(q.After, q.Delimiter) && !ListsInOrder(q.After+"1")
	var last, lastUpload string
	for p, ok := keys.next(ctx); ok; p, ok = keys.next(ctx) {
		name, upload := l.name(p.Key[len(l.base):])
		// The range is only a bound for uploads, whose names run on into their ids.
		if !strings.HasPrefix(name, q.Prefix) || q.AfterUpload == "" && name <= q.After && !cameEarly {
			continue
		}
		group, grouped := commonPrefix(name, q)
		if grouped {
			keys.seek(under(l.base + group).To)
			if group <= q.After {
				continue
			}
		}
		if len(page.Items)+len(page.Prefixes) == limit {
			page.Truncated = true
			page.Next = last
			page.NextUpload = lastUpload
			break
		}
		if grouped {
			page.Prefixes = append(page.Prefixes, group)
			last = group
			lastUpload = ""
			continue
		}
		item, err := l.item(name, p.Value)
		if err != nil {
			return page, err
		}
		page.Items = append(page.Items, item)
		last = name
		lastUpload = upload
	}
	return page, keys.err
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
