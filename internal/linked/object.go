package linked

import (
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// immutableObjects is how many objects under immutable prefixes a gateway remembers for each
	// bucket. One that it has forgotten costs a HEAD again.
	immutableObjects = 8192
	// ParallelKeys is how many requests a page of keys has under way at once. At 55 ms each, a
	// thousand then take 2 s. Neither number was tuned.
	ParallelKeys = 32
	// A page that is not done after lateAfter has a late bucket, and would run out of time. One in lateShare of its keys
	// may then be under way. See journal/bugs/linked-batch-hides-a-slowdown.md.
	lateAfter  = 4 * time.Second
	lateShare  = 4
	maxListing = 16 << 20
)

// Object is what a key held at one moment. It must not be changed.
type Object struct {
	// Version has the object's bytes as one blob, unless it is empty. It has no attributes.
	Version object.Version
	// Header is the bucket's answer to a HEAD.
	Header http.Header
	// Origin is for Set.Hold, without which the blob cannot be read.
	Origin string
	// Young means that the blob cannot be read without a wait, or not at all. See young.go.
	Young bool
	// MaybeYoung means that only a short wait can show that it is not.
	MaybeYoung bool

	origin origin
	under  *declaration // if it is remembered
	// A remembered answer is renewed from renewAt, and from oldAt a read waits for that. See renew.go.
	renewAt, oldAt time.Time
}

// Remembered reports whether the bucket's answer is kept, and so may be old.
func (o *Object) Remembered() bool { return o.under != nil }

// WrittenWhole reports whether the object's ETag shows that it was not uploaded in parts.
func (o *Object) WrittenWhole() bool { return o.Version.ETag != "" && !madeOfParts(o.Version.ETag) }

// Lookup returns what a key held at some moment during the call. Under an immutable prefix it
// may return what the key held earlier, but never that it was absent.
func (b *Bucket) Lookup(ctx context.Context, key string) (*Object, error) {
	if !b.covers(key) {
		return b.LookAfresh(ctx, key)
	}
	now, err := b.declared(ctx)
	if err != nil {
		return nil, err
	}
	b.lastRead.Add(strings.Clone(key), time.Now())
	if known := b.recent(ctx, key, now); known != nil {
		return known, nil
	}
	if !b.lastsUnder(now, key) {
		return b.LookAfresh(ctx, key)
	}
	return b.lookUpLasting(ctx, key, now)
}

func (b *Bucket) describe(key string, h http.Header, size int64) *Object {
	v := object.Version{Key: strings.Clone(key), Size: size}
	v.ETag = strings.Trim(h.Get("ETag"), `"`)
	v.Checksum = ChecksumOf(h)
	v.LinkedID = idOf(h)
	v.Modified, _ = http.ParseTime(h.Get("Last-Modified")) // the marks have it as it was spelt
	v.Rival = b.rivalOf(key, h)
	o := origin{
		Bucket: b.Bucket, Place: b.root.String(), Key: key, marks: marksOf(h, size), Checksum: v.Checksum.Value, Shape: b.set.config.Shape(size),
		Doubt: h.Get(doubtHeader),
	}
	encoded := o.encode()
	v.Content = contentOf(encoded)
	if size > 0 {
		v.Blobs = []stripe.Blob{stripe.LinkedBlob(v.Content, size, o.Shape)}
	}
	return &Object{Version: v, Header: h, Origin: encoded, Young: b.isYoung(key, h), MaybeYoung: time.Now().Before(b.settlesAt(o)), origin: o}
}

// Archived reports whether the bucket would refuse to send the object's bytes until it is restored.
func (o *Object) Archived() bool {
	class := o.Header.Get("X-Amz-Storage-Class")
	archived := class == "GLACIER" || class == "DEEP_ARCHIVE" || o.Header.Get("X-Amz-Archive-Status") != ""
	return archived && !strings.Contains(o.Header.Get("X-Amz-Restore"), `ongoing-request="false"`)
}

// ChecksumOf picks the first by name, so that every gateway derives the same id if there are several.
func ChecksumOf(h http.Header) (sum object.Checksum) {
	for name := range h {
		algorithm, ok := strings.CutPrefix(strings.ToUpper(name), "X-AMZ-CHECKSUM-")
		isValue := ok && algorithm != "TYPE" && algorithm != "ALGORITHM"
		if isValue && (sum.Algorithm == "" || algorithm < sum.Algorithm) {
			sum = object.Checksum{Algorithm: algorithm, Type: h.Get("X-Amz-Checksum-Type"), Value: h.Get(name)}
		}
	}
	return sum
}

