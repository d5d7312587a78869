package linked

// This file deals with two uploads in parts that can pass for one version.
//
// Such an upload is dated by its start, and parts can be made to have the same MD5s. So two that began in one second can have all
// the same marks, however late the second is completed, and no wait (young.go) is long enough. But once that second has passed, a rival
// can only be an upload that is open already. If a listing of the open uploads shows none, whatever the bucket sends after that listing
// under these marks is the last version to have them. One listing speaks for all objects that are older than itself.
//
// See journal/bugs/linked-uploads-of-one-second-pass-for-one.md.

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"mayfly/internal/base/owntime"
	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

const (
	// doubtHeader is added to an answer whose marks may yet pass to other bytes. Its value becomes part of the origin, so that
	// such a version shares no id with the last one.
	doubtHeader = "Mayfly-Doubt"
	// A contested version has a rival, or may have. Its bytes are never kept, or joined to others.
	contested = "contested"
	// An unchecked version is too young for a listing to tell. readSettled makes up for that.
	unchecked = "unchecked"

	// listingTime leaves a read time to be passed on within 3 s, if the listing does not come.
	listingTime = time.Second
	// For contestedFor, a key that has a rival is not listed again. For refusedFor, neither is a bucket that refuses the listing.
	contestedFor, refusedFor = 10 * time.Second, 10 * time.Minute
	recentRivals             = 1024
)

// rivals is what a link knows of the bucket's open uploads.
type rivals struct {
	all         atomic.Pointer[openUploads]
	byKey       *lru.Cache[string, *openUploads] // for keys beyond the first page of all
	contestedAt *lru.Cache[string, time.Time]    // by date and key
	refusedAt   atomic.Pointer[time.Time]
	listings    singleflight.Group
}

// openUploads is one page of a listing.
type openUploads struct {
	IsTruncated  *bool
	EncodingType string
	Uploads      []openUpload `xml:"Upload"`

	asked time.Time // by this gateway's clock
	after time.Time // the bucket's clock had passed this by then
}

type openUpload struct {
	Key       string
	Initiated time.Time
}

// covers reports whether the page has all uploads of a key.
func (l *openUploads) covers(key string) bool {
	return !*l.IsTruncated || len(l.Uploads) > 0 && key < l.Uploads[len(l.Uploads)-1].Key
}

// clears reports whether a key's version of that date has had no rival since the listing. l may be nil.
func (l *openUploads) clears(key string, date time.Time) bool {
	return l != nil && l.covers(key) && l.after.Sub(date) >= settleTime &&
		!slices.ContainsFunc(l.Uploads, func(u openUpload) bool { return u.Key == key && u.Initiated.Sub(date).Abs() < settleTime })
}

// clearance returns a function that tells whether the listings so far clear a key's version of some date.
func (r *rivals) clearance(key string) func(date time.Time) bool {
	all := r.all.Load()
	ofKey, _ := r.byKey.Get(key)
	return func(date time.Time) bool {
		refusedAt := r.refusedAt.Load() // a link that may not list uploads must take it on trust
		return all.clears(key, date) || ofKey.clears(key, date) || refusedAt != nil && time.Since(*refusedAt) < refusedFor
	}
}

// mayHaveRival reports whether an answer is of an upload in parts that nothing but its ETag and date tells from others.
func (b *Bucket) mayHaveRival(key string, h http.Header) bool {
	return b.onS3 && madeOfParts(h.Get("ETag")) && !marksOf(h, 0).versioned() && !b.covers(key)
}

