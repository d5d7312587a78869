package linked

// This file chooses the condition that order.go adds to a change: the key must still be as a HEAD has just shown it.
// A change that can be given no such condition is not sent.

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/object"
)

var errNoSuchKey = Refusal{http.StatusNotFound, "NoSuchKey", "The specified key does not exist."}

// pin adds our condition to h, unless the client has given one as narrow, or the change replaces no version.
func (c *change) pin(ctx context.Context, h http.Header) (pinned bool, err error) {
	match := strings.Join(h.Values("If-Match"), ",")
	if !c.request.replaces() || h.Get("If-None-Match") != "" {
		return false, nil
	}
	if match != "" && match != object.Any {
		return false, c.checkBesideETag(ctx, h)
	}
	if c.request.LikelyAbsent && match == "" {
		c.request.LikelyAbsent = false
		h.Set("If-None-Match", object.Any)
		return true, nil
	}
	isDelete := c.request.Method == http.MethodDelete
	head := c.headBeforeChange
	if isDelete || match != "" { // then a 404 is the answer, so it must be the key's and not the bucket's
		head = c.head
	}
	if c.lastWasAbsent != nil {
		head = c.headInBatch
	}
	answer, err := head(ctx, Request{Method: http.MethodHead, Key: c.request.Key, forChange: true})
	if statusOf(err) == http.StatusBadRequest {
		answer, err = c.headByListing(ctx, err)
	}
	switch {
	case statusOf(err) == http.StatusNotFound && (isDelete || match == ""):
		h.Set("If-None-Match", object.Any)
		return true, nil
	case statusOf(err) == http.StatusNotFound:
		return false, errNoSuchKey
	case err != nil:
		return false, err
	}
	defer answer.Body.Close()
	if err := cmp.Or(c.checkID(answer), checkSizeAndDate(h, answer, false)); err != nil { // or the bucket's refusal would pass for that of our own condition
		return false, err
	}
	etag := answer.Header.Get("ETag")
	if etag == "" {
		return false, c.unavailable(errors.New("it gives an object no ETag, which S3 always does"))
	}
	h.Set("If-Match", etag)
	return true, nil
}

// withBareStars respells a condition that has "*" in quotes or in a list, so that pin sees how wide it is.
func (r Request) withBareStars() Request {
	for _, name := range []string{"If-Match", "If-None-Match"} {
		for etag := range strings.SplitSeq(strings.Join(r.Header.Values(name), ","), ",") {
			if strings.Trim(etag, "\" \t") == object.Any {
				r.Header = r.Header.Clone()
				r.Header.Set(name, object.Any)
				break
			}
		}
	}
	return r
}

// checkCondition refuses a change that replaces a version only if it is certain to fail. present is nil if the key is absent.
func (r Request) checkCondition(present *http.Response) error {
	match := strings.Join(r.Header.Values("If-Match"), ",")
	if present == nil {
		if match != "" && r.Method != http.MethodDelete {
			return errNoSuchKey
		}
		return nil
	}
	matches := match == "" || match == object.Any || strings.Contains(match, bareETag(present))
	if !matches || r.Header.Get("If-None-Match") == object.Any {
		return Refusal{http.StatusPreconditionFailed, "PreconditionFailed", "At least one of the pre-conditions you specified did not hold"}
	}
	return nil
}

// checkBesideETag judges the size and the date of a delete that names an ETag too, since a server may then ignore them.
func (c *change) checkBesideETag(ctx context.Context, asked http.Header) error {
	if asked.Get("X-Amz-If-Match-Size") == "" && asked.Get("X-Amz-If-Match-Last-Modified-Time") == "" {
		return nil
	}
	present, err := c.head(ctx, Request{Method: http.MethodHead, Key: c.request.Key, forChange: true})
	if statusOf(err) == http.StatusBadRequest {
		present, err = c.headByListing(ctx, err)
	}
	if statusOf(err) == http.StatusNotFound {
		return nil
	}
	if err != nil {
		return c.unavailable(err)
	}
	defer present.Body.Close()
	return checkSizeAndDate(asked, present, true)
}

// headByListing stands in for a HEAD that has been refused with 400, as S3 does for an object under a customer's key. Such
// an object can be replaced or deleted without that key.
func (c *change) headByListing(ctx context.Context, refusal error) (*http.Response, error) {
	var listing struct {
		Contents []struct {
			Key, ETag    string
			Size         int64
			LastModified time.Time
		}
		EncodingType string
	}
	key := c.request.Key
	query := url.Values{"list-type": {"2"}, "encoding-type": {"url"}, "prefix": {key}, "max-keys": {"1"}}
	err := c.decodeAnswer(ctx, c.ask, Request{Method: http.MethodGet, Query: query, forChange: true}, &listing)
	if err != nil && statusOf(err) == 0 {
		return nil, err
	}
	if len(listing.Contents) == 0 {
		return nil, refusal
	}
	listed := listing.Contents[0]
	if listing.EncodingType == "url" {
		listed.Key, _ = url.QueryUnescape(listed.Key) // one that is malformed is not the key
	}
	if listed.Key != key {
		return nil, refusal
	}
	h := http.Header{"Etag": {listed.ETag}, "Last-Modified": {listed.LastModified.UTC().Format(http.TimeFormat)}}
	return &http.Response{Header: h, ContentLength: listed.Size, Body: http.NoBody}, nil
}

// checkSizeAndDate judges the conditions that DeleteHeader has spelt. Only beside an ETag can a date say which version is meant.
func checkSizeAndDate(asked http.Header, head *http.Response, namesETag bool) error {
	size := asked.Get("X-Amz-If-Match-Size")
	date, err := http.ParseTime(asked.Get("X-Amz-If-Match-Last-Modified-Time"))
	byDate := err == nil
	otherDate := byDate && (date.Before(dateOf(head.Header)) || namesETag && date.After(dateOf(head.Header)))
	if size != "" && size != strconv.FormatInt(head.ContentLength, 10) || otherDate {
		return Refusal{http.StatusPreconditionFailed, "PreconditionFailed", "The object's size or date is not the one that was given."}
	}
	if byDate && !namesETag {
		return errDateUncertain
	}
	return nil
}

// lostRace reports whether the bucket has refused our condition, and the change may be sent again with a new one.
// A Complete that has met a conflict may not: AWS documents that its upload must be begun again.
func (c *change) lostRace(err error) bool {
	refusal, _ := errors.AsType[Refusal](err)
	return LostRace(err) && !(refusal.Code == "ConditionalRequestConflict" && c.request.completes())
}

// LostRace reports whether the bucket has refused a change for its condition.
func LostRace(err error) bool {
	refusal, _ := errors.AsType[Refusal](err)
	return refusal.Status == http.StatusPreconditionFailed || refusal.Code == "NoSuchKey" || refusal.Code == "ConditionalRequestConflict"
}
