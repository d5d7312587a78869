package linked

// This file applies the rule for dates (object/date.go) to a link.
//
// The bucket does not say what a version has replaced, and anybody may write to it. So every date could mean two
// versions, unless an immutable prefix rules that out.

import (
	"context"
	"net/http"
	"time"

	"mayfly/internal/object"
)

var errDateUncertain = Refusal{http.StatusNotImplemented, "NotImplemented", "A date does not tell a linked object from other versions of its key. Quote its ETag."}

// rivalOf returns the Rival of the version that an answer is of.
func (b *Bucket) rivalOf(key string, h http.Header) time.Time {
	if b.lasting(key) && !b.justWritten(key, h) {
		return time.Time{}
	}
	return object.AnyDate()
}

// DateOfWritten returns the date of the version that the bucket has just acknowledged with the given headers. If that has
// been replaced already, the answer's own Date is all that is left of it. It is zero if the bucket does not tell.
func (b *Bucket) DateOfWritten(ctx context.Context, key string, written http.Header) time.Time {
	ctx, cancel := context.WithTimeout(ctx, outageTime) // the write is done, so its answer does not wait long for a date
	defer cancel()
	now, err := b.head(ctx, Request{Method: http.MethodHead, Key: key})
	if err == nil {
		defer now.Body.Close()
		if now.Header.Get("ETag") == written.Get("ETag") {
			return dateOf(now.Header)
		}
	} else if statusOf(err) != http.StatusNotFound {
		return time.Time{}
	}
	answered, _ := http.ParseTime(written.Get("Date"))
	return answered
}

// dateOf is zero if an answer has none.
func dateOf(h http.Header) time.Time {
	modified, _ := http.ParseTime(h.Get("Last-Modified"))
	return modified
}
