package s3api

// This file reads the source of a copy, into a bucket of either kind.

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/store"
)

const copySourceHeader = "X-Amz-Copy-Source"

// copied is the object that a copy reads.
type copied struct {
	bucket    object.Bucket
	key       string
	condition object.Condition
}

func parseCopySource(header string) (bucket, key string, err error) {
	path, version, hasVersion := strings.Cut(header, "?versionId=")
	path, err = url.QueryUnescape(path) // as on S3, a plus is a space
	if err != nil || !utf8.ValidString(path) {
		return "", "", s3err.GetInvalidArgumentErr(s3err.InvalidArgCopySourceEncoding, header)
	}
	bucket, key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if bucket == "" || key == "" {
		return "", "", apierr.InvalidArgument("x-amz-copy-source", header, "Copy Source must mention the source bucket and key: sourcebucket/sourcekey")
	}
	if hasVersion {
		err = checkVersionID(version)
	}
	return bucket, key, errors.Join(err, checkKey(key))
}

// chooseCopySource comes before anything that may refuse the copy, so that the access log shows what was tried.
func (c *call) chooseCopySource() {
	bucket, key, err := parseCopySource(c.header(copySourceHeader))
	if err == nil {
		c.served.CopySource = bucket[:min(len(bucket), maxKeyBytes)] + "/" + key
	}
	c.copiesFrom = c.copySourceFor(bucket)
}

// findCopied settles access to the bucket of the copy's source.
func (c *call) findCopied() (copied, error) {
	name, key, err := parseCopySource(c.header(copySourceHeader))
	if err != nil {
		return copied{}, err
	}
	if c.r.ContentLength > 0 && c.header("X-Amz-Decoded-Content-Length") != "0" {
		return copied{}, apierr.InvalidRequest("A copy has no body.")
	}
	if c.caller.IsStranger() || !c.caller.MayReach(name) {
		return copied{}, apierr.AccessDenied()
	}
	from := copied{key: key, condition: readCondition(c.r.Header, copySourceHeader+"-")}
	if c.tookEffectEarlier() { // the source will not be read, and its bucket may be gone
		return from, nil
	}
	from.bucket, err = c.copiesFrom.find()
	return from, err
}

// readSource resolves the source to a version that the caller may read.
func (c *call) readSource(from copied) (*store.Reading, error) {
	reading, err := c.copiesFrom.resolve(from.key)
	if err != nil {
		return nil, err
	}
	c.change.NoteSource(from.bucket.BucketRef, from.key)
	if len(reading.Version.Tags) > 0 && !c.mayCopyTags(from) {
		reading.Close()
		return nil, apierr.AccessDenied()
	}
	if err := from.condition.Judge(&reading.Version, c.clock.Now()); err != nil {
		reading.Close()
		return nil, err
	}
	if err := c.copiesFrom.checkKMS(reading.Version, span{}); err != nil {
		reading.Close()
		return nil, err
	}
	return reading, nil
}

// mayCopyTags reports whether a copy is in scope even if its source turns out to have tags.
func (c *call) mayCopyTags(from copied) bool {
	if c.served.Operation != "CopyObject" || c.header("X-Amz-Tagging-Directive") == "REPLACE" {
		return true
	}
	return c.caller.MayUse(from.bucket.Name, from.key, false, "GetObjectTagging") &&
		c.caller.MayUse(c.bucketName, c.key, false, "PutObjectTagging")
}

func (c *call) copyOrder(from copied) (order object.Copy, err error) {
	order = object.Copy{From: from.bucket.BucketRef, FromKey: from.key, FromIf: from.condition}
	order.ReplaceMetadata, err = c.replaces("X-Amz-Metadata-Directive", s3err.InvalidArgMetadataDirective)
	if err != nil {
		return order, err
	}
	order.ReplaceTags, err = c.replaces("X-Amz-Tagging-Directive", s3err.InvalidArgTaggingDirective)
	if err != nil || !c.keeps() {
		return order, err
	}
	return order, c.checkKeep()
}

// keeps reports whether a write is to keep the object's encryption, grants and storage class.
func (c *call) keeps() bool {
	asked := c.header(protocol.KeepHeader)
	return asked != "" && !switchesOff("x-amz-mayfly-keep", asked)
}

func (c *call) checkKeep() error {
	if bucket, key, _ := parseCopySource(c.header(copySourceHeader)); bucket != c.bucketName || key != c.key {
		return apierr.InvalidRequest("Only a copy onto itself can keep an object's encryption, grants and storage class.")
	}
	return c.checkNamesNothingKept()
}

