package store_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// A record's name joins a key and an id with a NUL. A key may have one too, so a client can divide that name elsewhere.
func TestAnUploadIsReachedOnlyByItsOwnKeyAndId(t *testing.T) {
	run(t, func(f fixture) {
		ctx := f.t.Context()
		victim := f.upload()
		part := victim.send(1, large(1))
		name, _, _ := strings.Cut(victim.id, ".")
		theirs := f.makeBucket("theirs")
		key := "k\x00" + name + ".x"
		own, err := f.CreateUpload(ctx, theirs, object.Upload{Key: key})
		f.want(err, nil)
		divided := name + ".x\x00" + own

		f.want(f.Abort(ctx, theirs, "k", divided), object.ErrNoSuchUpload)
		_, _, _, err = f.Parts(ctx, theirs, "k", divided, 0, 10)
		f.want(err, object.ErrNoSuchUpload)
		abort := catalog.Abort{Bucket: theirs, Key: "k", ID: divided}
		for _, op := range []catalog.Op{abort, catalog.EndLoan(abort), catalog.PutPart{Bucket: theirs, Key: "k", ID: divided, Part: object.Part{Number: 1}}} {
			_, err = f.CommitLog.Commit(ctx, op)
			f.want(err, object.ErrNoSuchUpload)
		}
		for _, misspelt := range []string{own + "\n", own[:len(own)-4] + "\r\n" + own[len(own)-4:], strings.ToUpper(own), own + "."} {
			_, err = f.Upload(ctx, theirs, key, misspelt)
			f.want(err, object.ErrNoSuchUpload)
		}

		f.want(f.Abort(ctx, theirs, key, own), nil)
		victim.completes(nil, part)
		f.holds("k", large(1))
		f.released()
	})
}

// Earlier releases began such uploads.
func TestAnUploadWhoseKeyHasANULHidesNoOtherFromAListing(t *testing.T) {
	run(t, func(f fixture) {
		keys := []string{"a", "a\x00/b", "a\x00z", "b"}
		for _, key := range keys {
			_, err := f.CreateUpload(f.t.Context(), f.b, object.Upload{Key: key})
			f.want(err, nil)
		}
		for delimiter, want := range map[string][]string{"": keys, "/": {"a", "a\x00/", "a\x00z", "b"}} {
			var got []string
			for q, more := (object.Query{Delimiter: delimiter, Limit: 1}), true; more && len(got) < 10; {
				page, err := f.Uploads(f.t.Context(), f.b, q)
				f.want(err, nil)
				for _, u := range page.Items {
					got = append(got, u.Key)
				}
				got = append(got, page.Prefixes...)
				q.After = page.Next
				q.AfterUpload = page.NextUpload
				more = page.Truncated
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				f.t.Errorf("the pages have %q, want %q", got, want)
			}
		}
	})
}

// Release 62376a93 began uploads of any key.
func TestUploadsWhoseKeysHaveNULsAreListedInOrder(t *testing.T) {
	run(t, func(f fixture) {
		var all []object.Upload
		for _, key := range []string{"a", "a\x00", "a\x00\x00", "a\x00\x00/", "a\x00/b", "a\x00/c", "a\x000", "a\x000\x00", "a\x000z", "a\x00z", "a\x00z\x00", "a/\x00", "b"} {
			for range 2 {
				time.Sleep(time.Second)
				id, err := f.CreateUpload(f.t.Context(), f.b, object.Upload{Key: key})
				f.want(err, nil)
				all = append(all, object.Upload{Key: key, ID: id})
			}
		}
		for _, prefix := range []string{"", "a", "a\x00", "a\x000"} {
			for _, delimiter := range []string{"", "/", "\x00", "0"} {
				for limit := 1; limit <= 5; limit++ {
					q := object.Query{Prefix: prefix, Delimiter: delimiter, Limit: limit}
					want := listingOf(all, q)
					if got := f.listUploads(q, len(want)); !slices.Equal(got, want) {
						f.t.Fatalf("%#v gives\n%q, want\n%q", q, got, want)
					}
				}
			}
		}
	})
}

// listingOf names each item that a query shows of some uploads, which are in order.
func listingOf(uploads []object.Upload, q object.Query) (items [][2]string) {
	for _, u := range uploads {
		rest, shown := strings.CutPrefix(u.Key, q.Prefix)
		if group, _, grouped := strings.Cut(rest, q.Delimiter); shown && grouped && q.Delimiter != "" {
			items = append(items, [2]string{q.Prefix + group + q.Delimiter})
		} else if shown {
			items = append(items, [2]string{u.Key, u.ID})
		}
	}
	return slices.Compact(items)
}

// listUploads goes through so many pages at most, and merges the uploads and the prefixes of each.
func (f fixture) listUploads(q object.Query, pages int) (items [][2]string) {
	for more := true; more && pages > 0; pages-- {
		page, err := f.Uploads(f.t.Context(), f.b, q)
		f.want(err, nil)
		for _, u := range page.Items {
			for ; len(page.Prefixes) > 0 && page.Prefixes[0] < u.Key; page.Prefixes = page.Prefixes[1:] {
				items = append(items, [2]string{page.Prefixes[0]})
			}
			items = append(items, [2]string{u.Key, u.ID})
		}
		for _, prefix := range page.Prefixes {
			items = append(items, [2]string{prefix})
		}
		q.After = page.Next
		q.AfterUpload = page.NextUpload
		more = page.Truncated
	}
	return items
}
