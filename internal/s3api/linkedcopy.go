package s3api

// This file copies into linked buckets. See linked.go.

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"sync"
	"time"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/s3api/syntax"
	"mayfly/internal/s3api/uploadnotes"
	"mayfly/internal/store"
)

// smallCopy takes about half a second to read and write.
const smallCopy = 16 << 20

// copyObject first copies without holding anybody up. A copy onto itself that then loses to another write reads
// its source again under the key's lock, or it could lose to each of a queue of writes in turn. Those wait
// for it, so a large one does that only after a second loss.
func (c *linkedHandler) copyObject() error {
	from, err := c.findCopied()
	if err != nil {
		return err
	}
	order, err := c.copyOrder(from) // without attributes, which the bucket judges itself
	if err != nil {
		return err
	}
	algorithm, _, err := c.copyAlgorithm(order)
	if err != nil {
		return err
	}
	asked := c.passed.Header
	var size int64
	try := func(client linked.Client) error {
		source, wanted, err := c.readSourceRange()
		if err != nil {
			return err
		}
		defer source.Close()
		size = wanted.length
		c.passed.Header = asked.Clone()
		return c.copyVersion(source, wanted, order, algorithm, client)
	}
	err = try(c.client())
	ontoItself := order.From.Name == c.bucketName && order.FromKey == c.key
	lost := func() bool { return errors.Is(err, object.ErrChanged) && ontoItself && size <= linked.MaxInTurn }
	if lost() && size > smallCopy {
		err = try(c.client())
	}
	if !lost() {
		return err
	}
	stop := sync.OnceFunc(c.keepAlive(time.Now()))
	defer stop()
	return c.link.InTurn(c.ctx, c.passed, c.client(), func(client linked.Client) error {
		stop()
		return try(client)
	})
}

func (c *linkedHandler) copyVersion(source *store.Reading, wanted span, order object.Copy, algorithm payload.Algorithm, client linked.Client) error {
	if c.isOwnKey(source) { // it writes back what it read, which must not undo a write made meanwhile
		if err := c.writeCondition().Check(&source.Version); err != nil {
			return err
		}
		c.passed.Header.Set("If-Match", quoted(source.Version.ETag))
		client = c.whileUnchanged(client, source.Version)
	}
	if c.keeps() {
		if err := c.keepProperties(source.Version); err != nil {
			return err
		}
		client = c.whileGranted(client, c.key, linked.HashOfGrants(c.inheritedGrants), object.ErrChanged)
	}
	// Most copies publish a new file. If this one does not, its first try has cost little more than the HEAD that it spares.
	c.passed.LikelyAbsent = wanted.length <= linked.CheaplyResent && !c.isOwnKey(source)
	if !order.ReplaceMetadata {
		setAttributes(c.passed.Header, source.Version.Attributes)
	}
	if !order.ReplaceTags {
		setTags(c.passed.Header, source.Version.Tags)
	}
	algorithm = cmp.Or(algorithm, algorithmOf(source.Version))
	err := c.copyBytes(source, wanted, algorithm, client, func(answer http.Header) (time.Time, error) {
		return c.link.DateOfWritten(c.ctx, c.key, answer), nil
	})
	if c.isOwnKey(source) && linked.LostRace(err) { // the condition is ours, and the client's are judged again with the new source
		return object.ErrChanged
	}
	return err
}

// keepProperties has a copy onto itself keep the encryption, the storage class and the grants of the version that it has seen.
func (c *linkedHandler) keepProperties(seen object.Version) error {
	grants, err := c.link.Grants(c.ctx, c.key)
	if err != nil {
		return err
	}
	found, err := c.link.LookAfresh(c.ctx, c.key)
	if err != nil {
		return err
	}
	if found.Version.ID() != seen.ID() {
		return object.ErrChanged
	}
	maps.Copy(c.passed.Header, found.Placement())
	maps.Copy(c.passed.Header, grants)
	c.inheritedGrants = grants
	return nil
}

