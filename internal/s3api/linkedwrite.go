package s3api

// This file passes changes on to linked buckets. See linked.go.

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/cluster/network"
	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/s3api/uploadnotes"
)

func (c *linkedHandler) putOrCopyObject() error {
	if c.isCopy() {
		return c.copyObject()
	}
	if err := c.inherit(); err != nil {
		return err
	}
	client := c.client()
	if c.inherits() {
		client = c.whileTagged(client, linked.Named{Key: c.key, ID: c.header(protocol.KeepHeader)}, c.inheritedTags, object.ErrPreconditionFailed)
		client = c.whileGranted(client, c.key, linked.HashOfGrants(c.inheritedGrants), object.ErrPreconditionFailed)
	}
	return c.relayChange(c.passBody(client))
}

func (c *linkedHandler) putOrCopyPart() error {
	number, err := c.partNumber()
	if err != nil {
		return err
	}
	if c.isCopy() {
		return c.copyPart(number)
	}
	return c.passPart(number)
}

func (c *linkedHandler) deleteObject() error {
	asked, err := c.askedDeleteCondition()
	if err != nil {
		return err
	}
	c.passed.Header = linked.DeleteHeader(asked) // a server may ignore a condition that it cannot read
	return c.relayChange(c.passDocument())
}

func (c *linkedHandler) putObjectTags() error {
	_, text, err := c.readTags()
	if err != nil {
		return err
	}
	c.passed.Header = http.Header{"Content-Md5": {contentMD5(text)}} // S3 wants a checksum, and the client's may have come as a trailer
	return c.relayChange(c.link.Change(c.ctx, c.passed, linked.DocumentBody(text), c.client()))
}

func (c *linkedHandler) deleteObjectTags() error { return c.relayChange(c.passDocument()) }

func (c *linkedHandler) passPart(number int) error {
	client, stored := c.uploadNotes(c.query.Get("uploadId")).Follow(c.ctx, uploadnotes.Part{Number: number}, c.client())
	answer, err := c.passBody(client)
	if err == nil {
		err = stored(answer.Header)
	}
	return c.relayChange(answer, err)
}

func (c *linkedHandler) passBody(client linked.Client) (*http.Response, error) {
	promise, from, err := c.uploadSource()
	if err != nil {
		return nil, err
	}
	return c.sendBytes(c.passed, promise, from, client)
}

// sendBytes has the bucket store bytes, if they keep the promise and the client still waits.
func (c *linkedHandler) sendBytes(request linked.Request, promise payload.Promise, from io.Reader, client linked.Client) (*http.Response, error) {
	c.served.BytesStored = promise.Size
	unchecked := promise.Algorithm == "" && promise.SHA256() == "" && request.Header.Get("Content-Md5") == ""
	// Without one, the bucket could not tell a body that was damaged. One with a default retention refuses even an empty body.
	if unchecked {
		var err error
		if promise.Algorithm, err = c.algorithmToAdd(request); err != nil {
			return nil, err
		}
	}
	received := promise.Open(from)
	received.Share(c.hashing, c.hashLanes, fair.UserOf(c.ctx))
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

// algorithmToAdd is that of the checksum for a body that has none. A part can have no other than its upload's.
func (c *linkedHandler) algorithmToAdd(request linked.Request) (algorithm payload.Algorithm, err error) {
	if request.Query.Has("uploadId") {
		algorithm, err = c.algorithmOfUpload()
	}
	return cmp.Or(algorithm, payload.CRC32), err
}

// client is the caller, as one who may give a change up. An agent closes its connection before it answers a write with an error.
func (c *linkedHandler) client() linked.Client {
	socket := c.conn.Socket()
	return linked.Client{
		Waiting:   func() error { return unlessWanted(c.checkWaiting()) },
		Record:    func(names []string) error { return c.change.RecordLinked(c.ctx, names) },
		Admit:     func() error { return c.change.AdmitLinked(c.ctx) },
		Check:     func() error { return unlessWanted(cmp.Or(c.checkRights(), c.checkStillLinked())) },
		Abandoned: func() bool { return network.HungUp(socket) },
		Ended:     func(mayBeMade bool) { c.unmade = !mayBeMade },
		Since:     time.Now(),
	}
}

// checkStillLinked fails if the link has dropped the caller, or has been removed or pointed elsewhere, since the request came.
func (c *linkedHandler) checkStillLinked() error {
	if now := c.config.Linked.Find(c.bucketName); now == nil || !now.Admits(c.caller.User.Name, true) {
		return apierr.AccessDenied()
	}
	return c.link.CheckPlace()
}

// unlessWanted turns a doubt that the client still wants a change into a 503, as the store does, so that the client may
// repeat it.
func unlessWanted(doubt error) error {
	if doubt == nil {
		return nil
	}
	return fmt.Errorf("%w: the client may have given up: %w", object.ErrUnavailable, doubt)
}

// passDocument makes a change whose body the handler has no need to look at, and returns the bucket's answer.
func (c *linkedHandler) passDocument() (*http.Response, error) {
	text, err := c.readDocument(maxDocument)
	if err != nil {
		return nil, err
	}
	return c.link.Change(c.ctx, c.passed, linked.DocumentBody(text), c.client())
}

// relayChange answers with the outcome of a change.
func (c *linkedHandler) relayChange(answer *http.Response, err error) error {
	if err != nil {
		return err
	}
	return c.relay(answer)
}

func contentMD5(text []byte) string {
	sum := md5.Sum(text)
	return base64.StdEncoding.EncodeToString(sum[:])
}

func (c *linkedHandler) deleteObjects(route) error { return c.deleteBatch(c) }

// holdKeys holds nothing, because the bucket may be slow. A batch takes places instead.
func (*linkedHandler) holdKeys([]byte, time.Time) (release func(), _ error) { return func() {}, nil }

func (*linkedHandler) refuseDeletion(o objectToDelete) error {
	if o.VersionID != "" {
		return errLinkedVersions()
	}
	return nil
}

func (c *linkedHandler) deleteMany(_ context.Context, deletions []object.Deletion) ([]error, error) {
	allowed := slices.DeleteFunc(slices.Clone(deletions), func(d object.Deletion) bool { return d.Refusal != nil })
	outcomes, err := c.deleteAllowed(allowed)
	if outcomes == nil {
		return nil, err
	}
	for i, d := range deletions {
		if d.Refusal != nil {
			outcomes = slices.Insert(outcomes, i, d.Refusal)
		}
	}
	return outcomes, err
}

func (c *linkedHandler) deleteAllowed(deletions []object.Deletion) ([]error, error) {
	if err := c.takePlaces(min(len(deletions), linked.ParallelKeys)); err != nil {
		return nil, err
	}
	defer c.releasePlaces() // its answer may be long, and may never be read
	c.releaseDocuments()
	client := c.client()
	hungUp := client.Abandoned
	client.Abandoned = func() bool { return hungUp() || c.checkRights() != nil || c.checkStillLinked() != nil } // all of them take seconds
	return c.link.DeleteMany(c.ctx, deletions, client, time.Now().Add(c.stallLimit/2))
}
