package oldcatalog

import (
	"encoding/binary"
	"slices"
	"time"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// bucketRecord returns a bucket as a checkpoint holds it.
func bucketRecord(b object.Bucket) pair { return pair{bucketKey(b.Name), encode(b, codeBucket)} }

// versionRecord returns a version as a checkpoint holds it.
func versionRecord(bucket string, v object.Version) pair {
	return pair{versionKey(bucket, v.Key), encode(v, codeVersion)}
}

func codeRef(c *coder, r *object.BucketRef) {
	c.Text(&r.Name)
	number(c, &r.Incarnation)
}

func codeBucket(c *coder, b *object.Bucket) {
	codeUpToSettings(c, b)
	c.Text(&b.ACL)
	c.Table(&b.Tags)
	codeRules(c, &b.Lifecycle)
}

func codeUpToSettings(c *coder, b *object.Bucket) {
	codeRef(c, &b.BucketRef)
	number(c, &b.Stamp)
	c.Text(&b.Owner)
	c.Time(&b.Created)
}

// skimBucket leaves out the settings. Every command reads its bucket, whose rules can be half a megabyte.
func skimBucket(c *coder, b *object.Bucket) {
	codeUpToSettings(c, b)
	c.SkipRest()
}

func codeRules(c *coder, rules *[]object.Rule) {
	list(c, rules, func(c *coder, r *object.Rule) {
		c.Text(&r.ID)
		c.Flag(&r.Disabled)
		c.Text(&r.Prefix)
		c.Table(&r.Tags)
		number(c, &r.AtLeast)
		number(c, &r.SmallerThan)
		number(c, &r.ExpireAfterDays)
		c.Time(&r.ExpireOn)
		number(c, &r.AbortAfterDays)
		c.Text(&r.Source)
	})
}

func codeSettings(c *coder, s *object.Settings) {
	optional(c, &s.ACL, (*coder).Text)
	optional(c, &s.Tags, (*coder).Table)
	optional(c, &s.Lifecycle, codeRules)
}

func codeCondition(c *coder, k *object.Condition) {
	list(c, &k.Match, (*coder).CountedHash)
	list(c, &k.NoneMatch, (*coder).CountedHash)
	c.Time(&k.ModifiedSince)
	c.Time(&k.UnmodifiedSince)
	c.Time(&k.ModifiedAt)
	optional(c, &k.Size, number)
	number(c, &k.Stamp)
}

func codeAttributes(c *coder, a *object.Attributes) {
	c.Table(&a.Headers)
	c.Table(&a.Metadata)
	c.Table(&a.Tags)
	c.Text(&a.ACL)
}

func codeChecksum(c *coder, s *object.Checksum) {
	c.Text(&s.Algorithm)
	c.Text(&s.Type)
	c.CountedHash(&s.Value)
}

func codeDigest(c *coder, d *object.Digest) {
	c.CountedHash(&d.ETag)
	codeChecksum(c, &d.Checksum)
}

// codeVersion is for a record. An op has only codeWritten.
func codeVersion(c *coder, v *object.Version) {
	endsInTime := false // when a late version took effect, which formats 4 to 6 noted
	c.otherFormat(fourthFormat, &endsInTime)
	c.otherFormat(seventhFormat, &v.First)
	codeWritten(c, v)
	if endsInTime {
		c.Time(new(time.Time))
	}
}

func codeWritten(c *coder, v *object.Version) {
	codeUpToParts(c, v)
	codeCompletedParts(c, v.Checksum.Algorithm, v.Blobs, &v.Parts)
}

func codeUpToAttributes(c *coder, v *object.Version) {
	c.Fixed(v.Content[:]) // first, for contentOf
	number(c, &v.Stamp)
	number(c, &v.Size)
	c.Time(&v.Modified)
	codeDigest(c, &v.Digest)
}

func codeUpToParts(c *coder, v *object.Version) {
	codeUpToAttributes(c, v)
	codeAttributes(c, &v.Attributes)
	c.Bytes(&v.Inline)
	codeBlobs(c, v.Content, &v.Blobs)
}

func codeBlobs(c *coder, content stripe.ContentID, p *[]stripe.Blob) {
	if n := c.Count(len(*p), maxParts); c.Reading() && n > 0 {
		*p = slices.Repeat([]stripe.Blob{{Content: content}}, n)
	}
	for i := range *p {
		b := &(*p)[i]
		var id [8]byte
		binary.BigEndian.PutUint64(id[:], b.Attempt)
		c.Fixed(id[1:6])
		set(c, &b.Attempt, binary.BigEndian.Uint64(id[:]))
	}
	codec.Column(c.Coder, *p, // the attempt's other three bytes, which stripe.NewPart makes regular
		func(i int, b *stripe.Blob) uint64 { return b.Attempt>>56<<16 | uint64(uint16(b.Attempt)-uint16(i)) },
		func(i int, b *stripe.Blob, v uint64) { b.Attempt |= v>>16<<56 | uint64(uint16(v)+uint16(i)) })
	codec.Column(c.Coder, *p,
		func(_ int, b *stripe.Blob) uint64 { return uint64(b.Size) },
		func(_ int, b *stripe.Blob, v uint64) { b.Size = int64(v) })
	codec.Column(c.Coder, *p,
		func(_ int, b *stripe.Blob) uint64 { return rowsAndKey(b.Shape)<<8 | uint64(b.Shape.Data) },
		func(_ int, b *stripe.Blob, v uint64) { b.Shape = shapeOf(uint8(v), v>>8) })
}

// rowsAndKey makes one number of both, so that a shape without a key has the bytes that it had before format 4.
func rowsAndKey(s stripe.Shape) uint64 { return uint64(s.Key)<<16 | uint64(s.Rows) }

func shapeOf(data uint8, rowsAndKey uint64) stripe.Shape {
	return stripe.Shape{Data: data, Rows: uint16(rowsAndKey), Key: stripe.KeyID(rowsAndKey >> 16)}
}

func codeBlob(c *coder, b *stripe.Blob) {
	c.Fixed(b.Content[:])
	number(c, &b.Attempt)
	number(c, &b.Size)
	number(c, &b.Shape.Data)
	set(c, &b.Shape, shapeOf(b.Shape.Data, c.Value(rowsAndKey(b.Shape))))
}

// likeBlobs, in place of a count, says that the parts are numbered from 1 and have the blobs' sizes.
const likeBlobs = maxParts + 1

// codeCompletedParts keeps what a version tells of its parts: number, size and checksum.
func codeCompletedParts(c *coder, algorithm string, blobs []stripe.Blob, p *[]object.Part) {
	n := len(*p)
	if n > 0 && (*p)[n-1].Number == n && slices.EqualFunc(*p, blobs, func(p object.Part, b stripe.Blob) bool { return p.Size == b.Size }) {
		n = likeBlobs
	}
	n = c.Count(n, likeBlobs)
	switch {
	case n == 0:
		return
	case n < likeBlobs:
		set(c, p, make([]object.Part, n))
		codec.Column(c.Coder, *p,
			func(i int, part *object.Part) uint64 { return uint64(part.Number - i) },
			func(i int, part *object.Part, v uint64) { part.Number = int(v) + i })
		codec.Column(c.Coder, *p,
			func(_ int, part *object.Part) uint64 { return uint64(part.Size) },
			func(_ int, part *object.Part, v uint64) { part.Size = int64(v) })
	case c.Reading():
		*p = make([]object.Part, len(blobs))
		for i, b := range blobs {
			(*p)[i].Number = i + 1
			(*p)[i].Size = b.Size
		}
	}
	summed := slices.ContainsFunc(*p, func(part object.Part) bool { return part.Checksum.Value != "" })
	c.Flag(&summed)
	if summed {
		for i := range *p {
			c.Hash(&(*p)[i].Checksum.Value)
			set(c, &(*p)[i].Checksum.Algorithm, algorithm)
		}
	}
}

func codeUploadRecord(c *coder, u *object.Upload) {
	stamped := u.Stamp != 0
	c.otherFormat(thirdFormat, &stamped)
	codeUpload(c, u)
	if stamped {
		number(c, &u.Stamp)
	}
}

func codeUpload(c *coder, u *object.Upload) {
	c.Text(&u.Key)
	c.Hash(&u.ID)
	c.Text(&u.Initiator)
	c.Time(&u.Initiated)
	codeAttributes(c, &u.Attributes)
	codeChecksum(c, &u.Checksum)
}

// codePartRecord gives an unconfirmed part a format of its own, so that a program which
// would take it for a durable part refuses it. So has one with a source, which is never announced.
func codePartRecord(c *coder, p *object.Part) {
	copied := p.Copied != object.CopiedRange{}
	c.otherFormat(seventhFormat, &copied)
	if copied {
		codePart(c, p)
		c.Flag(&p.Unconfirmed)
		number(c, &p.SourceStamp)
		codeCopiedRange(c, &p.Copied)
		return
	}
	c.otherFormat(unconfirmedPartFormat, &p.Unconfirmed)
	hasSource := p.SourceStamp != 0
	c.otherFormat(thirdFormat, &hasSource)
	codePart(c, p)
	if hasSource {
		number(c, &p.SourceStamp)
	}
}

func codeCopiedRange(c *coder, r *object.CopiedRange) {
	number(c, &r.Key)
	number(c, &r.Version)
	c.Flag(&r.FromStart)
	c.Flag(&r.MayCut)
}

func codePart(c *coder, p *object.Part) {
	number(c, &p.Number)
	number(c, &p.Size)
	c.Time(&p.Modified)
	codeDigest(c, &p.Digest)
	c.Bytes(&p.Inline)
	codeBlob(c, &p.Blob)
}

func codeRelease(c *coder, r *Release) {
	number(c, &r.ID)
	var content stripe.ContentID
	if len(r.Blobs) > 0 {
		content = r.Blobs[0].Content
	}
	c.Fixed(content[:])
	codeBlobs(c, content, &r.Blobs)
}
