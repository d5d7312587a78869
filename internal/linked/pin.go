package linked

// This file chooses the condition that order.go adds to a change.
//
// The problem: a server's conditions need not agree with its HEAD. versitygw takes a delete marker or a folder
// for an object, and a file that it did not write for none, even if it shows an ETag for it. The condition
// that fits the HEAD would then fail for ever. So one that keeps failing while the HEAD stays the same
// gives way to the next: the ETag to the key's absence, or that to the ETag under a delete marker, and only then to none.
//
// A client's own conditions meet the same delete markers. So whether its key exists is judged here, under the lock.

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
	// hidden is the size of what the bucket refuses to describe.
	hidden = -1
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
	c.replacedSize = 0
	if file := c.plainFile; file != (marks{}) {
		c.plainFile = marks{}
		c.replacedSize = file.Size
		h.Del("If-Match")
		h.Set("If-None-Match", object.Any)
		return true, nil
	}
	if c.wantsAbsence() && !c.unconditional {
		return c.pinWantedAbsence(ctx, h)
	}
	match := strings.Join(h.Values("If-Match"), ",")
	if !c.request.replaces() || c.unconditional || h.Get("If-None-Match") != "" || match != "" && match != object.Any {
		return false, nil
	}
	head := c.headBeforeChange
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
	c.replacedSize = answer.ContentLength
	c.replacesVersion = answer.Header.Get("X-Amz-Version-Id") != ""
	var conditions [][2]string
	etag := cmp.Or(answer.Header.Get("ETag"), NoETag)
	if etag != NoETag {
		conditions = append(conditions, [2]string{"If-Match", etag})
	}
	if etag == NoETag && c.keepsFiles.Load() { // it would fail even "*", which judgePresence sees to
		h.Del("If-Match")
	}
	if c.request.Method != http.MethodDelete && h.Get("If-Match") == "" {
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
		Versions []struct {
			Key, ETag string
			Size      int64
		} `xml:"Version"` // the newest of a key comes first
	}
	query := url.Values{"versions": {""}, "prefix": {c.request.Key}, "max-keys": {strconv.Itoa(versionsLookedAt)}}
	if err := c.askXML(ctx, Request{Method: http.MethodGet, Query: query}, &listing); err != nil && statusOf(err) == 0 {
		return false, err
	}
	for _, v := range listing.Versions {
		if v.Key == c.request.Key && v.ETag != "" {
			c.replacedSize = v.Size
			return c.misses.choose(h, "", ifAbsent(), [2]string{"If-Match", v.ETag}), nil
		}
	}
	return false, nil
}

// makesVersion is true of a PUT of an object, and of a Complete.
func (r Request) makesVersion() bool { return r.replaces() && r.Method != http.MethodDelete }

// withBareStars respells a condition that has "*" in quotes or in a list. An own bucket takes that for any object, and a server may not.
func (r Request) withBareStars() Request {
	for _, name := range []string{"If-Match", "If-None-Match"} {
		for etag := range strings.SplitSeq(strings.Join(r.Header.Values(name), ","), ",") {
			if r.makesVersion() && strings.Trim(etag, "\" \t") == object.Any {
				r.Header = r.Header.Clone()
				r.Header.Set(name, object.Any)
				break
			}
		}
	}
	return r
}

// wantsAbsence is false on a server that can be left to judge that.
func (c *change) wantsAbsence() bool {
	h := c.request.Header
	return c.keepsFiles.Load() && c.request.makesVersion() && h.Get("If-None-Match") == object.Any && h.Get("If-Match") == ""
}

// pinWantedAbsence passes on no refusal of the client's condition while the key is absent. Nor does it put the
// ETag under a delete marker in its place, which a direct writer could give the key again meanwhile.
func (c *change) pinWantedAbsence(ctx context.Context, h http.Header) (pinned bool, err error) {
	now, err := c.look(ctx)
	if err != nil || now != (marks{}) {
		return false, err
	}
	if c.misses.choose(h, "", ifAbsent()) {
		return true, nil
	}
	return false, Refusal{http.StatusServiceUnavailable, "ServiceUnavailable", "The key is absent, but the linked bucket refuses If-None-Match for it, as some do for a deleted key."}
}

// mayHaveMissedFile reports whether the server's own answer to an If-Match is that the key is absent, as it says of a plain file too.
func (c *change) mayHaveMissedFile(x *exchange) bool {
	h := c.request.Header
	return c.keepsFiles.Load() && c.request.makesVersion() && x.refusal.Code == "NoSuchKey" && h.Get("If-Match") != "" && h.Get("If-None-Match") == ""
}

// judgeMissedFile judges that If-Match by what a HEAD shows. If it holds, the next try requires the key's absence
// in its place. Any write through the server ends that, and judgePresence sees to a delete.
func (c *change) judgeMissedFile(ctx context.Context, refusal error) error {
	now, err := c.look(ctx)
	if err != nil || now.ETag == "" {
		return cmp.Or(err, refusal)
	}
	for etag := range strings.SplitSeq(strings.Join(c.request.Header.Values("If-Match"), ","), ",") {
		if etag = strings.Trim(etag, "\" \t"); etag == object.Any || now.ETag != NoETag && etag == strings.Trim(now.ETag, `"`) {
			c.plainFile = now
			return errOvertaken
		}
	}
	return Refusal{http.StatusPreconditionFailed, "PreconditionFailed", "The object has another ETag."}
}

// look returns the marks of what the key holds, which are zero if the bucket shows no object.
func (c *change) look(ctx context.Context) (marks, error) {
	answer, err := c.head(ctx, Request{Method: http.MethodHead, Key: c.request.Key})
	if statusOf(err) == http.StatusNotFound {
		return marks{}, nil
	}
	if statusOf(err) != 0 { // the change may be allowed all the same
		return marks{Size: hidden}, nil
	}
	if err != nil {
		return marks{}, err
	}
	defer answer.Body.Close()
	found := marksOf(answer.Header, answer.ContentLength)
	found.ETag = cmp.Or(found.ETag, NoETag)
	return found, nil
}

// exists is false if that is not known.
func (c *change) exists(ctx context.Context) bool {
	now, err := c.look(ctx)
	return err == nil && now != marks{}
}

// judgePresence refuses a change whose If-Match would be met by a deleted version, or its If-None-Match by a plain file.
func (c *change) judgePresence(ctx context.Context) (err error) {
	wantsPresence := c.request.makesVersion() && c.request.Header.Get("If-Match") != ""
	if !wantsPresence && !c.wantsAbsence() && !c.request.completes() {
		return nil
	}
	c.before, err = c.look(ctx)
	absent := c.before == marks{}
	if err == nil && wantsPresence && absent {
		return Refusal{http.StatusNotFound, "NoSuchKey", "The specified key does not exist."}
	}
	if wantsPresence && c.before.ETag == NoETag && c.request.Header.Get("If-Match") != object.Any {
		return Refusal{http.StatusPreconditionFailed, "PreconditionFailed", "The object has no ETag."}
	}
	if err != nil || absent || c.before.Size == hidden || !c.wantsAbsence() {
		return err
	}
	if c.request.completes() { // without its upload it can make nothing, but may be the repeat of one that has
		if found, err := c.hasOwnParts(ctx); !found {
			return err
		}
	}
	return Refusal{http.StatusPreconditionFailed, "PreconditionFailed", "The key exists."}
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
