package linked

// This file sees to it that a date which a client is told names one version.
//
// Dates come in whole seconds, and the bucket does not say whether a second saw two versions. A client that
// was told the first one's date, and sends it in If-Unmodified-Since, would get the second. So a read that
// finds a version whose second is still running waits for that to end, and asks again:
//
//   - If the key now has a later date, no version can have the first one's again, and that is served.
//   - Otherwise the new answer is served. It is of the last version that will ever have its date.
//
// See journal/bug-linked-unmodified-since.md.

import (
	"context"
	"net/http"
	"time"

	"mayfly/internal/base/sleep"
)

// publishTime is how long a bucket may take to show a version that it has dated. It was not measured.
const publishTime = 200 * time.Millisecond

// AskDated is Ask for a GET or a HEAD of an object, whose date a client will be told.
func (b *Bucket) AskDated(ctx context.Context, r Request) (*http.Response, error) {
	first, err := b.Ask(ctx, r)
	if err != nil || !b.Unsealed(r.Key, first.Header) {
		return first, err
	}
	first, known, err := b.checkLabel(ctx, r, first)
	if err != nil {
		return nil, err
	}
	sleep.For(ctx, b.restOfSecond(first.Header))
	second, err := b.Ask(ctx, r)
	if err == nil && dateOf(second.Header).After(dateOf(first.Header)) {
		second.Body.Close()
		if err := known.judge(r, first.Header.Get("ETag"), second.Header.Get("ETag")); err != nil {
			first.Body.Close()
			return nil, err
		}
		return first, nil
	}
	first.Body.Close()
	return second, err
}

// Unsealed reports whether the date of an answer that has just come must not be told to a client yet.
func (b *Bucket) Unsealed(key string, h http.Header) bool {
	ofItsOwnSecond := h.Get("Date") == h.Get("Last-Modified") // however long it has been on its way
	return b.justWritten(key, h) && (ofItsOwnSecond || b.restOfSecond(h) > 0)
}

// restOfSecond is never more than a second and publishTime, whatever the clocks say, since the version exists.
func (b *Bucket) restOfSecond(h http.Header) time.Duration {
	return min(time.Second, dateOf(h).Add(time.Second).Sub(b.clock.now())) + publishTime
}

// dateOf is zero if an answer has none.
func dateOf(h http.Header) time.Time {
	modified, _ := http.ParseTime(h.Get("Last-Modified"))
	return modified
}
