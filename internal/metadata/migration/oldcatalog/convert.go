package oldcatalog

import (
	"cmp"
	"context"
	"strings"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/stripe"
)

// Position returns the position in today's form. It keeps the log's count of the objects, so that the
// sweep still notices if the old catalog had lost records, and spares their bytes.
func (c *Catalog) Position() (catalog.Position, error) {
	h := c.head
	at := catalog.Position{Number: h.Number, Hash: catalog.Hash(h.Hash), Stamp: h.Stamp, Horizon: h.Horizon, Objects: h.Objects, Bytes: h.Bytes}
	for range c.ascending(under(partKeys)) {
		at.Parts++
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
	for p := range c.ascending(keyRange{"a", "{"}) {
		// Receipts and fences are there for old commands that come again or late, and no leader can read those now.
		if kind := p.Key[:1]; kind == receiptKeys || kind == beganKeys {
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
