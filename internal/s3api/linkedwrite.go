package s3api

// This file passes changes on to linked buckets. See linked.go.

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/cluster/network"
	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/s3api/payload"
)

// passUpload passes on the body of a PUT or a part as it arrives.
func (c *call) passUpload(r route) error {
	request, err := c.beginPassing(r)
	if err != nil {
		return err
	}
	promise, from, err := c.uploadSource()
	if err != nil {
		return err
	}
	answer, err := c.sendToLinked(request, promise, from, c.linkedClient())
	if err != nil {
		return err
	}
	return c.relay(answer)
}

// sendToLinked has the bucket store bytes, if they keep the promise and the client still waits.
func (c *call) sendToLinked(request linked.Request, promise payload.Promise, from io.Reader, client linked.Client) (*http.Response, error) {
	c.served.BytesStored = promise.Size
	unchecked := promise.Size > 0 && promise.Algorithm == "" && promise.SHA256() == "" && request.Header.Get("Content-Md5") == ""
	// Without one, the bucket could not tell a body that was damaged. If this is a part of an upload that was begun
	// with another algorithm, S3 refuses it, as it would refuse the client's own part without a checksum.
	if unchecked {
		promise.Algorithm = payload.CRC32
	}
	received := promise.Open(from)
	received.Share(c.hashing, &c.md5s, fair.UserOf(c.ctx))
	defer received.Close()
	body := linked.Body{Reader: received, Size: promise.Size, SHA256: promise.SHA256()}
	if algorithm := promise.Algorithm; algorithm != "" && request.Header.Get(algorithm.Header()) == "" {
		body.Trailer = algorithm.Header()
		body.TrailerLength = base64.StdEncoding.EncodedLen(algorithm.New().Size())
	}
	request.Header.Del("X-Amz-Checksum-Algorithm") // a copy names it so, and an upload as below
	if promise.Algorithm != "" {
		request.Header.Set("X-Amz-Sdk-Checksum-Algorithm", string(promise.Algorithm))
	}
	var verified payload.Digest
	body.Vouch = func() (_ string, err error) {
		verified, err = received.Verify()
		return verified.Checksum, err
	}
	body.Digest = func() string { return verified.ETag }
	answer, err := c.link.Change(c.ctx, request, body, client)
	if err == nil && unchecked { // a client might repeat it in a Complete, which the bucket would refuse
		answer.Header.Del(promise.Algorithm.Header())
		answer.Header.Del("X-Amz-Checksum-Type")
	}
	return answer, err
}

// linkedClient is the caller, as one who may give a change up. An agent closes its connection before it answers a write with an error.
func (c *call) linkedClient() linked.Client {
	socket := c.conn().socket()
	return linked.Client{
		Waiting:   func() error { return unlessWanted(c.checkWaiting()) },
		Record:    func(names []string) error { return c.change.RecordLinked(c.ctx, names) },
		Admit:     func() error { return c.change.AdmitLinked(c.ctx) },
		Check:     func() error { return unlessWanted(cmp.Or(c.checkRights(), c.checkStillLinked())) },
		Abandoned: func() bool { return network.HungUp(socket) },
		Since:     time.Now(),
	}
}

// checkStillLinked fails if the link has dropped the caller, or has been removed, since the request came.
func (c *call) checkStillLinked() error {
	if now := c.config.Linked.Find(c.bucketName); now == nil || !now.Admits(c.user.Name, true) {
		return errAccessDenied()
	}
	return nil
}

// unlessWanted refuses a change as the store does, so that its client may repeat it.
func unlessWanted(doubt error) error {
	if doubt == nil {
		return nil
	}
	return fmt.Errorf("%w: the client may have given up: %w", object.ErrUnavailable, doubt)
}

// passDocument passes on a change whose body is XML or nothing, once that has been verified.
func (c *call) passDocument(r route) error {
	request, err := c.beginPassing(r)
	if err != nil {
		return err
	}
	if r.name == "CompleteMultipartUpload" { // its checksum is the object's, and must not be held against this body
		algorithm, _, _ := payload.ChecksumHeader(c.r.Header) // readDocument reports what is wrong with it
		c.r.Header.Del(algorithm.Header())
	}
	if r.name == "DeleteObject" { // a server may ignore a condition that it cannot read
		asked, err := deleteCondition(joined(c.r.Header, "If-Match"), c.header("X-Amz-If-Match-Last-Modified-Time"), c.header("X-Amz-If-Match-Size"))
		if err != nil {
			return err
		}
		request.Header = linked.DeleteHeader(asked)
	}
	text, err := c.readDocument(maxDocument)
	if err != nil {
		return err
	}
	if r.name == "PutObjectTagging" {
		var document tagging
		if decodeXML(text, &document) != nil || document.TagSet == nil { // a server may take it for no tags
			return errMalformedXML()
		}
		request.Header = http.Header{"Content-Md5": {contentMD5(text)}} // S3 wants a checksum, and the client's may have come as a trailer
	}
	hash := sha256.Sum256(text)
	body := linked.Body{
		Reader: bytes.NewReader(text), Size: int64(len(text)), SHA256: hex.EncodeToString(hash[:]),
		Vouch: func() (string, error) { return "", nil }, Digest: func() string { return string(hash[:]) },
	}
	switch r.name {
	case "CreateMultipartUpload":
		return c.beginLinkedUpload(request, body)
	case "CompleteMultipartUpload":
		if err := c.checkCopiedRanges(text); err != nil {
			return err
		}
		return c.completeLinked(request, body)
	}
	answer, err := c.link.Change(c.ctx, request, body, c.linkedClient())
	if err != nil {
		return err
	}
	if r.name == "AbortMultipartUpload" {
		c.forgetSource()
	}
	return c.relay(answer)
}

// completeLinked keeps its client waiting while the bucket joins the parts.
func (c *call) completeLinked(request linked.Request, body linked.Body) error {
	client, err := c.requireSource(request)
	if err != nil {
		return err
	}
	held, err := c.store.LinkedSource(c.ctx, atStart(c.linkedUpload()))
	if err != nil {
		return err
	}
	request.LikelyAbsent = held == "" // as it was when the upload began
	stop := c.keepAlive()
	answer, err := c.link.Change(c.ctx, request, body, client)
	stop()
	if err != nil {
		return err
	}
	c.forgetSource()
	document, _ := io.ReadAll(answer.Body) // it is in memory
	c.returnHeaders(answer.Header, c.linkedWords.returned)
	return c.send(answer.StatusCode, bytes.TrimSpace(document))
}

func contentMD5(text []byte) string {
	sum := md5.Sum(text)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// deleteMany deletes from the request's bucket, of either kind.
func (c *call) deleteMany(deletions []object.Deletion) ([]error, error) {
	if c.link == nil {
		outcomes, err := c.change.DeleteMany(c.ctx, c.bucket.BucketRef, deletions)
		if errors.Is(err, object.ErrNoSuchBucket) || errors.Is(err, object.ErrBucketReplaced) {
			c.vouchUnmade()
		}
		return outcomes, err
	}
	if err := c.takePlaces(min(len(deletions), linked.ParallelKeys)); err != nil {
		return nil, err
	}
	defer c.releasePlaces() // its answer may be long, and may never be read
	c.releaseDocuments()
	client := c.linkedClient()
	hungUp := client.Abandoned
	client.Abandoned = func() bool { return hungUp() || c.checkRights() != nil || c.checkStillLinked() != nil } // all of them take seconds
	return c.link.DeleteMany(c.ctx, deletions, client, time.Now().Add(c.config.StallLimit/2))
}