// Tags returns an object's tags as they are now.
func (b *Bucket) Tags(ctx context.Context, key string) (map[string]string, error) {
	var document struct {
		Tags []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	err := b.askXML(ctx, Request{Method: http.MethodGet, Key: key, Query: url.Values{"tagging": {""}}}, &document)
	tags := map[string]string{}
	for _, tag := range document.Tags {
		tags[tag.Key] = tag.Value
	}
	return tags, err
}

func (b *Bucket) askXML(ctx context.Context, r Request, document any) error {
	return b.decodeAnswer(ctx, b.Ask, r, document)
}

// asker is Bucket.Ask, or Bucket.ask for a link that may not be open yet.
type asker func(context.Context, Request) (*http.Response, error)

func (b *Bucket) decodeAnswer(ctx context.Context, ask asker, r Request, document any) error {
	answer, err := ask(ctx, r)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if err := xml.NewDecoder(io.LimitReader(answer.Body, maxListing)).Decode(document); err != nil {
		return b.unavailable(err)
	}
	return nil
}

// Versions returns a page of objects with their blobs, for warming them. A listing lacks some of
// a version's marks, so each object is looked up as well. It ignores the query's delimiter.
func (b *Bucket) Versions(ctx context.Context, q object.Query) (page object.Page[object.Version], err error) {
	keys, truncated, err := b.listKeys(ctx, q, b.Ask)
	if err != nil {
		return page, err
	}
	page.Truncated = truncated
	page.Items = make([]object.Version, len(keys))
	err = inParallel(ctx, len(keys), ParallelKeys, func(ctx context.Context, i int) error {
		found, err := b.Lookup(ctx, keys[i])
		if errors.Is(err, object.ErrNoSuchKey) {
			return nil // it has just been deleted
		}
		if err == nil {
			b.set.learn(found.Origin)
			page.Items[i] = found.Version
		}
		return err
	})
	page.Items = slices.DeleteFunc(page.Items, func(v object.Version) bool { return v.Key == "" })
	if err == nil && page.Truncated && len(page.Items) == 0 { // the caller goes on after the last item
		q.After = keys[len(keys)-1]
		return b.Versions(ctx, q)
	}
	return page, err
}

// listKeys returns at least one key, unless there are no more.
func (b *Bucket) listKeys(ctx context.Context, q object.Query, ask asker) (keys []string, truncated bool, err error) {
	var listing struct {
		IsTruncated           *bool
		NextContinuationToken string
		EncodingType          string
		Keys                  []string `xml:"Contents>Key"`
	}
	query := url.Values{"list-type": {"2"}, "encoding-type": {"url"}, "prefix": {q.Prefix}, "max-keys": {strconv.Itoa(q.Limit)}}
	if q.After != "" {
		query.Set("start-after", q.After)
	}
	for more := true; more; more = truncated && len(listing.Keys) == 0 { // as happens among delete markers
		listing.IsTruncated = nil
		if err := b.decodeAnswer(ctx, ask, Request{Method: http.MethodGet, Query: query}, &listing); err != nil {
			return nil, false, err
		}
		if listing.IsTruncated == nil {
			return nil, false, b.unavailable(errors.New("its listing does not say whether it is whole"))
		}
		truncated = *listing.IsTruncated
		if truncated && len(listing.Keys) == 0 && listing.NextContinuationToken == query.Get("continuation-token") {
			return nil, false, b.unavailable(errors.New("its listing does not go on"))
		}
		query.Set("continuation-token", listing.NextContinuationToken)
	}
	for _, key := range listing.Keys {
		decoded, err := url.QueryUnescape(key)
		if err == nil && listing.EncodingType == "url" { // not every server encodes when it is asked to
			key = decoded
		}
		keys = append(keys, key)
	}
	return keys, truncated, nil
}

// inParallel calls do for each number below count, and cancels the rest at the first error.
// It makes ParallelKeys calls at once, and after lateAfter up to widest.
func inParallel(ctx context.Context, count, widest int, do func(ctx context.Context, i int) error) error {
	running, ctx := errgroup.WithContext(ctx)
	running.SetLimit(max(ParallelKeys, widest))
	early, allBegun := context.WithTimeout(context.Background(), lateAfter)
	for range widest - ParallelKeys { // these keep the further places taken
		running.Go(func() error { <-early.Done(); return nil })
	}
	for i := range count {
		running.Go(func() error { return do(ctx, i) })
	}
	allBegun()
	return running.Wait()
}
