package linked

// This file sees to it that a condition with a date which a client was told passes for no other version.
//
// Dates come in whole seconds, and the bucket does not say whether a second saw two versions. A client that
// was told the first one's date, and sends it in If-Unmodified-Since, would get the second. So a read that
// finds a version whose second is still running waits for that to end, and asks again:
//
//   - If the key now has a later date, no version can have the first one's again, and that is served.
//   - Otherwise the new answer is served. It is of the last version that will ever have its date.
//
// An upload in parts escapes that. S3 dates it by its start, so it may appear days later under a date that has been
// told for another version. No wait helps, so no condition passes on the date of such a version (datedByStart).
//
// See journal/bugs/linked-unmodified-since.md and linked-upload-is-dated-by-its-start.md.

import (
	"context"
	"net/http"
	"time"

	"mayfly/internal/base/sleep"
)

// publishTime is how long a bucket may take to show a version that it has dated.
const publishTime = 200 * time.Millisecond

// AskDated is Ask for a GET or a HEAD of an object, whose date a client will be told.
func (b *Bucket) AskDated(ctx context.Context, r Request) (*http.Response, error) {
	first, err := b.Ask(ctx, r)
	if err != nil || !b.Unsealed(r.Key, first.Header) {
		return first, err
	}
	sleep.For(ctx, b.restOfSecond(first.Header))
	second, err := b.Ask(ctx, r)
	if err == nil && dateOf(second.Header).After(dateOf(first.Header)) {
		second.Body.Close()
		return first, nil
	}
	first.Body.Close()
	return second, err
}

// DateOfWritten returns the date of the version that a request has just written, once no later version can get it.
// A version that has been replaced too soon for that is told an earlier date, on which no condition will pass.
// It is zero if the bucket does not tell.
func (b *Bucket) DateOfWritten(ctx context.Context, key, etag string) time.Time {
	earlier := b.clock.now().Add(-settleTime)
	var seen time.Time // the version's own date
	for {
		answer, err := b.head(ctx, Request{Method: http.MethodHead, Key: key})
		if statusOf(err) == http.StatusNotFound {
			return earlier
		}
		if err != nil {
			return time.Time{}
		}
		answer.Body.Close()
		date, waited := dateOf(answer.Header), !seen.IsZero()
		switch {
		case date.IsZero():
			return earlier
		case waited && date.After(seen):
			return seen
		case answer.Header.Get("ETag") != etag:
			return minTime(earlier, date.Add(-time.Second))
		case waited, !b.Unsealed(key, answer.Header):
			return date
		}
		seen = date
		sleep.For(ctx, b.restOfSecond(answer.Header))
	}
}

func minTime(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// datedByStart reports whether an answer is of an upload in parts, and may have replaced another version.
func (b *Bucket) datedByStart(key string, h http.Header) bool {
	return madeOfParts(h.Get("ETag")) && !b.lasting(key)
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
