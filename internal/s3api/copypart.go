package s3api

// This file copies a range into a part of an upload in one of the store's own buckets. See object/loan.go.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/s3api/syntax"
	"mayfly/internal/store"
)

// hashedAtOnce is the size of the reads of a range that is only hashed.
const hashedAtOnce = 256 << 10

func (c *ownHandler) copyPart(u object.Upload, number int) error {
	if v, made := c.change.MadeEarlier(c.key); made { // and its source may be gone by now
		return c.replyCopiedPart(u, object.Part{Digest: v.Digest, Modified: c.clock.Now()})
	}
	if c.header(partCountHeader) != "" {
		return c.copyWholeParts(u, number)
	}
	reading, wanted, err := c.readSourceRange()
	if err != nil {
		return err
	}
	defer reading.Close()
	part := object.Part{Number: number, Offset: wanted.offset, Size: wanted.length}
	if part.Copied, err = c.copiedRange(reading, wanted); err != nil {
		return err
	}
	if c.isOwnKey(reading) {
		part.SourceStamp = u.RequiredStamp(reading.Version.Stamp)
	}
	made, err := part, error(object.ErrCannotBorrow)
	if c.mayBorrow(u, part, reading.Version) {
		made, err = c.borrowPart(u, part, reading)
	}
	if errors.Is(err, object.ErrCannotBorrow) {
		made, err = c.storeCopiedPart(u, part, reading)
	}
	if err != nil {
		return err
	}
	return c.replyCopiedPart(u, made)
}

// mayBorrow reports whether a part may be one of those that add up to its source. As in copyObject, only a write shows
// how bytes are encrypted.
func (c *ownHandler) mayBorrow(u object.Upload, part object.Part, source object.Version) bool {
	inItsPlace := (part.Number == 1) == (part.Offset == 0)
	plain := u.Encryption().Algorithm == "" && source.Encryption().Algorithm == ""
	return c.copiesFrom.isInStore() && len(source.Blobs) > 0 && inItsPlace && plain
}

func (c *ownHandler) borrowPart(u object.Upload, part object.Part, source *store.Reading) (_ object.Part, err error) {
	if err := c.copiesFrom.checkKMS(source.Version, spanOf(part)); err != nil {
		return part, err
	}
	algorithm := u.Checksum.Algorithm
	if etag, checksum, known := source.Version.SumsOf(part.Offset, part.Size, algorithm); known {
		part.Digest = digestOf(payload.Digest{ETag: etag, Checksum: checksum}, payload.Algorithm(algorithm))
	} else {
		part.Digest, err = c.hashRange(u, part, source.Again())
	}
	if err != nil {
		return part, err
	}
	parts := []object.Part{part}
	err = c.change.BorrowParts(c.ctx, c.bucket.BucketRef, c.key, u.ID, parts, source)
	return parts[0], err
}

// partCountHeader extends UploadPartCopy, so that an append need not send a request for each part that it keeps.
const partCountHeader = "X-Amz-Mayfly-Part-Count"

// copyWholeParts borrows some of the source's own parts, under their own numbers, and answers for the first. If that would
// take any work on their bytes, it refuses, and the client copies them one by one.
func (c *ownHandler) copyWholeParts(u object.Upload, first int) error {
	count, err := strconv.Atoi(c.header(partCountHeader))
	if err != nil || count < 1 || count > catalog.MaxBorrowed || !c.namesSource() || c.header(copySourceHeader+"-Range") != "" {
		return apierr.InvalidRequest(fmt.Sprintf("%s must be from 1 to %d, and needs the source's ETag and no range.", partCountHeader, catalog.MaxBorrowed))
	}
	from, err := c.findCopied()
	if err != nil {
		return err
	}
	source, err := c.readSource(from)
	if err != nil {
		return err
	}
	defer source.Close()
	parts := source.Version.PartsToBorrow(first, count, u.Checksum.Algorithm)
	if parts == nil || !c.mayBorrow(u, parts[0], source.Version) {
		return errPartsNotShared
	}
	last := parts[count-1]
	if err := c.copiesFrom.checkKMS(source.Version, span{offset: parts[0].Offset, length: last.Offset + last.Size - parts[0].Offset}); err != nil {
		return err
	}
	for i, p := range parts {
		parts[i].Digest = digestOf(payload.Digest{ETag: p.ETag, Checksum: p.Checksum.Value}, payload.Algorithm(u.Checksum.Algorithm))
		if c.isOwnKey(source) {
			parts[i].SourceStamp = u.RequiredStamp(source.Version.Stamp)
		}
	}
	err = c.change.BorrowParts(c.ctx, c.bucket.BucketRef, c.key, u.ID, parts, source)
	if errors.Is(err, object.ErrCannotBorrow) {
		return errPartsNotShared
	}
	if err != nil {
		return err
	}
	return c.replyCopiedPart(u, parts[0])
}