func (c *linkedHandler) copyPart(number int) error {
	if c.header(partCountHeader) != "" {
		return errPartsNotShared
	}
	source, wanted, err := c.readSourceRange()
	if err != nil {
		return err
	}
	defer source.Close()
	algorithm, err := c.algorithmOfUpload()
	if err != nil {
		return err
	}
	notes := c.uploadNotes(c.query.Get("uploadId"))
	part := uploadnotes.Part{Number: number}
	part.Range, err = c.copiedRange(source, wanted)
	if err != nil {
		return err
	}
	if c.isOwnKey(source) {
		part.OwnKey = source.Version.ETag
	}
	// The note is committed while the bytes are on their way, and the bucket gets the last of them only after it.
	noted := sync.OnceValue(func() error { return notes.BeforePart(c.ctx, part, c.keyState) })
	if part.OwnKey != "" && noted() != nil { // it may look at the key, and refuse the part
		return noted()
	}
	go noted()
	defer noted()
	client, stored := notes.Follow(c.ctx, part, c.client())
	follow := client.BeforePart
	client.BeforePart = func(try linked.PartTry) error {
		if err := noted(); err != nil {
			return err
		}
		return follow(try)
	}
	err = c.copyBytes(source, wanted, algorithm, client, func(answer http.Header) (time.Time, error) {
		return time.Now(), stored(answer) // no condition goes by a part's date
	})
	if linked.IsNoSuchUpload(err) {
		notes.ForgetUnknown(c.ctx)
	}
	return err
}

// copyBytes reads the source as a GET would, and writes it as a PUT or a part would. The bucket is
// never asked to copy, since it would judge the source by the link's rights and not by the caller's.
// stored is called once the bucket has the bytes, and returns their date if that is known.
func (c *linkedHandler) copyBytes(source *store.Reading, wanted span, algorithm payload.Algorithm, client linked.Client,
	stored func(answer http.Header) (time.Time, error)) error {

	c.passed.Header.Del("Content-Md5") // it is that of the copy's own, empty body
	if c.isWorthChecking(source, wanted) {
		checked, err := c.openChecked(source, wanted)
		if err != nil {
			return err
		}
		if err := c.copyStream(checked, wanted, algorithm, client, stored); !checked.differs {
			return err
		}
		c.config.Logger.Error("a copy is sent again from the bucket alone", "request", c.served.RequestID, "error", errMemoryDiffers)
	}
	var stream io.ReadCloser = &lateSource{open: func() (store.Stream, error) { return c.openSource(source, wanted) }}
	if !c.copiesFrom.isInStore() || wanted.length == 0 { // a linked source may turn out replaced, and the copy then begins again
		var err error
		if stream, err = c.openSource(source, wanted); err != nil {
			return err
		}
	}
	return c.copyStream(stream, wanted, algorithm, client, stored)
}

func (c *linkedHandler) copyStream(stream io.ReadCloser, wanted span, algorithm payload.Algorithm, client linked.Client,
	stored func(answer http.Header) (time.Time, error)) error {

	closeStream := sync.OnceFunc(func() { stream.Close() })
	defer closeStream()
	client.Since = time.Now() // the wait for the source is not one for the bucket
	stop := c.keepAlive(time.Now())
	answer, err := c.sendBytes(c.passed, payload.Promise{Size: wanted.length, Algorithm: algorithm}, stream, client)
	closeStream()
	var modified time.Time
	if err == nil {
		defer answer.Body.Close()
		modified, err = stored(answer.Header)
	}
	stop()
	if err != nil {
		return err
	}
	root := "CopyPartResult"
	if c.served.Operation == "CopyObject" {
		root = "CopyObjectResult"
	}
	c.returnHeaders(answer.Header, c.linkedHeaders.reported)
	sum := object.Checksum{Algorithm: string(algorithm), Value: answer.Header.Get(algorithm.Header())}
	result := copyResult{ETag: answer.Header.Get("ETag"), Checksum: checksumElement(sum)}
	if !modified.IsZero() { // the copy has been made, and no date is better than a wrong one
		result.LastModified = syntax.XMLTime(modified)
	}
	return c.replyXML(root, result)
}

// whileUnchanged has a copy onto itself look at its key once more, under the lock. If-Match does not cover
// tags or metadata.
func (c *linkedHandler) whileUnchanged(client linked.Client, seen object.Version) linked.Client {
	check := client.Check
	client.Check = func() error {
		now, err := c.source.resolve(c.key)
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

// algorithmOfUpload is that of the checksum which the bucket wants with each part, if any.
func (c *linkedHandler) algorithmOfUpload() (payload.Algorithm, error) {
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
