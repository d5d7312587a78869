package linked

// This file deals with how versitygw completes an upload. It gives the upload another id, and joins its
// parts in silence, which may take minutes. That makes two problems.
//
//  1. It answers 200 to a Complete that does not find its upload, if that join is running or has crashed, and
//     also if the key holds anything at all. Only a Complete that has made its object tells the type of its
//     checksum. So any other answer is checked. See journal/bugs/linked-complete-that-made-nothing.md.
//  2. A join goes on when its gateway has died, and may outlast the lock. So the catalog has a note of each Complete
//     until its outcome is known. The next change of the key finds that, and aborts the upload under its
//     other id, which makes the join fail. See journal/bugs/linked-join-outlasts-its-lock.md.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/object"
)

const (
	// forgetTime outlasts an election.
	forgetTime = 5 * time.Second
	// longList is how many parts may make a Complete longer than checkedSize, with the longest checksums.
	// See journal/bugs/linked-write-held-for-minutes.md.
	longList = 30
)

var errJoining = fmt.Errorf("%w: an earlier Complete of this key has not made its object yet", object.ErrBusy)

type listedPart struct {
	PartNumber int
	ETag       string
}

func (c *change) listedParts() []listedPart {
	var document struct{ Part []listedPart }
	_ = xml.Unmarshal(c.body.Document, &document) // the server joins nothing that it cannot read
	return document.Part
}

// hasOwnParts reports whether a Complete's upload still has its last part.
func (c *change) hasOwnParts(ctx context.Context) (bool, error) {
	var last int
	for _, part := range c.listedParts() {
		last = part.PartNumber
	}
	return c.hasParts(ctx, c.request.Key, c.request.Query.Get("uploadId"), last)
}

// joinedETag is that of the object which a Complete makes. If the parts' ETags are no MD5s, as with
// versitygw's --data-integrity-etag, it is only what the server takes in its place for joiningID.
func (c *change) joinedETag() string {
	parts := c.listedParts()
	sum, substitute := md5.New(), sha256.New()
	chosen := sum
	for _, part := range parts {
		etag := strings.Trim(part.ETag, `"`)
		raw, err := hex.DecodeString(etag)
		if err != nil {
			chosen = substitute
		}
		sum.Write(raw)
		fmt.Fprintf(substitute, "%d:%s;", part.PartNumber, etag)
	}
	return fmt.Sprintf("%x-%d", chosen.Sum(nil), len(parts))
}

// joiningID is the id that a Complete's upload has while its parts are being joined.
func (c *change) joiningID() string {
	return c.request.Query.Get("uploadId") + "." + c.joinedETag() + ".inprogress"
}

// joinNote names a key's note, which holds the joining id, a slash, the key as it was spelt, and a tryMark.
func (c *change) joinNote() string { return c.joinNoteOf(c.request) }

func (b *Bucket) joinNoteOf(r Request) string { return "joining\x00" + b.keyName(r) }

// tryMark tells the notes of two tries at one Complete apart, so that the late removal of one leaves the other. Format 4 had none.
const (
	tryMark   = "\x00try "
	tryLength = 26 // of the random text after it
)

func newTryMark() string { return tryMark + rand.Text()[:tryLength] }

// earlierJoin is a key's note, taken apart.
type earlierJoin struct {
	joiningID, key string
	upload         string // its own id
	parts          int
}

func parseJoin(note string) (j earlierJoin) {
	if cut := len(note) - len(tryMark) - tryLength; cut >= 0 && strings.HasPrefix(note[cut:], tryMark) {
		note = note[:cut]
	}
	j.joiningID, j.key, _ = strings.Cut(note, "/")
	withETag := strings.TrimSuffix(j.joiningID, ".inprogress")
	j.upload = withETag[:max(0, strings.LastIndex(withETag, "."))]
	j.parts, _ = strconv.Atoi(withETag[strings.LastIndex(withETag, "-")+1:])
	return j
}

// ownJoin is what each try at a Complete notes, before its tryMark.
func (c *change) ownJoin() string {
	if !c.request.completes() {
		return ""
	}
	return c.joiningID() + "/" + c.request.Key
}

// endJoin sees to it, under the key's lock, that no other Complete's object can still appear there.
func (c *change) endJoin(ctx context.Context) error {
	noted, err := c.set.config.Note(ctx, c.joinNote())
	if err != nil || noted == "" {
		return err
	}
	join := parseJoin(noted)
	if join.joiningID+"/"+join.key == c.ownJoin() {
		c.repeatedJoin = noted
		return nil
	}
	for _, id := range c.idsToAbort(join) {
		if err := c.abort(ctx, join.key, id, join.parts); err != nil {
			return err
		}
	}
	return c.replaceJoin(ctx, noted, "")
}