var errPartsNotShared = apierr.NotImplemented("sharing these parts, which can still be copied one by one")

// hashRange reads as a GET does, from memory if it can. Each cell's tag is checked, and none of these bytes is stored.
func (c *ownHandler) hashRange(u object.Upload, part object.Part, source *store.Reading) (object.Digest, error) {
	intent := store.IntentOf(source.Version.Size, part.Size, false) // without its slack, a burst of parts would be hedged to the bucket
	intent.Unsent = true
	stream, err := c.openForWrite(c.ctx, source, spanOf(part), intent)
	if err != nil {
		return object.Digest{}, err
	}
	defer stream.Close()
	body, release := c.hashedBody(promiseOf(u, part), u.Attributes, stream)
	defer release()
	defer c.keepAlive(c.start)()
	nowhere := struct{ io.Writer }{io.Discard} // whose own ReadFrom makes small reads
	if _, err := io.CopyBuffer(nowhere, body.Reader, make([]byte, hashedAtOnce)); err != nil {
		return object.Digest{}, err
	}
	return body.Finish()
}

func (c *ownHandler) storeCopiedPart(u object.Upload, part object.Part, source *store.Reading) (object.Part, error) {
	stream, err := c.openSource(source, spanOf(part))
	if err != nil {
		return part, err
	}
	defer stream.Close()
	body, release := c.upload(promiseOf(u, part), u.Attributes, stream)
	defer release()
	body.SourceStamp = part.SourceStamp
	body.Copied = part.Copied
	body.Continues = u.Continues
	defer c.keepAlive(c.start)()
	return c.change.PutPart(c.ctx, c.bucket.BucketRef, c.key, u.ID, part.Number, body)
}

func spanOf(part object.Part) span { return span{offset: part.Offset, length: part.Size} }

func promiseOf(u object.Upload, part object.Part) payload.Promise {
	return payload.Promise{Size: part.Size, Algorithm: payload.Algorithm(cmp.Or(part.Checksum.Algorithm, u.Checksum.Algorithm))}
}

func (c *ownHandler) replyCopiedPart(u object.Upload, part object.Part) error {
	c.setEncryption(u.Attributes)
	return c.replyXML("CopyPartResult", copyResult{LastModified: syntax.XMLTime(part.Modified), ETag: quoted(part.ETag), Checksum: checksumElement(part.Checksum)})
}

// storeBorrowedParts is for a Complete whose version cannot have the content of its upload's loan.
func (c *ownHandler) storeBorrowedParts(id string) error {
	if c.header(protocol.WorkingHeader) != "" {
		c.sendInterim(protocol.StatusRepeatable, http.Header{protocol.CopyingHeader: {"1"}})
	}
	var stored atomic.Int64
	defer func() { c.served.BytesStored += stored.Load() }()
	defer c.keepAlive(c.start)()
	return c.store.Repay(c.ctx, c.bucket.BucketRef, c.key, id, func(ctx context.Context, u object.Upload, part object.Part, loan *store.Reading) (store.Body, func(), error) {
		if err := c.source().checkKMS(loan.Version, spanOf(part)); err != nil {
			return store.Body{}, nil, err
		}
		stream, err := c.openForWrite(ctx, loan, spanOf(part), store.Intent{Stored: true})
		if err != nil {
			return store.Body{}, nil, err
		}
		body, release := c.hashedBody(promiseOf(u, part), u.Attributes, stream)
		stored.Add(part.Size)
		body.Spread = false // all of them are stored from this gateway
		return body, func() {
			release()
			stream.Close()
		}, nil
	})
}