// askPastRivals is for a GET or a HEAD of an object. If only a new listing can clear the answer's version, it gets one, and asks again.
func (b *Bucket) askPastRivals(ctx context.Context, key string, ask func() (*http.Response, error)) (*http.Response, error) {
	listInTime := func(date time.Time) bool {
		ctx, cancel := owntime.WithTimeout(ctx, listingTime)
		defer cancel()
		return b.listRivals(ctx, key, date)
	}
	for listed := false; ; listed = true {
		wasClear := b.rivals.clearance(key)
		answer, err := ask()
		if err != nil {
			return nil, err
		}
		h := answer.Header
		h.Del(doubtHeader)
		switch {
		case !b.mayHaveRival(key, h), wasClear(dateOf(h)):
		case b.justWritten(key, h):
			h.Set(doubtHeader, unchecked)
		case listed || !listInTime(dateOf(h)):
			h.Set(doubtHeader, contested)
		case !wasClear(dateOf(h)): // or else the listing was refused, and there is nothing to gain
			answer.Body.Close()
			continue
		}
		return answer, nil
	}
}

// listRivals reports whether a version that has been seen has no rival from now on. It waits while that is too young to tell.
func (b *Bucket) listRivals(ctx context.Context, key string, date time.Time) bool {
	name, seen := date.String()+key, time.Now()
	if at, known := b.rivals.contestedAt.Get(name); known && seen.Sub(at) < contestedFor {
		return false
	}
	for !b.rivals.clearance(key)(date) {
		if wait := date.Add(settleTime).Sub(b.clock.now()); wait > 2*settleTime || wait > 0 && !sleep.For(ctx, wait) {
			return false
		}
		prefix := ""
		if all := b.rivals.all.Load(); all != nil && !all.covers(key) {
			prefix = key
		}
		select {
		case <-ctx.Done():
			return false
		case got := <-b.rivals.listings.DoChan(prefix, func() (any, error) { return b.listUploads(context.WithoutCancel(ctx), prefix) }):
			if got.Err != nil {
				return statusOf(got.Err) != 0
			}
			l := got.Val.(*openUploads)
			isLateEnough := !l.asked.Before(seen) && l.after.Sub(date) >= settleTime // an earlier one may show the version's own upload
			if isLateEnough && (prefix != "" || l.covers(key)) && !l.clears(key, date) {
				b.rivals.contestedAt.Add(name, seen)
				return false
			}
		}
	}
	return true
}

func (b *Bucket) listUploads(ctx context.Context, prefix string) (*openUploads, error) {
	l := &openUploads{asked: time.Now(), after: b.clock.now()}
	query := url.Values{"uploads": {""}, "encoding-type": {"url"}}
	if prefix != "" {
		query.Set("prefix", prefix)
	}
	err := b.decodeAnswer(ctx, b.ask, Request{Method: http.MethodGet, Query: query}, l)
	if statusOf(err) != 0 {
		b.rivals.refusedAt.Store(new(time.Now()))
	}
	if err != nil {
		return nil, err
	}
	if l.IsTruncated == nil {
		return nil, errors.New("the listing of uploads does not say whether it is whole")
	}
	for i := 0; i < len(l.Uploads) && l.EncodingType == "url"; i++ {
		if l.Uploads[i].Key, err = url.QueryUnescape(l.Uploads[i].Key); err != nil {
			return nil, err
		}
	}
	if prefix == "" {
		b.rivals.all.Store(l)
		return l, nil
	}
	// Longer keys follow the key's own uploads. They are dropped, to bound the memory.
	l.IsTruncated = new(!l.covers(prefix))
	l.Uploads = slices.Clone(slices.DeleteFunc(l.Uploads, func(u openUpload) bool { return u.Key != prefix }))
	b.rivals.byKey.Add(prefix, l)
	return l, nil
}

// checkRivals fails with object.ErrChanged unless an origin's bytes may be kept, or joined to others.
func (b *Bucket) checkRivals(ctx context.Context, o origin) error {
	date, _ := http.ParseTime(o.Modified) // only an origin that has one is unchecked
	if o.Doubt == contested || o.Doubt == unchecked && !b.listRivals(ctx, o.Key, date) {
		return object.ErrChanged
	}
	return nil
}
