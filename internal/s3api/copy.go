package s3api

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"reflect"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/s3api/syntax"
	"mayfly/internal/store"
)

const copySourceHeader = "X-Amz-Copy-Source"

// source is what a copy reads.
type source struct {
	bucket    object.Bucket
	key       string
	condition object.Condition
}

type copyResult struct {
	LastModified string `xml:",omitempty"`
	ETag         string
	Checksum     *element
	ChecksumType string `xml:",omitempty"`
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

func (c *call) isCopy() bool {
	return c.served.Operation == "CopyObject" || c.served.Operation == "UploadPartCopy"
}

// recordCopySource comes before anything that may refuse the copy, so that the access log shows what was tried.
func (c *call) recordCopySource() {
	if bucket, key, err := parseCopySource(c.header(copySourceHeader)); err == nil {
		c.served.CopySource = bucket[:min(len(bucket), maxKeyBytes)] + "/" + key
	}
}

func (c *call) copySource() (source, error) {
	name, key, err := parseCopySource(c.header(copySourceHeader))
	if err != nil {
		return source{}, err
	}
	if c.r.ContentLength > 0 && c.header("X-Amz-Decoded-Content-Length") != "0" {
		return source{}, apierr.InvalidRequest("A copy has no body.")
	}
	if c.user.Name == "" || !c.mayReach(name) {
		return source{}, apierr.AccessDenied()
	}
	if c.links.Find(name) != nil && strings.Contains(c.header(copySourceHeader), "?versionId=") {
		return source{}, errLinkedVersions()
	}
	from := source{bucket: c.bucket, key: key, condition: readCondition(c.r.Header, copySourceHeader+"-")}
	if c.tookEffectEarlier() { // the source will not be read, and its bucket may be gone
		from.bucket = object.Bucket{}
		return from, nil
	}
	if name != c.bucketName {
		from.bucket, err = c.freshBucket(name)
		if errors.Is(err, object.ErrNoSuchBucket) {
			err = s3err.GetBucketErr(s3err.ErrNoSuchBucket, name)
		}
	}
	if link := c.links.Find(name); err == nil && link != nil {
		return from, c.checkLinkedOwner(link, expectedSourceOwner)
	}
	if err == nil && !c.expected(from.bucket, expectedSourceOwner) {
		err = apierr.AccessDenied()
	}
	return from, err
}

// readSource resolves the source to a version that the caller may read.
func (c *call) readSource(from source) (*store.Reading, error) {
	reading, err := c.resolve(from.bucket, from.key, acl.Read)
	if err != nil {
		return nil, err
	}
	c.change.NoteSource(from.bucket.BucketRef, from.key)
	if len(reading.Version.Tags) > 0 && !c.mayCopyTags(from) {
		reading.Close()
		return nil, apierr.AccessDenied()
	}
	if err := from.condition.Judge(&reading.Version, c.config.Clock.Now()); err != nil {
		reading.Close()
		return nil, err
	}
	if err := c.checkKMS(reading, span{}); err != nil {
		reading.Close()
		return nil, err
	}
	return reading, nil
}

// copyObject moves no bytes, unless it has to compute a new checksum, or to have them encrypted anew.
func (c *call) copyObject() error {
	from, err := c.copySource()
	if err != nil {
		return err
	}
	order, err := c.copyOrder(from)
	if err != nil {
		return err
	}
	algorithm, err := payload.ParseAlgorithm(c.header("X-Amz-Checksum-Algorithm"))
	if err != nil {
		return err
	}
	mayRewrite := algorithm != "" || c.header(object.EncryptionHeader) != ""
	if from.bucket.Name == c.bucketName && from.key == c.key && !order.ReplaceMetadata && !mayRewrite &&
		c.header("X-Amz-Storage-Class") == "" && c.header(redirectHeader) == "" {
		return s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	if c.link != nil {
		return c.copyObjectToLinked(order, algorithm)
	}
	v, made := c.change.MadeEarlier(c.key)
	switch {
	case made: // and its source may be gone by now
	case !mayRewrite && c.controls(from.bucket) && c.mayCopyTags(from):
		v, err = c.copyUnseen(order)
	default:
		v, err = c.copyAfterLooking(from, order, algorithm)
	}
	if err != nil {
		return err
	}
	c.setEncryption(order.Attributes)
	c.setExpirationOfWritten(v)
	return c.replyXML("CopyObjectResult", copyResult{syntax.XMLTime(v.Modified), quoted(v.ETag), checksumElement(v.Checksum), v.Checksum.Type})
}

// copyUnseen copies whichever version the source has at the commit. The KMS check may see an older one. That is safe,
// because a newer one has only just been stored, so its key works.
func (c *call) copyUnseen(order object.Copy) (object.Version, error) {
	if c.config.KMS.InUse() {
		source, err := c.store.Head(c.ctx, order.From, order.FromKey)
		if err == nil {
			err = c.checkSharedKMS(source)
		}
		if err != nil {
			return object.Version{}, err
		}
	}
	return c.change.Copy(c.ctx, c.bucket.BucketRef, c.key, c.writeCondition(), order)
}

func (c *call) copyOrder(from source) (order object.Copy, err error) {
	order = object.Copy{From: from.bucket.BucketRef, FromKey: from.key, FromIf: from.condition}
	order.ReplaceMetadata, err = c.replaces("X-Amz-Metadata-Directive", s3err.InvalidArgMetadataDirective)
	if err != nil {
		return order, err
	}
	order.ReplaceTags, err = c.replaces("X-Amz-Tagging-Directive", s3err.InvalidArgTaggingDirective)
	if err != nil {
		return order, err
	}
	if c.link == nil { // a linked bucket judges its attributes itself
		order.Attributes, err = c.attributes()
	}
	return order, err
}

func (c *call) replaces(header string, invalid s3err.InvalidArgErrorCode) (bool, error) {
	directive := c.header(header)
	if directive != "" && directive != "COPY" && directive != "REPLACE" {
		return false, s3err.GetInvalidArgumentErr(invalid, directive)
	}
	return directive == "REPLACE", nil
}

// copyAfterLooking copies a source whose ACL, tags or checksum has to be seen first, or that is to be encrypted.
// It copies the very version that it saw. If that is gone it fails with object.ErrChanged, and serveRoute begins again.
func (c *call) copyAfterLooking(from source, order object.Copy, algorithm payload.Algorithm) (object.Version, error) {
	reading, err := c.readSource(from)
	if err != nil {
		return object.Version{}, err
	}
	defer reading.Close()
	seen := reading.Version
	var v object.Version
	switch {
	case c.links.Find(from.bucket.Name) != nil: // the store's bucket does not hold its bytes
		return c.rewrite(reading, order, cmp.Or(algorithm, algorithmOf(seen)))
	case algorithm != "" && (string(algorithm) != seen.Checksum.Algorithm || seen.Checksum.Type != fullObject):
		v, err = c.rewrite(reading, order, algorithm)
	case order.Attributes.Encryption().Algorithm != "", // only a write shows how bytes are encrypted
		c.lostSources >= sharingTries && len(seen.Parts) == 0: // an upload in parts would get another ETag
		v, err = c.rewrite(reading, order, payload.Algorithm(seen.Checksum.Algorithm))
	default:
		v, err = c.share(seen, order)
	}
	if errors.Is(err, object.ErrPreconditionFailed) {
		if now, _ := c.store.Head(c.ctx, order.From, order.FromKey); now.Stamp != seen.Stamp {
			c.lostSources++
			err = object.ErrChanged
		}
	}
	return v, err
}

// share copies without moving bytes. A copy that has lost its source once, and has no conditions, takes whichever version
// the source has at the commit, if it would have judged that alike.
func (c *call) share(seen object.Version, order object.Copy) (object.Version, error) {
	if err := c.checkSharedKMS(seen); err != nil {
		return object.Version{}, err
	}
	when := c.writeCondition()
	anyLikeIt := c.lostSources == 1 && reflect.ValueOf(order.FromIf).IsZero() && reflect.ValueOf(when).IsZero()
	order.FromIf = object.Condition{Stamp: seen.Stamp}
	if anyLikeIt {
		order.FromIf = object.Like(&seen)
	}
	v, err := c.change.Copy(c.ctx, c.bucket.BucketRef, c.key, when, order)
	if anyLikeIt && errors.Is(err, object.ErrPreconditionFailed) {
		c.lostSources++
		err = object.ErrChanged
	}
	return v, err
}

// rewrite copies by reading and writing the bytes.
func (c *call) rewrite(reading *store.Reading, order object.Copy, algorithm payload.Algorithm) (object.Version, error) {
	old := reading.Version
	if old.Size > maxUpload {
		return object.Version{}, s3err.GetCopySourceObjectTooLargeErr(maxUpload)
	}
	attributes := order.AttributesFrom(old.Attributes).WithEncryption(order.Attributes.Encryption()) // the source's is that of its own bytes
	when := c.writeCondition()
	if order.From.Name == c.bucketName && order.FromKey == c.key {
		// A copy onto itself must not undo a write or a delete that lands while its bytes are moved.
		when.Stamp = old.Stamp
		if when.Match == nil {
			when.Match = []string{object.Any} // a stamp alone would accept an absent key
		}
	}
	stream, err := c.openSource(reading, span{length: old.Size})
	if err != nil {
		return object.Version{}, err
	}
	defer stream.Close()
	body, release := c.upload(payload.Promise{Size: old.Size, Algorithm: algorithm}, attributes, stream)
	defer release()
	defer c.keepAlive()()
	return c.change.Put(c.ctx, c.bucket.BucketRef, c.key, attributes, when, body)
}

// openSource opens bytes that will be stored again. A read outwaits a silent bucket, but a
// copy is a write, and must be refused within 10 s.
func (c *call) openSource(reading *store.Reading, wanted span) (store.Stream, error) {
	if err := c.checkKMS(reading, wanted); err != nil {
		return nil, err
	}
	ctx, giveUp := context.WithCancel(c.ctx) // the stream goes on using it, until the request ends
	defer time.AfterFunc(c.config.StallLimit/4, giveUp).Stop()
	return reading.Open(ctx, wanted.offset, wanted.length, store.Intent{Stored: true})
}

// readSourceRange resolves the source, and finds the bytes of it that are to be copied.
func (c *call) readSourceRange() (*store.Reading, span, error) {
	from, err := c.copySource()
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

func (c *call) copyPart(u object.Upload, number int) error {
	if v, made := c.change.MadeEarlier(c.key); made { // and its source may be gone by now
		return c.replyCopiedPart(u, object.Part{Digest: v.Digest, Modified: c.config.Clock.Now()})
	}
	reading, wanted, err := c.readSourceRange()
	if err != nil {
		return err
	}
	defer reading.Close()
	copied, err := c.copiedRange(reading, wanted)
	if err != nil {
		return err
	}
	stream, err := c.openSource(reading, wanted)
	if err != nil {
		return err
	}
	defer stream.Close()
	body, release := c.upload(payload.Promise{Size: wanted.length, Algorithm: payload.Algorithm(u.Checksum.Algorithm)}, u.Attributes, stream)
	defer release()
	if c.isOwnKey(reading) {
		body.SourceStamp = u.RequiredStamp(reading.Version.Stamp)
	}
	body.Copied = copied
	stop := c.keepAlive()
	part, err := c.change.PutPart(c.ctx, c.bucket.BucketRef, c.key, u.ID, number, body)
	stop()
	if err != nil {
		return err
	}
	return c.replyCopiedPart(u, part)
}

func (c *call) replyCopiedPart(u object.Upload, part object.Part) error {
	c.setEncryption(u.Attributes)
	return c.replyXML("CopyPartResult", copyResult{LastModified: syntax.XMLTime(part.Modified), ETag: quoted(part.ETag), Checksum: checksumElement(part.Checksum)})
}
