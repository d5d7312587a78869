package linked

// This file chooses the condition that order.go adds to a change.
//
// The problem: a server's conditions need not agree with its HEAD. versitygw takes a delete marker or a folder
// for an object, and a file that it did not write for none, even if it shows an ETag for it. The condition
// that fits the HEAD would then fail for ever. So one that keeps failing while the HEAD stays the same
// gives way to the next: the ETag to the key's absence, or that to the ETag under a delete marker, and only then to none.

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"mayfly/internal/object"
)

const (
	// triesOfACondition is two, because once is bad luck, and twice is the server's way.
	triesOfACondition = 2
	// keysWithMisses is how many keys' misses wait for a client's next try. It was not measured.
	keysWithMisses = 1024
	// versionsLookedAt allows for a pile of delete markers. It was not measured.
	versionsLookedAt = 100
)

// misses counts how often in a row our condition has failed although a HEAD showed the same.
type misses struct {
	shown string // an ETag, NoETag, or "" for an absent key
	count int
}

// choose sets the first of the conditions that has not failed too often, if there is one.
func (m *misses) choose(h http.Header, shown string, conditions ...[2]string) (pinned bool) {
	if shown != m.shown {
		*m = misses{shown: shown}
	}
	next := m.count / triesOfACondition
	if next < len(conditions) {
		h.Set(conditions[next][0], conditions[next][1])
	}
	return next < len(conditions)
}

// pin adds the condition that the key is as it is now, unless the client has given one as narrow.
func (c *change) pin(ctx context.Context, h http.Header) (pinned bool, err error) {
	match := strings.Join(h.Values("If-Match"), ",")
	if !c.request.replaces() || c.unconditional || h.Get("If-None-Match") != "" || match != "" && match != object.Any {
		return false, nil
	}
	head := c.ask // it need not be explained, if the change will be sent anyway
	if c.request.Method == http.MethodDelete {
		head = c.head
	}
	answer, err := head(ctx, Request{Method: http.MethodHead, Key: c.request.Key})
	switch {
	case statusOf(err) == http.StatusNotFound && c.request.Method == http.MethodDelete && strings.HasSuffix(c.request.Key, "/"):
		return false, nil // a server that keeps files lists an empty folder, and deletes it, but has no HEAD for it
	case statusOf(err) == http.StatusNotFound && match == "":
		return c.pinAbsent(ctx, h)
	case statusOf(err) != 0: // the bucket will say the same of the change, and say why
		return false, nil
	case err != nil:
		return false, err
	}
	defer answer.Body.Close()
	if differs(h, answer) { // or the bucket's refusal would pass for that of our own condition
		return false, Refusal{http.StatusPreconditionFailed, "PreconditionFailed", "The object's size or date is not the one that was given."}
	}
	var conditions [][2]string
	etag := cmp.Or(answer.Header.Get("ETag"), NoETag)
	if etag != NoETag {
		conditions = append(conditions, [2]string{"If-Match", etag})
	}
	if c.request.Method != http.MethodDelete && match == "" {
		conditions = append(conditions, ifAbsent())
	}
	return c.misses.choose(h, etag, conditions...), nil
}

func ifAbsent() [2]string { return [2]string{"If-None-Match", object.Any} }

// pinAbsent looks for a deleted version only once the bucket has denied that the key is absent.
func (c *change) pinAbsent(ctx context.Context, h http.Header) (pinned bool, err error) {
	if c.misses.choose(h, "", ifAbsent()) {
		return true, nil
	}
	var listing struct {
		Versions []struct{ Key, ETag string } `xml:"Version"` // the newest of a key comes first
	}
	query := url.Values{"versions": {""}, "prefix": {c.request.Key}, "max-keys": {strconv.Itoa(versionsLookedAt)}}
	if err := c.askXML(ctx, Request{Method: http.MethodGet, Query: query}, &listing); err != nil && statusOf(err) == 0 {
		return false, err
	}
	for _, v := range listing.Versions {
		if v.Key == c.request.Key && v.ETag != "" {
			return c.misses.choose(h, "", ifAbsent(), [2]string{"If-Match", v.ETag}), nil
		}
	}
	return false, nil
}

// differs judges the conditions of a delete that DeleteHeader has spelt, but for the ETag.
func differs(asked http.Header, head *http.Response) bool {
	size := asked.Get("X-Amz-If-Match-Size")
	wanted, err := http.ParseTime(asked.Get("X-Amz-If-Match-Last-Modified-Time"))
	modified, _ := http.ParseTime(head.Header.Get("Last-Modified")) // none is no match
	return size != "" && size != strconv.FormatInt(head.ContentLength, 10) || err == nil && !wanted.Equal(modified)
}

func failsCondition(err error) bool {
	refusal, _ := errors.AsType[Refusal](err)
	return refusal.Status == http.StatusPreconditionFailed || refusal.Code == "ConditionalRequestConflict" || refusal.Code == "NoSuchKey"
}
