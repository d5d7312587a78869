package s3api

// This file passes changes on to linked buckets. See linked.go.

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/cluster/network"
	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/store"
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
	if unchecked { // the bucket could not tell a body that was cut short or damaged
		algorithm, err := c.algorithmOfLinkedUpload()
		if err != nil {
			return nil, err
		}
		promise.Algorithm = cmp.Or(algorithm, payload.CRC32)
	}
	received := promise.Open(from)
	received.Share(c.hashing, &c.md5s)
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
		Wanted:    func(names []string) error { return c.store.AdmitLinked(c.ctx, names) },
		Abandoned: func() bool { return network.HungUp(socket) },
	}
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
	text, err := c.readDocument(maxDocument)
	if err != nil {
		return err
	}
	if r.name == "PutObjectTagging" { // S3 wants a checksum, and the client's may have come as a trailer
		request.Header = http.Header{"Content-Md5": {contentMD5(text)}}
	}
	hash := sha256.Sum256(text)
	body := linked.Body{
		Reader: bytes.NewReader(text), Size: int64(len(text)), SHA256: hex.EncodeToString(hash[:]),
		Vouch: func() (string, error) { return "", nil }, Digest: func() string { return string(hash[:]) },
	}
	if r.name == "CompleteMultipartUpload" {
		return c.completeLinked(request, body)
	}
	answer, err := c.link.Change(c.ctx, request, body, c.linkedClient())
	if err != nil {
		return err
	}
	return c.relay(answer)
}

// completeLinked keeps its client waiting while the bucket joins the parts.
func (c *call) completeLinked(request linked.Request, body linked.Body) error {
	stop := c.keepAlive()
	answer, err := c.link.Change(c.ctx, request, body, c.linkedClient())
	stop()
	if err != nil {
		return err
	}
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
		return c.store.DeleteMany(c.ctx, c.bucket.BucketRef, deletions)
	}
	if err := c.takePlaces(min(len(deletions), linked.ParallelKeys)); err != nil {
		return nil, err
	}
	defer c.releasePlaces() // its answer may be long, and may never be read
	c.releaseDocuments()
	client := c.linkedClient()
	hungUp := client.Abandoned
	client.Abandoned = func() bool { return hungUp() || c.checkRights() != nil } // all of them take seconds
	return c.link.DeleteMany(c.ctx, deletions, client, time.Now().Add(c.config.StallLimit/2))
}

// copyToLinked reads the source as a GET would, and writes it as a PUT or a part would. The bucket is
// never asked to copy, since it would judge the source by the link's rights and not by the caller's.
func (c *call) copyToLinked(r route) error {
	request, err := c.beginPassing(r)
	if err != nil {
		return err
	}
	reading, wanted, err := c.readSourceRange()
	if err != nil {
		return err
	}
	defer reading.Close()
	promise := payload.Promise{Size: wanted.length}
	root := "CopyObjectResult"
	if r.name == "UploadPart" {
		root = "CopyPartResult"
		promise.Algorithm, err = c.algorithmOfLinkedUpload()
	} else {
		promise.Algorithm, err = c.describeCopy(request.Header, reading)
	}
	if err != nil {
		return err
	}
	request.Header.Del("Content-Md5") // it is that of the copy's own, empty body
	stream, err := reading.Open(c.ctx, wanted.offset, wanted.length, store.Intent{Stored: true})
	if err != nil {
		return err
	}
	defer stream.Close()
	stop := c.keepAlive()
	answer, err := c.sendToLinked(request, promise, stream, c.linkedClient())
	stop()
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	c.returnHeaders(answer.Header, c.linkedWords.reported)
	sum := object.Checksum{Algorithm: string(promise.Algorithm), Value: answer.Header.Get(promise.Algorithm.Header())}
	return c.replyXML(root, copyResult{LastModified: timestamp(time.Now()), ETag: answer.Header.Get("ETag"), Checksum: checksumElement(sum)})
}

// algorithmOfLinkedUpload is that of the checksum which the bucket wants with each part, if any.
func (c *call) algorithmOfLinkedUpload() (payload.Algorithm, error) {
	if !c.query.Has("uploadId") {
		return "", nil
	}
	name, err := c.link.UploadAlgorithm(c.ctx, c.key, c.query.Get("uploadId"))
	algorithm, _ := payload.ParseAlgorithm(name) // versitygw spells none as "null"
	return algorithm, err
}

// describeCopy gives a request the source's attributes, unless the client replaces them. It
// returns the algorithm of the checksum that the client wants.
func (c *call) describeCopy(h http.Header, source *store.Reading) (payload.Algorithm, error) {
	replacesMetadata, err := c.replaces("X-Amz-Metadata-Directive", s3err.InvalidArgMetadataDirective)
	if err != nil {
		return "", err
	}
	replacesTags, err := c.replaces("X-Amz-Tagging-Directive", s3err.InvalidArgTaggingDirective)
	if err != nil {
		return "", err
	}
	ontoItself := source.Bucket.Name == c.bucketName && source.Version.Key == c.key
	changesStorage := h.Get("X-Amz-Storage-Class")+h.Get("X-Amz-Server-Side-Encryption")+h.Get("X-Amz-Checksum-Algorithm") != ""
	if ontoItself && !replacesMetadata && !changesStorage {
		return "", s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	if ontoItself { // it writes back what it read, which must not undo a write made meanwhile
		if err := c.writeCondition().Check(&source.Version); err != nil {
			return "", err
		}
		h.Set("If-Match", quoted(source.Version.ETag))
	}
	if !replacesMetadata {
		setAttributes(h, source.Version.Attributes)
	}
	if !replacesTags {
		setTags(h, source.Version.Tags)
	}
	return payload.ParseAlgorithm(c.header("X-Amz-Checksum-Algorithm"))
}

func setAttributes(h http.Header, a object.Attributes) {
	maps.DeleteFunc(h, func(name string, _ []string) bool { return strings.HasPrefix(strings.ToLower(name), metadataPrefix) })
	for name, value := range a.Metadata {
		h.Set(metadataPrefix+name, value)
	}
	for _, name := range contentHeaders() {
		h.Del(name)
		if value := a.Headers[name]; value != "" {
			h.Set(name, value)
		}
	}
}

func setTags(h http.Header, tags map[string]string) {
	encoded := url.Values{}
	for name, value := range tags {
		encoded.Set(name, value)
	}
	h.Del("X-Amz-Tagging")
	if len(encoded) > 0 {
		h.Set("X-Amz-Tagging", strings.ReplaceAll(encoded.Encode(), "+", "%20"))
	}
}
