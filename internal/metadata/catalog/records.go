package catalog

import (
	"encoding/binary"
	"slices"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// The functions in this file are the stored format. A record leaves out what its key already says. A field that a
// format has added is coded under codec.Coder.Since, and is zero in the records of earlier formats.

// These are not records, and are read in one layout only.
const (
	// headLayout keeps a gateway of another format from getting any answer.
	headLayout = codec.Format
	// entryLayout is that of format 7, so that every release since then can read an entry's level (level.go).
	entryLayout = 'e'
	// commandsLayout differs from the 'c' of format 7, whose gateways must commit nothing.
	commandsLayout = 'd'
)

// BucketRecord returns a bucket as a checkpoint holds it.
func BucketRecord(b object.Bucket) Pair { return Pair{bucketKey(b.Name), codec.Encode(b, codeBucket)} }

// VersionRecord returns a version as a checkpoint holds it.
func VersionRecord(bucket string, v object.Version) Pair {
	return Pair{versionKey(bucket, v.Key), codec.Encode(v, codeVersion)}
}

// UploadRecord returns an open upload as a checkpoint holds it.
func UploadRecord(bucket string, u object.Upload) Pair {
	return Pair{uploadKey(bucket, u.Key, u.ID), codec.Encode(u, codeUploadRecord)}
}

// PartRecord returns a part of the upload of a content as a checkpoint holds it.
func PartRecord(content stripe.ContentID, p object.Part) Pair {
	return Pair{partKey(content, p.Number), codec.Encode(p, codePartRecord)}
}

// PackBlobs encodes blobs of one content as a record does, in about 5 bytes each.
func PackBlobs(blobs []stripe.Blob) []byte { return codec.Encode(Release{Blobs: blobs}, codeRelease) }

// UnpackBlobs is the inverse of PackBlobs.
func UnpackBlobs(data []byte) ([]stripe.Blob, error) {
	r, err := codec.Decode(data, codeRelease)
	return r.Blobs, err
}

func codeRef(c *codec.Coder, r *object.BucketRef) {
	c.Text(&r.Name)
	codec.Number(c, &r.Incarnation)
}

func codeBucket(c *codec.Coder, b *object.Bucket) {
	codeUpToSettings(c, b)
	c.Text(&b.ACL)
	c.Table(&b.Tags)
	codeRules(c, &b.Lifecycle)
	if c.Since(8) {
		codeCORS(c, &b.CORS)
	}
}

func codeUpToSettings(c *codec.Coder, b *object.Bucket) {
	codeRef(c, &b.BucketRef)
	codec.Number(c, &b.Stamp)
	c.Text(&b.Owner)
	c.Time(&b.Created)
}

// skimBucket leaves out the settings. Every command reads its bucket, whose rules can be half a megabyte.
func skimBucket(c *codec.Coder, b *object.Bucket) {
	codeUpToSettings(c, b)
	c.SkipRest()
}

func codeRules(c *codec.Coder, rules *[]object.Rule) {
	codec.List(c, rules, func(c *codec.Coder, r *object.Rule) {
		c.Text(&r.ID)
		c.Flag(&r.Disabled)
		c.Text(&r.Prefix)
		c.Table(&r.Tags)
		codec.Number(c, &r.AtLeast)
		codec.Number(c, &r.SmallerThan)
		codec.Number(c, &r.ExpireAfterDays)
		c.Time(&r.ExpireOn)
		codec.Number(c, &r.AbortAfterDays)
		c.Text(&r.Source)
	})
}

func codeCORS(c *codec.Coder, rules *[]object.CORSRule) {
	codec.List(c, rules, func(c *codec.Coder, r *object.CORSRule) {
		c.Text(&r.ID)
		codec.List(c, &r.Origins, (*codec.Coder).Text)
		codec.List(c, &r.Methods, (*codec.Coder).Text)
		codec.List(c, &r.Headers, (*codec.Coder).Text)
		codec.List(c, &r.Exposed, (*codec.Coder).Text)
		codec.Optional(c, &r.MaxAge, codec.Number)
	})
}

// codeSettings is only for commands, which are never read in another format.
func codeSettings(c *codec.Coder, s *object.Settings) {
	codec.Optional(c, &s.ACL, (*codec.Coder).Text)
	codec.Optional(c, &s.Tags, (*codec.Coder).Table)
	codec.Optional(c, &s.Lifecycle, codeRules)
	codec.Optional(c, &s.CORS, codeCORS)
}

func codeCondition(c *codec.Coder, k *object.Condition) {
	codec.List(c, &k.Match, (*codec.Coder).CountedHash)
	codec.List(c, &k.NoneMatch, (*codec.Coder).CountedHash)
	c.Time(&k.ModifiedSince)
	c.Time(&k.UnmodifiedSince)
	c.Time(&k.ModifiedAt)
	codec.Optional(c, &k.Size, codec.Number)
	codec.Number(c, &k.Stamp)
}

func codeAttributes(c *codec.Coder, a *object.Attributes) {
	codeClass(c, a)
	codeUnlisted(c, a)
}

func codeClass(c *codec.Coder, a *object.Attributes) {
	if c.Since(8) {
		c.Text(&a.StorageClass)
	}
}

// codeUnlisted codes the attributes that a listing does not show.
func codeUnlisted(c *codec.Coder, a *object.Attributes) {
	codeHeaders(c, a)
	c.Table(&a.Metadata)
	c.Table(&a.Tags)
	c.Text(&a.ACL)
}

func codeChecksum(c *codec.Coder, s *object.Checksum) {
	c.Text(&s.Algorithm)
	c.Text(&s.Type)
	c.CountedHash(&s.Value)
}

func codeDigest(c *codec.Coder, d *object.Digest) {
	c.CountedHash(&d.ETag)
	codeChecksum(c, &d.Checksum)
}

func codeVersion(c *codec.Coder, v *object.Version) {
	codeUpToParts(c, v)
	codeCompletedParts(c, v.Checksum.Algorithm, v.Blobs, &v.Parts)
	if len(v.Parts) > 0 && c.Since(8) {
		c.Bytes(&v.PartMD5s)
		codeAnyContent(c, &v.Upload)
		if v.Upload != (stripe.ContentID{}) {
			codec.Number(c, &v.Shed)
		}
	}
}

// skimVersion reads a version but for its parts, which are most of the work.
func skimVersion(c *codec.Coder, v *object.Version) {
	codeUpToParts(c, v)
	c.SkipRest()
}

// summariseVersion reads what a listing shows of a version.
func summariseVersion(c *codec.Coder, v *object.Version) {
	codeUpToAttributes(c, v)
	c.SkipRest()
}

func codeUpToSize(c *codec.Coder, v *object.Version) {
	c.Fixed(v.Content[:]) // first, for contentOf
	c.Flagged(&v.Stamp, &v.First)
}

func codeUpToAttributes(c *codec.Coder, v *object.Version) {
	codeUpToSize(c, v)
	codec.Number(c, &v.Size)
	c.Time(&v.Modified)
	codeDigest(c, &v.Digest)
	codeClass(c, &v.Attributes)
}

func codeUpToParts(c *codec.Coder, v *object.Version) {
	codeUpToAttributes(c, v)
	codeDates(c, v)
	codeUnlisted(c, &v.Attributes)
	c.Bytes(&v.Inline)
	codeBlobs(c, v.Content, &v.Blobs)
}

// contentOf reads a version record's content without decoding the rest.
func contentOf(record []byte) (content stripe.ContentID) {
	copy(content[:], record[1:])
	return content
}

func codeBlobs(c *codec.Coder, content stripe.ContentID, p *[]stripe.Blob) {
	if n := c.Count(len(*p), object.MaxParts); c.Reading() && n > 0 {
		*p = slices.Repeat([]stripe.Blob{{Content: content}}, n)
	}
	for i := range *p {
		b := &(*p)[i]
		var id [8]byte
		binary.BigEndian.PutUint64(id[:], b.Attempt)
		c.Fixed(id[1:6])
		codec.Set(c, &b.Attempt, binary.BigEndian.Uint64(id[:]))
	}
	codec.Column(c, *p, // the attempt's other three bytes, which stripe.NewPart makes regular
		func(i int, b *stripe.Blob) uint64 { return b.Attempt>>56<<16 | uint64(uint16(b.Attempt)-uint16(i)) },
		func(i int, b *stripe.Blob, v uint64) { b.Attempt |= v>>16<<56 | uint64(uint16(v)+uint16(i)) })
	codec.Column(c, *p,
		func(_ int, b *stripe.Blob) uint64 { return uint64(b.Size) },
		func(_ int, b *stripe.Blob, v uint64) { b.Size = int64(v) })
	codec.Column(c, *p,
		func(_ int, b *stripe.Blob) uint64 { return rowsAndKey(b.Shape)<<8 | uint64(b.Shape.Data) },
		func(_ int, b *stripe.Blob, v uint64) { b.Shape = shapeOf(uint8(v), v>>8) })
}

// largeSegments is set beside a shape's rows. No format before 8 has it.
const largeSegments = 1 << 15

// rowsAndKey packs all of a shape but its columns into the one number that a record holds for them.
func rowsAndKey(s stripe.Shape) uint64 {
	packed := uint64(s.Key)<<16 | uint64(s.Rows)
	if s.LargeSegments {
		packed |= largeSegments
	}
	return packed
}

func shapeOf(data uint8, rowsAndKey uint64) stripe.Shape {
	return stripe.Shape{
		Data: data, Rows: uint16(rowsAndKey &^ largeSegments), Key: stripe.KeyID(rowsAndKey >> 16), LargeSegments: rowsAndKey&largeSegments != 0,
	}
}

func codeBlob(c *codec.Coder, b *stripe.Blob) {
	c.Fixed(b.Content[:])
	codec.Number(c, &b.Attempt)
	codec.Number(c, &b.Size)
	codec.Number(c, &b.Shape.Data)
	codec.Set(c, &b.Shape, shapeOf(b.Shape.Data, c.Value(rowsAndKey(b.Shape))))
}

// likeBlobs, in place of a count, says that the parts are numbered from 1 and have the blobs' sizes.
const likeBlobs = object.MaxParts + 1

// codeCompletedParts keeps what a version tells of its parts: number, size and checksum.
func codeCompletedParts(c *codec.Coder, algorithm string, blobs []stripe.Blob, p *[]object.Part) {
	n := len(*p)
	if n > 0 && (*p)[n-1].Number == n && slices.EqualFunc(*p, blobs, func(p object.Part, b stripe.Blob) bool { return p.Size == b.Size }) {
		n = likeBlobs
	}
	n = c.Count(n, likeBlobs)
	switch {
	case n == 0:
		return
	case n < likeBlobs:
		codec.Set(c, p, make([]object.Part, n))
		codec.Column(c, *p,
			func(i int, part *object.Part) uint64 { return uint64(part.Number - i) },
			func(i int, part *object.Part, v uint64) { part.Number = int(v) + i })
		codec.Column(c, *p,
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
			codec.Set(c, &(*p)[i].Checksum.Algorithm, algorithm)
		}
	}
}

func codeUploadRecord(c *codec.Coder, u *object.Upload) {
	c.Text(&u.Key)
	c.Hash(&u.ID)
	c.Text(&u.Initiator)
	c.Time(&u.Initiated)
	codeAttributes(c, &u.Attributes)
	codeChecksum(c, &u.Checksum)
	codec.Number(c, &u.Stamp)
	if c.Since(8) {
		codeAnyContent(c, &u.Continues)
	}
}

// codeAnyContent takes one byte for the zero id.
func codeAnyContent(c *codec.Coder, content *stripe.ContentID) {
	some := *content != stripe.ContentID{}
	c.Flag(&some)
	if some {
		c.Fixed(content[:])
	}
}

func codeCopiedRange(c *codec.Coder, r *object.CopiedRange) {
	codec.Number(c, &r.Key)
	codec.Number(c, &r.Version)
	c.Flag(&r.FromStart)
	c.Flag(&r.MayCut)
}

func codePartRecord(c *codec.Coder, p *object.Part) {
	codec.Number(c, &p.Number)
	codec.Number(c, &p.Size)
	c.Time(&p.Modified)
	codeDigest(c, &p.Digest)
	c.Bytes(&p.Inline)
	codeBlob(c, &p.Blob)
	codec.Number(c, &p.SourceStamp)
	codeCopiedRange(c, &p.Copied)
	if c.Since(8) {
		c.Flag(&p.Borrowed)
		codec.Number(c, &p.Offset)
		codeAnyBlobs(c, &p.Loan)
	}
}

// codeAnyBlobs codes blobs of one content, and takes one byte for none.
func codeAnyBlobs(c *codec.Coder, blobs *[]stripe.Blob) {
	some := len(*blobs) > 0
	c.Flag(&some)
	if some {
		packed := Release{Blobs: *blobs}
		codeRelease(c, &packed)
		codec.Set(c, blobs, packed.Blobs)
	}
}

func codeRelease(c *codec.Coder, r *Release) {
	codec.Number(c, &r.ID)
	var content stripe.ContentID
	if len(r.Blobs) > 0 {
		content = r.Blobs[0].Content
	}
	c.Fixed(content[:])
	codeBlobs(c, content, &r.Blobs)
}

func codeAccount(c *codec.Coder, a *Account) {
	codeAmount(c, &a.Used)
	codeQuota(c, &a.Quota)
}

func codeAmount(c *codec.Coder, a *Amount) {
	codec.Number(c, &a.Objects)
	codec.Number(c, &a.Bytes)
}

func codeQuota(c *codec.Coder, q *Quota) {
	codec.Optional(c, &q.Objects, codec.Number)
	codec.Optional(c, &q.Bytes, codec.Number)
}

// codeHead keeps gateways and members of different formats apart: every read includes the head.
func codeHead(c *codec.Coder, h *Head) {
	c.Layout(headLayout)
	codec.Number(c, &h.Epoch)
	c.Flag(&h.Ready)
	c.Text(&h.Loading)
	codec.Number(c, &h.Number)
	c.Fixed(h.Hash[:])
	codec.Number(c, &h.Stamp)
	codec.Number(c, &h.Horizon)
	codec.Number(c, &h.Objects)
	codec.Number(c, &h.Bytes)
	codec.Number(c, &h.Store)
	codeOpening(c, &h.Opening)
	codec.Number(c, &h.Parts)
	codec.Number(c, &h.Level)
	codec.Number(c, &h.Verdicts)
}

func codeResult(c *codec.Coder, r *Result) {
	codec.Number(c, &r.Refusal)
	c.Flag(&r.Expired)
	codec.Optional(c, &r.Copied, func(c *codec.Coder, v *Copied) {
		codec.Number(c, &v.Size)
		codeDigest(c, &v.Digest)
	})
	c.Time(&r.Modified)
	codec.Number(c, &r.Entry)
	c.Text(&r.Made)
	codec.Number(c, &r.Stage)
}
