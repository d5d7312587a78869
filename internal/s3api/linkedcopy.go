package s3api

// This file copies into linked buckets. See linked.go.

import (
	"cmp"
	"context"
	"encoding/xml"
	"io"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/s3api/syntax"
	"mayfly/internal/store"
)

func (c *call) copyObjectToLinked(order object.Copy, algorithm payload.Algorithm) error {
	source, wanted, err := c.readSourceRange()
	if err != nil {
		return err
	}
	defer source.Close()
	client := c.linkedClient()
	if c.isOwnKey(source) { // it writes back what it read, which must not undo a write made meanwhile
		if err := c.writeCondition().Check(&source.Version); err != nil {
			return err
		}
		c.passed.Header.Set("If-Match", quoted(source.Version.ETag))
		client = c.whileUnchanged(client, source.Version)
	}
	if !order.ReplaceMetadata {
		setAttributes(c.passed.Header, source.Version.Attributes)
	}
	if !order.ReplaceTags {
		setTags(c.passed.Header, source.Version.Tags)
	}
	return c.copyToLinked(source, wanted, cmp.Or(algorithm, algorithmOf(source.Version)), client)
}

func (c *call) copyPartToLinked() error {
	source, wanted, err := c.readSourceRange()
	if err != nil {
		return err
	}
	defer source.Close()
	algorithm, err := c.algorithmOfLinkedUpload()
	if err == nil && c.isOwnKey(source) {
		err = c.noteSource(source.Version.ETag)
	}
	if err == nil {
		err = c.noteCopiedRange(c.copiedRange(source, wanted))
	}
	if err != nil {
		return err
	}
	return c.copyToLinked(source, wanted, algorithm, c.linkedClient())
}

// copyToLinked reads the source as a GET would, and writes it as a PUT or a part would. The bucket is
// never asked to copy, since it would judge the source by the link's rights and not by the caller's.
func (c *call) copyToLinked(source *store.Reading, wanted span, algorithm payload.Algorithm, client linked.Client) error {
	c.passed.Header.Del("Content-Md5") // it is that of the copy's own, empty body
	stream, err := c.openSource(source, wanted)
	if err != nil {
		return err
	}
	closeStream := sync.OnceFunc(func() { stream.Close() })
	defer closeStream()
	client.Since = time.Now() // the wait for the source is not one for the bucket
	stop := c.keepAlive()
	answer, err := c.sendToLinked(c.passed, payload.Promise{Size: wanted.length, Algorithm: algorithm}, stream, client)
	closeStream()
	root := "CopyPartResult"
	modified := time.Now() // no condition goes by a part's date
	if err == nil && c.served.Operation == "CopyObject" {
		root = "CopyObjectResult"
		modified = c.link.DateOfWritten(c.ctx, c.key, answer.Header.Get("ETag"), c.start)
	}
	stop()
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	c.returnHeaders(answer.Header, c.linkedHeaders.reported)
	sum := object.Checksum{Algorithm: string(algorithm), Value: answer.Header.Get(algorithm.Header())}
	return c.replyXML(root, copyResult{LastModified: syntax.XMLTime(modified), ETag: answer.Header.Get("ETag"), Checksum: checksumElement(sum)})
}

func (c *call) isOwnKey(source *store.Reading) bool {
	return source.Bucket.Name == c.bucketName && source.Version.Key == c.key
}

// whileUnchanged has a copy onto itself look at its key once more, under the lock. If-Match does not cover
// tags or metadata.
func (c *call) whileUnchanged(client linked.Client, seen object.Version) linked.Client {
	check := client.Check
	client.Check = func() error {
		now, err := c.resolveLinked(c.link, c.key)
		if err != nil {
			return err
		}
		defer now.Close()
		if now.Version.Content != seen.Content || !reflect.DeepEqual(now.Version.Attributes, seen.Attributes) {
			return object.ErrChanged
		}
		return check()
	}
	return client
}

func (c *call) linkedUpload() string { return c.bucketName + "/" + c.query.Get("uploadId") }

// requireSource keeps an upload that copied its own key from undoing a write or a delete that was made since.
func (c *call) requireSource(complete linked.Request) (linked.Client, error) {
	client := c.linkedClient()
	etag, err := c.store.LinkedSource(c.ctx, c.linkedUpload())
	if err != nil || etag == "" {
		return client, err
	}
	complete.Header.Set("If-Match", quoted(etag))
	return client, c.writeCondition().Check(&object.Version{Digest: object.Digest{ETag: etag}})
}

// atStart names the note of what an upload's key held when the upload began.
func atStart(upload string) string { return upload + "/start" }

// beginLinkedUpload opens an upload in a linked bucket. It notes the key's present ETag, in case the upload turns out
// to copy its own key.
func (c *call) beginLinkedUpload() error {
	var etag string
	var looking errgroup.Group // the upload begins at any moment of this call, so the HEAD need not come first
	looking.Go(func() (err error) {
		etag, err = c.link.ETag(c.ctx, c.passed)
		return err
	})
	answer, err := c.passDocument()
	if err := cmp.Or(err, looking.Wait()); err != nil {
		return err
	}
	document, _ := io.ReadAll(answer.Body) // it is in memory
	var upload struct {
		ID string `xml:"UploadId"`
	}
	if etag != "" && xml.Unmarshal(document, &upload) == nil {
		if err := c.store.SetLinkedSource(c.ctx, atStart(c.bucketName+"/"+upload.ID), unquoted(etag)); err != nil {
			return err
		}
	}
	c.returnHeaders(answer.Header, c.linkedHeaders.returned)
	return c.send(answer.StatusCode, document)
}

// noteSource records the ETag of a part's source, when that is the upload's own key. It refuses a version that is newer
// than the upload, unless the client names it: the client chose its ranges for the older one, so the copy would be cut
// to that size.
func (c *call) noteSource(etag string) error {
	first, err := c.store.LinkedSource(c.ctx, atStart(c.linkedUpload()))
	if err != nil {
		return err
	}
	if first != "" && first != etag && !c.namesSource() {
		return object.ErrPreconditionFailed
	}
	return c.store.SetLinkedSource(c.ctx, c.linkedUpload(), etag)
}

// forgetSource removes the notes of an upload that has ended. If that fails, a small record stays.
func (c *call) forgetSource() {
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	for _, note := range []string{c.linkedUpload(), atStart(c.linkedUpload()), rangesOf(c.linkedUpload())} {
		if etag, _ := c.store.LinkedSource(ctx, note); etag != "" {
			_ = c.store.SetLinkedSource(ctx, note, "")
		}
	}
}

// algorithmOf is that of a version's checksum, if it has one that we can compute.
func algorithmOf(v object.Version) payload.Algorithm {
	algorithm, _ := payload.ParseAlgorithm(v.Checksum.Algorithm)
	return algorithm
}

// algorithmOfLinkedUpload is that of the checksum which the bucket wants with each part, if any.
func (c *call) algorithmOfLinkedUpload() (payload.Algorithm, error) {
	name, err := c.link.UploadAlgorithm(c.ctx, c.key, c.query.Get("uploadId"))
	algorithm, _ := payload.ParseAlgorithm(name) // an unknown one is left to the bucket
	return algorithm, err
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
	if to := a.Headers[redirectHeader]; to != "" && h.Get(redirectHeader) == "" { // as on S3, a copy may name its own
		h.Set(redirectHeader, to)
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
