package oldcatalog

import (
	"cmp"
	"context"
	"strings"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Position returns the position in today's form. It keeps the log's count of the objects, so that the
// sweep still notices if the old catalog had lost records, and spares their bytes.
func (c *Catalog) Position() (catalog.Position, error) {
	h := c.head
	at := catalog.Position{Number: h.Number, Hash: catalog.Hash(h.Hash), Stamp: h.Stamp, Horizon: h.Horizon, Objects: h.Objects, Bytes: h.Bytes}
	for p := range c.ascending(under(partKeys)) {
		if !c.isUnconfirmed(p) {
			at.Parts++
		}
	}
	return at, c.err
}

// Blobs returns those of all versions.
func (c *Catalog) Blobs() (blobs []stripe.Blob, _ error) {
	for p := range c.ascending(under(versionKeys)) {
		blobs = append(blobs, parse(&c.state, p, codeVersion).Blobs...)
	}
	return blobs, c.err
}

// Records visits the records in today's form, in key order.
func (c *Catalog) Records(ctx context.Context, visit func(catalog.Pair) error) error {
	if err := c.recordsIn(ctx, keyRange{"a", "i"}, visit); err != nil {
		return err
	}
	for _, record := range c.intents() {
		if err := visit(record); err != nil {
			return err
		}
	}
	return c.recordsIn(ctx, keyRange{"i", "{"}, visit)
}

func (s *state) isUnconfirmed(p pair) bool {
	return p.Key[:1] == partKeys && parse(s, p, codePartRecord).Unconfirmed
}

// intents returns the records that take the place of the unconfirmed parts. Their keys begin with "i".
func (c *Catalog) intents() (records []catalog.Pair) {
	for record := range c.ascending(under(uploadKeys)) {
		bucket, _, _ := strings.Cut(record.Key[1:], "/")
		u := parse(&c.state, record, codeUploadRecord)
		content, _ := object.UploadContent(u.ID)
		for _, p := range c.parts(content) {
			if p.Unconfirmed {
				records = append(records, catalog.PartIntent(catalog.CommandID{Seen: uint64(len(records))}, bucket, *u, p))
			}
		}
	}
	return records
}

func (c *Catalog) recordsIn(ctx context.Context, r keyRange, visit func(catalog.Pair) error) error {
	for p := range c.ascending(r) {
		// Receipts and fences are there for old commands that come again or late, and no leader can read those now.
		if kind := p.Key[:1]; kind == receiptKeys || kind == beganKeys || c.isUnconfirmed(p) {
			continue
		}
		record := c.convert(p)
		if err := cmp.Or(c.err, ctx.Err()); err != nil {
			return err
		}
		if err := visit(record); err != nil {
			return err
		}
	}
	return c.err
}

func (s *state) convert(p pair) catalog.Pair {
	kind, name := p.Key[:1], p.Key[1:]
	bucket, key, _ := strings.Cut(name, "/")
	switch kind {
	case bucketKeys:
		return catalog.BucketRecord(*parse(s, p, codeBucket))
	case versionKeys:
		v := parse(s, p, codeVersion)
		v.Key = key
		v.Rival = catalog.MarkedRival(v.Modified)
		return catalog.VersionRecord(bucket, *v)
	case uploadKeys:
		return catalog.UploadRecord(bucket, *parse(s, p, codeUploadRecord))
	case partKeys:
		return catalog.PartRecord(stripe.ContentID([]byte(name)), *parse(s, p, codePartRecord))
	case deletedKeys:
		if p.Value[0] != seventhFormat {
			p.Value = append(p.Value, 0) // it names no key
		}
	}
	p.Value[0] = format // the others have kept their fields
	return catalog.Pair(p)
}
