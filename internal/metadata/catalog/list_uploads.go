package catalog

// An upload's record is named by its key, a NUL and its id. So the records are in the order of a listing, except those of
// some keys that have a NUL of their own. Such an upload can no longer be begun, but one of release 62376a93 may be open.
// Its record comes too early, among those of a key that its own begins with. So a page is sorted as it is read.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// ListsInOrder reports whether an upload of a key sorts after the uploads of all lesser keys. Every id begins with a 0.
// So after a NUL of its own, a key must go on with more than that.
func ListsInOrder(key string) bool {
	return !slices.ContainsFunc(strings.Split(key, "\x00")[1:], func(rest string) bool { return rest < "1" })
}

// listedUpload is an upload or, without an id, a common prefix.
type listedUpload struct {
	name, id string
	record   []byte
}

func (a listedUpload) compare(b listedUpload) int {
	return cmp.Or(strings.Compare(a.name, b.name), strings.Compare(a.id, b.id))
}

func (a listedUpload) follows(q object.Query) bool {
	return a.name > q.After || a.name == q.After && q.AfterUpload != "" && a.id > q.AfterUpload
}

// ListUploads returns a page of a bucket's open uploads, by key and then by age.
func (c *Catalog) ListUploads(ctx context.Context, b object.BucketRef, q object.Query) (page object.Page[object.Upload], _ error) {
	limit := min(q.Limit, object.MaxPage)
	records, err := c.beginListing(ctx, b, firstListing(b, uploadsOf(b.Name), q))
	if err != nil || limit <= 0 {
		return page, err
	}
	listed := firstUploads(ctx, records, uploadsOf(b.Name), q, limit+1)
	if len(listed) > limit {
		listed = listed[:limit]
		page.Truncated = true
		page.Next = listed[limit-1].name
		page.NextUpload = listed[limit-1].id
	}
	for _, item := range listed {
		if item.id == "" {
			page.Prefixes = append(page.Prefixes, item.name)
			continue
		}
		u, err := codec.Decode(item.record, codeUploadRecord)
		if err != nil {
			return page, err
		}
		if q.Summary {
			u.Attributes = object.Attributes{StorageClass: u.StorageClass}
		}
		page.Items = append(page.Items, u)
	}
	return page, records.err
}

// firstUploads returns, in order, so many of the least items that follow the query's marker.
func firstUploads(ctx context.Context, records *cursor, base string, q object.Query, count int) (listed []listedUpload) {
	for p, ok := records.next(ctx); ok; p, ok = records.next(ctx) {
		end := strings.LastIndexByte(p.Key, 0)
		key := p.Key[len(base):end]
		if !strings.HasPrefix(key, q.Prefix) { // the range is only a bound, since names run on into their ids
			continue
		}
		item, inOrder := listedUpload{key, p.Key[end+1:], p.Value}, ListsInOrder(key)
		if group, grouped := commonPrefix(key, q); grouped {
			item = listedUpload{name: group}
			if inOrder {
				records.seek(under(base + group).To)
			}
		}
		if at, known := slices.BinarySearchFunc(listed, item, listedUpload.compare); !known && item.follows(q) {
			listed = slices.Insert(listed, at, item)
			listed = listed[:min(len(listed), count)]
		}
		if inOrder && len(listed) == count && listed[count-1].compare(item) <= 0 { // so no later record comes before these
			break
		}
	}
	return listed
}