func (c *call) checkNamesNothingKept() error {
	kept := namesIn("x-amz-server-side-encryption* x-amz-acl x-amz-grant-* x-amz-storage-class")
	for name := range c.r.Header {
		if kept.has(strings.ToLower(name)) {
			return apierr.InvalidRequest("A write that keeps an object's encryption, grants and storage class cannot have " + name + ".")
		}
	}
	return nil
}

// copyAlgorithm returns that of the checksum which a CopyObject asks for, and whether the bytes may have to be written
// anew. It refuses a copy onto itself that would change nothing.
func (c *call) copyAlgorithm(order object.Copy) (_ payload.Algorithm, mayRewrite bool, _ error) {
	algorithm, err := payload.ParseAlgorithm(c.header("X-Amz-Checksum-Algorithm"))
	if err != nil {
		return "", false, err
	}
	mayRewrite = algorithm != "" || c.header(object.EncryptionHeader) != ""
	if order.From.Name == c.bucketName && order.FromKey == c.key && !order.ReplaceMetadata && !mayRewrite &&
		c.header(classHeader) == "" && c.header(redirectHeader) == "" {
		return "", false, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	return algorithm, mayRewrite, nil
}

func (c *call) replaces(header string, invalid s3err.InvalidArgErrorCode) (bool, error) {
	directive := c.header(header)
	if directive != "" && directive != "COPY" && directive != "REPLACE" {
		return false, s3err.GetInvalidArgumentErr(invalid, directive)
	}
	return directive == "REPLACE", nil
}

// openSource opens bytes of the copy's source that will be stored again.
func (c *call) openSource(reading *store.Reading, wanted span) (store.Stream, error) {
	if err := c.copiesFrom.checkKMS(reading.Version, wanted); err != nil {
		return nil, err
	}
	return c.openForWrite(c.ctx, reading, wanted, store.Intent{Stored: true})
}

// openForWrite gives up sooner than a read. That outwaits a silent bucket, but a write must be refused within 10 s.
func (c *call) openForWrite(ctx context.Context, reading *store.Reading, wanted span, intent store.Intent) (store.Stream, error) {
	ctx, giveUp := context.WithCancel(ctx) // the stream goes on using it, until the request ends
	defer time.AfterFunc(c.stallLimit/4, giveUp).Stop()
	return reading.Open(ctx, wanted.offset, wanted.length, intent)
}

// readSourceRange resolves the source, and finds the bytes of it that are to be copied.
func (c *call) readSourceRange() (*store.Reading, span, error) {
	from, err := c.findCopied()
	if err != nil {
		return nil, span{}, err
	}
	reading, err := c.readSource(from)
	if err != nil {
		return nil, span{}, err
	}
	wanted, err := parseCopyRange(c.header("X-Amz-Copy-Source-Range"), reading.Version.Size)
	if err == nil && wanted.length > maxUpload {
		err = s3err.GetCopySourceObjectTooLargeErr(maxUpload)
	}
	if err != nil {
		reading.Close()
		return nil, span{}, err
	}
	return reading, wanted, nil
}

// namesSource reports whether a copy says, by an ETag, which version of its source it means.
func (c *call) namesSource() bool {
	return readCondition(c.r.Header, copySourceHeader+"-").NamesETag()
}

// copiedRange is zero for a part that names its source or takes all of it, since its client then gets what it asked for.
func (c *call) copiedRange(source *store.Reading, wanted span) (_ object.CopiedRange, err error) {
	if c.header(copySourceHeader+"-Range") == "" || c.namesSource() {
		return object.CopiedRange{}, nil
	}
	only := source.Version.First && !c.isOwnKey(source)
	if only { // First speaks only of the time since the version's date, and a client may have read a size hours before
		only, err = c.store.NeverDeleted(c.ctx, source.Bucket.Name, source.Version.Key)
	}
	return object.NewCopiedRange(source.Bucket.Name, source.Version, wanted.offset, wanted.length, only), err
}

func (c *call) isOwnKey(source *store.Reading) bool {
	return source.Bucket.Name == c.bucketName && source.Version.Key == c.key
}

// algorithmOf is that of a version's checksum, if it has one that we can compute.
func algorithmOf(v object.Version) payload.Algorithm {
	algorithm, _ := payload.ParseAlgorithm(v.Checksum.Algorithm)
	return algorithm
}

// echoesEmptyETag reports whether a header, named in lower case, asks for a source without an ETag. Servers
// other than S3 list plain files so, and `aws s3 sync` sends back what it was told.
func (c *call) echoesEmptyETag(name string) bool {
	if name != "x-amz-copy-source-if-match" || !slices.Equal(c.r.Header.Values(name), []string{""}) {
		return false
	}
	return c.isCopy() && c.copiesFrom.mayLackETags()
}