// replaceJoin leaves another's note alone. That may have come late, or this change may have lost its lock, as in a pause.
func (c *change) replaceJoin(ctx context.Context, old, text string) error {
	err := c.set.config.ReplaceNote(ctx, c.joinNote(), old, text)
	if errors.Is(err, object.ErrPreconditionFailed) {
		return errJoining
	}
	return err
}

// idsToAbort adds the upload's own id to its joining id, if a proxy may still hold the end of its list of parts. That comes
// first, since a join may begin meanwhile, and last, since one that fails gives the id back.
func (c *change) idsToAbort(j earlierJoin) []string {
	if j.parts >= longList && j.upload != "" && j.upload != c.request.Query.Get("uploadId") {
		return []string{j.upload, j.joiningID, j.upload}
	}
	return []string{j.joiningID}
}

func (c *change) abort(ctx context.Context, key, id string, parts int) error {
	found, err := c.hasParts(ctx, key, id, parts)
	if !found {
		return err
	}
	answer, err := c.ask(ctx, Request{Method: http.MethodDelete, Key: key, Query: url.Values{"uploadId": {id}}})
	if err == nil {
		answer.Body.Close()
	} else if statusOf(err) != http.StatusNotFound {
		return fmt.Errorf("%w, and could not be aborted: %v", errJoining, err)
	}
	return nil
}

// noteJoin comes after endJoin, and before a Complete is sent.
func (c *change) noteJoin(ctx context.Context) error {
	text := c.ownJoin() + newTryMark()
	err := c.replaceJoin(ctx, c.repeatedJoin, text)
	if err == nil {
		c.notedJoin = text
	}
	return err
}

// noteOwnJoin is noteJoin for S3, where no join is aborted, and the note only keeps the key from being remembered (prefixes.go).
func (c *change) noteOwnJoin(ctx context.Context) (err error) {
	c.repeatedJoin, err = c.set.config.Note(ctx, c.joinNote())
	if err != nil {
		return err
	}
	return c.noteJoin(ctx)
}

// forgetJoin removes a Complete's note, unless it or an earlier try may still be at work. If
// that fails, the key's next change removes it.
func (c *change) forgetJoin(ctx context.Context, outcome error) {
	if c.notedJoin == "" || c.inDoubt || c.repeatedJoin != "" && outcome != nil {
		return
	}
	if c.foundParts && outcome != nil {
		c.voidReceipt(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, forgetTime)
	defer cancel()
	_ = c.replaceJoin(ctx, c.notedJoin, "")
}

// hasParts does not go by the status alone, since a server may list an upload that it lacks as an empty one.
// It asks only from one number on, because versitygw looks at the file of each such part.
func (b *Bucket) hasParts(ctx context.Context, key, id string, from int) (bool, error) {
	var upload struct{ Part []struct{} }
	query := url.Values{"uploadId": {id}, "max-parts": {"1"}, "part-number-marker": {strconv.Itoa(max(0, from-1))}}
	err := b.askXML(ctx, Request{Method: http.MethodGet, Key: key, Query: query}, &upload)
	if statusOf(err) != 0 {
		return false, nil
	}
	return len(upload.Part) > 0, err
}

// confirmJoined fails if the bucket has acknowledged a Complete whose object it does not have. Another
// object proves that only if it was there before, since anybody may have written it since.
func (c *change) confirmJoined(ctx context.Context, answer *http.Response) error {
	document, _ := io.ReadAll(answer.Body) // it is in memory
	answer.Body = io.NopCloser(bytes.NewReader(document))
	var result struct{ ETag, ChecksumType string }
	_ = xml.Unmarshal(document, &result) // checkCompletion has read it
	if result.ChecksumType != "" || result.ETag == "" {
		return nil
	}
	if err := c.checkGone(ctx, c.joiningID()); err != nil {
		return err
	}
	now, err := c.look(ctx)
	if err != nil || now != c.before || now.Size == hidden {
		return err
	}
	if made, err := c.madeByUpload(ctx, now); made || err != nil {
		return err
	}
	err = c.checkGone(ctx, c.request.Query.Get("uploadId")) // a join that fails gives the id back
	return cmp.Or[error](err, Refusal{http.StatusNotFound, "NoSuchUpload", "The specified upload does not exist."})
}

// checkGone returns errJoining if the parts are still there under that id.
func (c *change) checkGone(ctx context.Context, id string) error {
	found, err := c.hasParts(ctx, c.request.Key, id, len(c.listedParts()))
	if found {
		return errJoining
	}
	return err
}
