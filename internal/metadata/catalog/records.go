package catalog

import (
	"encoding/binary"
	"slices"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// The functions in this file are the stored format: a record whose fields
// change needs a new layout, and a new level (level.go). A record leaves out what its key already says.

// BucketRecord returns a bucket as a checkpoint holds it.
func BucketRecord(b object.Bucket) Pair { return Pair{bucketKey(b.Name), encode(b, codeBucket)} }

// VersionRecord returns a version as a checkpoint holds it.
func VersionRecord(bucket string, v object.Version) Pair {
	return Pair{versionKey(bucket, v.Key), encode(v, codeVersion)}
}

// UploadRecord returns an open upload as a checkpoint holds it.
func UploadRecord(bucket string, u object.Upload) Pair {
	return Pair{uploadKey(bucket, u.Key, u.ID), encode(u, codeUploadRecord)}
}

// PartRecord returns a part of the upload of a content as a checkpoint holds it.
func PartRecord(content stripe.ContentID, p object.Part) Pair {
	return Pair{partKey(content, p.Number), encode(p, codePartRecord)}
}

// PackBlobs encodes blobs of one content as a record does, in about 5 bytes each.
func PackBlobs(blobs []stripe.Blob) []byte { return encode(Release{Blobs: blobs}, codeRelease) }

// UnpackBlobs is the inverse of PackBlobs.
func UnpackBlobs(data []byte) ([]stripe.Blob, error) {
	r, err := decode(data, codeRelease)
	return r.Blobs, err
}

func codeRef(c *coder, r *object.BucketRef) {
	c.text(&r.Name)
	number(c, &r.Incarnation)
}

func codeBucket(c *coder, b *object.Bucket) {
	codeUpToSettings(c, b)
	c.text(&b.ACL)
	c.table(&b.Tags)
	codeRules(c, &b.Lifecycle)
}

func codeUpToSettings(c *coder, b *object.Bucket) {
	codeRef(c, &b.BucketRef)
	number(c, &b.Stamp)
	c.text(&b.Owner)
	c.time(&b.Created)
}

// skimBucket leaves out the settings. Every command reads its bucket, whose rules can be half a megabyte.
func skimBucket(c *coder, b *object.Bucket) {
	codeUpToSettings(c, b)
	c.buf = nil
}

func codeRules(c *coder, rules *[]object.Rule) {
	list(c, rules, func(c *coder, r *object.Rule) {
		c.text(&r.ID)
		c.flag(&r.Disabled)
		c.text(&r.Prefix)
		c.table(&r.Tags)
		number(c, &r.AtLeast)
		number(c, &r.SmallerThan)
		number(c, &r.ExpireAfterDays)
		c.time(&r.ExpireOn)
		number(c, &r.AbortAfterDays)
		c.text(&r.Source)
	})
}

func codeSettings(c *coder, s *object.Settings) {
	optional(c, &s.ACL, (*coder).text)
	optional(c, &s.Tags, (*coder).table)
	optional(c, &s.Lifecycle, codeRules)
}

func codeCondition(c *coder, k *object.Condition) {
	list(c, &k.Match, (*coder).countedHash)
	list(c, &k.NoneMatch, (*coder).countedHash)
	c.time(&k.ModifiedSince)
	c.time(&k.UnmodifiedSince)
	c.time(&k.ModifiedAt)
	optional(c, &k.Size, number)
	number(c, &k.Stamp)
}

func codeAttributes(c *coder, a *object.Attributes) {
	c.table(&a.Headers)
	c.table(&a.Metadata)
	c.table(&a.Tags)
	c.text(&a.ACL)
}

func codeChecksum(c *coder, s *object.Checksum) {
	c.text(&s.Algorithm)
	c.text(&s.Type)
	c.countedHash(&s.Value)
}

func codeDigest(c *coder, d *object.Digest) {
	c.countedHash(&d.ETag)
	codeChecksum(c, &d.Checksum)
}

func codeVersion(c *coder, v *object.Version) {
	codeUpToParts(c, v)
	codeCompletedParts(c, v.Checksum.Algorithm, v.Blobs, &v.Parts)
}

// skimVersion reads a version but for its parts, which are most of the work.
func skimVersion(c *coder, v *object.Version) {
	codeUpToParts(c, v)
	c.buf = nil
}

// summariseVersion reads what a listing shows of a version.
func summariseVersion(c *coder, v *object.Version) {
	codeUpToAttributes(c, v)
	c.buf = nil
}

func codeUpToSize(c *coder, v *object.Version) {
	c.fixed(v.Content[:]) // first, for contentOf
	c.flagged(&v.Stamp, &v.First)
}

func codeUpToAttributes(c *coder, v *object.Version) {
	codeUpToSize(c, v)
	number(c, &v.Size)
	c.time(&v.Modified)
	codeDigest(c, &v.Digest)
}

func codeUpToParts(c *coder, v *object.Version) {
	codeUpToAttributes(c, v)
	codeAttributes(c, &v.Attributes)
	c.bytes(&v.Inline)
	codeBlobs(c, v.Content, &v.Blobs)
}

// contentOf reads a version record's content without decoding the rest.
func contentOf(record []byte) (content stripe.ContentID) {
	copy(content[:], record[1:])
	return content
}

func codeBlobs(c *coder, content stripe.ContentID, p *[]stripe.Blob) {
	if n := c.count(len(*p), object.MaxParts); c.reading && n > 0 {
		*p = slices.Repeat([]stripe.Blob{{Content: content}}, n)
	}
	for i := range *p {
		b := &(*p)[i]
		var id [8]byte
		binary.BigEndian.PutUint64(id[:], b.Attempt)
		c.fixed(id[1:6])
		set(c, &b.Attempt, binary.BigEndian.Uint64(id[:]))
	}
	column(c, *p, // the attempt's other three bytes, which stripe.NewPart makes regular
		func(i int, b *stripe.Blob) uint64 { return b.Attempt>>56<<16 | uint64(uint16(b.Attempt)-uint16(i)) },
		func(i int, b *stripe.Blob, v uint64) { b.Attempt |= v>>16<<56 | uint64(uint16(v)+uint16(i)) })
	column(c, *p,
		func(_ int, b *stripe.Blob) uint64 { return uint64(b.Size) },
		func(_ int, b *stripe.Blob, v uint64) { b.Size = int64(v) })
	column(c, *p,
		func(_ int, b *stripe.Blob) uint64 { return rowsAndKey(b.Shape)<<8 | uint64(b.Shape.Data) },
		func(_ int, b *stripe.Blob, v uint64) { b.Shape = shapeOf(uint8(v), v>>8) })
}

// rowsAndKey packs a shape's rows and its key into the one number that a record holds for them.
func rowsAndKey(s stripe.Shape) uint64 { return uint64(s.Key)<<16 | uint64(s.Rows) }

func shapeOf(data uint8, rowsAndKey uint64) stripe.Shape {
	return stripe.Shape{Data: data, Rows: uint16(rowsAndKey), Key: stripe.KeyID(rowsAndKey >> 16)}
}

func codeBlob(c *coder, b *stripe.Blob) {
	c.fixed(b.Content[:])
	number(c, &b.Attempt)
	number(c, &b.Size)
	number(c, &b.Shape.Data)
	set(c, &b.Shape, shapeOf(b.Shape.Data, c.value(rowsAndKey(b.Shape))))
}

// likeBlobs, in place of a count, says that the parts are numbered from 1 and have the blobs' sizes.
const likeBlobs = object.MaxParts + 1

// codeCompletedParts keeps what a version tells of its parts: number, size and checksum.
func codeCompletedParts(c *coder, algorithm string, blobs []stripe.Blob, p *[]object.Part) {
	n := len(*p)
	if n > 0 && (*p)[n-1].Number == n && slices.EqualFunc(*p, blobs, func(p object.Part, b stripe.Blob) bool { return p.Size == b.Size }) {
		n = likeBlobs
	}
	n = c.count(n, likeBlobs)
	switch {
	case n == 0:
		return
	case n < likeBlobs:
		set(c, p, make([]object.Part, n))
		column(c, *p,
			func(i int, part *object.Part) uint64 { return uint64(part.Number - i) },
			func(i int, part *object.Part, v uint64) { part.Number = int(v) + i })
		column(c, *p,
			func(_ int, part *object.Part) uint64 { return uint64(part.Size) },
			func(_ int, part *object.Part, v uint64) { part.Size = int64(v) })
	case c.reading:
		*p = make([]object.Part, len(blobs))
		for i, b := range blobs {
			(*p)[i].Number = i + 1
			(*p)[i].Size = b.Size
		}
	}
	summed := slices.ContainsFunc(*p, func(part object.Part) bool { return part.Checksum.Value != "" })
	c.flag(&summed)
	if summed {
		for i := range *p {
			c.hash(&(*p)[i].Checksum.Value)
			set(c, &(*p)[i].Checksum.Algorithm, algorithm)
		}
	}
}

func codeUploadRecord(c *coder, u *object.Upload) {
	c.text(&u.Key)
	c.hash(&u.ID)
	c.text(&u.Initiator)
	c.time(&u.Initiated)
	codeAttributes(c, &u.Attributes)
	codeChecksum(c, &u.Checksum)
	number(c, &u.Stamp)
}

func codeCopiedRange(c *coder, r *object.CopiedRange) {
	number(c, &r.Key)
	number(c, &r.Version)
	c.flag(&r.FromStart)
	c.flag(&r.MayCut)
}

func codePartRecord(c *coder, p *object.Part) {
	number(c, &p.Number)
	number(c, &p.Size)
	c.time(&p.Modified)
	codeDigest(c, &p.Digest)
	c.bytes(&p.Inline)
	codeBlob(c, &p.Blob)
	number(c, &p.SourceStamp)
	codeCopiedRange(c, &p.Copied)
}

func codeRelease(c *coder, r *Release) {
	number(c, &r.ID)
	var content stripe.ContentID
	if len(r.Blobs) > 0 {
		content = r.Blobs[0].Content
	}
	c.fixed(content[:])
	codeBlobs(c, content, &r.Blobs)
}

func codeAccount(c *coder, a *Account) {
	codeAmount(c, &a.Used)
	codeQuota(c, &a.Quota)
}

func codeAmount(c *coder, a *Amount) {
	number(c, &a.Objects)
	number(c, &a.Bytes)
}

func codeQuota(c *coder, q *Quota) {
	optional(c, &q.Objects, number)
	optional(c, &q.Bytes, number)
}

// codeHead keeps gateways and members of different formats apart: every read includes the head.
func codeHead(c *coder, h *Head) {
	c.layout(headLayout)
	number(c, &h.Epoch)
	c.flag(&h.Ready)
	c.text(&h.Loading)
	number(c, &h.Number)
	c.fixed(h.Hash[:])
	number(c, &h.Stamp)
	number(c, &h.Horizon)
	number(c, &h.Objects)
	number(c, &h.Bytes)
	number(c, &h.Store)
	codeOpening(c, &h.Opening)
	number(c, &h.Parts)
	number(c, &h.Level)
	number(c, &h.Takeovers)
}

func codeResult(c *coder, r *Result) {
	number(c, &r.Refusal)
	c.flag(&r.Expired)
	optional(c, &r.Copied, func(c *coder, v *Copied) {
		number(c, &v.Size)
		codeDigest(c, &v.Digest)
	})
	c.time(&r.Modified)
	number(c, &r.Entry)
	c.text(&r.Upload)
	number(c, &r.Stage)
}
