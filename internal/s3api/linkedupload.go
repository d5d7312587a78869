package s3api

// This file begins and ends uploads in linked buckets. See linked.go, and package uploadnotes.

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/s3api/uploadnotes"
)

func (c *linkedHandler) uploadNotes(id string) uploadnotes.Upload {
	return uploadnotes.Upload{Store: c.store, Link: c.link, Bucket: c.bucketName, Key: c.key, ID: id}
}

func (c *linkedHandler) keyState() (linked.KeyState, error) {
	content := contentHeaders()
	return c.link.StateBefore(c.ctx, c.passed, func(name string) bool {
		canonical := http.CanonicalHeaderKey(name)
		return strings.HasPrefix(name, metadataPrefix) || strings.HasPrefix(canonical, object.EncryptionHeader) ||
			canonical == redirectHeader || slices.Contains(content[:], canonical)
	})
}

// createUpload notes what the key holds, in case the upload turns out to copy it.
func (c *linkedHandler) createUpload() error {
	held, err := c.keyState()
	if _, refused := errors.AsType[linked.Refusal](err); err != nil && !refused { // if so, it cannot be copied either
		return err
	}
	if err := c.inherit(); err != nil { // this comes second, so that the Complete notices a tagging between the two
		return err
	}
	if c.inherits() {
		held.Grants = linked.HashOfGrants(c.inheritedGrants)
	}
	answer, err := c.passDocument()
	if err != nil {
		return err
	}
	document, _ := io.ReadAll(answer.Body) // it is in memory
	var upload struct {
		ID string `xml:"UploadId"`
	}
	if xml.Unmarshal(document, &upload) == nil {
		c.link.NoteAlgorithm(c.key, upload.ID, c.header("X-Amz-Checksum-Algorithm"))
		if err := c.uploadNotes(upload.ID).Begin(c.ctx, held); err != nil {
			return err
		}
	}
	c.returnHeaders(answer.Header, c.linkedHeaders.returned)
	return c.send(answer.StatusCode, document)
}

// completeUpload keeps its client waiting while the bucket joins the parts.
func (c *linkedHandler) completeUpload() error {
	_, parts, err := c.readCompletion()
	if err != nil {
		return err
	}
	notes := c.uploadNotes(c.query.Get("uploadId"))
	noted, err := notes.Read(c.ctx)
	if err != nil {
		return err
	}
	request := c.passed
	request.LikelyAbsent = noted.Began.ETag == ""
	client, err := c.guardKey(c.client(), noted, parts)
	if err != nil {
		return err
	}
	stop := c.keepAlive(time.Now())
	answer, err := c.sendComplete(request, parts, client, noted)
	stop()
	c.forgetIfEnded(notes, err)
	if err != nil {
		return err
	}
	document, _ := io.ReadAll(answer.Body) // it is in memory
	c.returnHeaders(answer.Header, c.linkedHeaders.returned)
	return c.send(answer.StatusCode, bytes.TrimSpace(document))
}

// sendComplete sends a Complete again for as long as it fails because further parts have been replaced by their twins.
func (c *linkedHandler) sendComplete(request linked.Request, parts []byte, client linked.Client, noted uploadnotes.Noted) (*http.Response, error) {
	for sent := parts; ; {
		body := linked.DocumentBody(sent)
		body.Chosen = func() ([]object.ChosenPart, error) { return parseChosenParts(sent) }
		answer, err := c.link.Change(c.ctx, request, body, client)
		if refusal, _ := errors.AsType[linked.Refusal](err); refusal.Code != "InvalidPart" {
			return answer, err
		}
		chosen, _ := parseChosenParts(parts) // none has a twin then
		landed, why := c.uploadNotes(c.query.Get("uploadId")).LandedTwins(c.ctx, noted, chosen)
		if why != nil {
			return nil, why
		}
		mended := parts
		for old, now := range landed {
			mended = bytes.ReplaceAll(mended, []byte(old), []byte(now))
		}
		if bytes.Equal(mended, sent) {
			return nil, err
		}
		sent = mended
		request.Header.Del("Content-Md5")
		client.Since = time.Now()
	}
}

// guardKey judges the copied parts that a Complete chooses. If one is of the upload's own key, or the Complete names a
// version's id, the upload may carry that version's tags over, and must not undo a change since it began. That is checked
// under the key's lock, and If-Match stops direct writers.
func (c *linkedHandler) guardKey(client linked.Client, noted uploadnotes.Noted, parts []byte) (linked.Client, error) {
	ontoItself := false
	if noted.HasCopies() {
		chosen, err := parseChosenParts(parts)
		if err == nil {
			ontoItself, err = noted.Check(chosen)
		}
		if err != nil {
			return client, err
		}
	}
	namesID := object.IsID(unquoted(joined(c.r.Header, "If-Match")))
	if !ontoItself && (!namesID || noted.Began.ETag == "") {
		return client, nil
	}
	check := client.Check
	client.Check = func() error {
		if err := c.checkKeyIsAsAtStart(noted); err != nil {
			return err
		}
		return check()
	}
	if namesID { // the link sends that version's ETag
		return client, nil
	}
	c.passed.Header.Set("If-Match", quoted(noted.Began.ETag))
	return client, c.writeCondition().Check(&object.Version{Digest: object.Digest{ETag: noted.Began.ETag}})
}

func (c *linkedHandler) checkKeyIsAsAtStart(noted uploadnotes.Noted) error {
	var grants http.Header
	var asking errgroup.Group
	if noted.Began.Grants != "" {
		asking.Go(func() (err error) {
			grants, err = c.link.Grants(c.ctx, c.key)
			return err
		})
	}
	now, err := c.keyState()
	if why := asking.Wait(); !errors.Is(why, object.ErrChanged) { // the state shows a key that is absent
		err = cmp.Or(err, why)
	}
	if noted.Began.Grants != "" {
		now.Grants = linked.HashOfGrants(grants)
	}
	if err != nil || noted.BeganWith(now) {
		return err
	}
	// The change may be an earlier try of this very Complete, whose client must not hear that nothing was done.
	switch ended, err := c.link.LacksUpload(c.ctx, c.key, c.query.Get("uploadId")); {
	case ended:
		return nil // it can change nothing now, and the bucket knows the answer
	case err != nil:
		return err
	case now.ETag == "":
		return object.ErrNoSuchKey
	}
	return object.ErrPreconditionFailed
}

func (c *linkedHandler) abortUpload() error {
	answer, err := c.passDocument()
	c.forgetIfEnded(c.uploadNotes(c.query.Get("uploadId")), err)
	return c.relayChange(answer, err)
}

// forgetIfEnded is given the outcome of a Complete or an Abort.
func (c *linkedHandler) forgetIfEnded(notes uploadnotes.Upload, outcome error) {
	if outcome == nil {
		notes.ForgetEnded(c.ctx)
	} else if linked.IsNoSuchUpload(outcome) {
		notes.ForgetUnknown(c.ctx)
	}
}
