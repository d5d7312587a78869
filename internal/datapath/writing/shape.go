package writing

import (
	"mayfly/internal/stripe"
)

// See journal/stripe-shape-and-linger.md for enoughStripes.
const (
	// A blob's chunks are made larger only while it keeps enoughStripes, which spread it over enough instances.
	enoughStripes = 16
	// fewestHalved is the fewest data columns that are halved for an upload's later parts. With fewer, a stripe would
	// be mostly parity.
	fewestHalved = 8
)

// Shapes chooses the shape of each blob. Every column is an instance to wake, so
// where an object is spread widely anyway, its columns are fewer or larger.
type Shapes struct {
	Full stripe.Shape
	// The first WideParts parts of an upload have all the columns, and later parts half as many.
	WideParts int
	// Largest bounds the stripes of a large blob, in bytes.
	Largest int64
}

// Of returns the shape of a part. A PUT is part 1.
func (s Shapes) Of(part int, size int64) stripe.Shape {
	shape := s.Full
	for 2*shape.Rows <= stripe.MaxRows && size >= 2*enoughStripes*shape.StripeSize() && 2*shape.StripeSize() <= s.Largest {
		shape.Rows *= 2
	}
	if part > max(1, s.WideParts) && shape == s.Full && shape.Data >= fewestHalved && 2*shape.Rows <= stripe.MaxRows {
		shape = stripe.Shape{Data: (shape.Data + 1) / 2, Rows: 2 * shape.Rows}
	}
	return shape
}

// NewBlob starts a fresh attempt at a PUT of size bytes.
func (wr *Writer) NewBlob(content stripe.ContentID, size int64) stripe.Blob {
	return stripe.NewBlob(content, size, wr.PartShape(1, size))
}

// AtHome draws new random attempt ids for a new blob, until this gateway is the home of its first stripe.
func (wr *Writer) AtHome(blob stripe.Blob) stripe.Blob {
	const mostDraws = 1000 // a gateway that is draining is the home of nothing
	for range mostDraws {
		first := stripe.ID{Content: blob.Content, Attempt: blob.Attempt}
		if _, here := wr.cfg.Directory.Home(first); here {
			break
		}
		blob = stripe.NewPart(blob.Content, first.Part(), blob.Size, blob.Shape)
	}
	return blob
}

// PartShape returns the shape for a part of an upload.
func (wr *Writer) PartShape(number int, size int64) stripe.Shape {
	shape := wr.cfg.Shapes.Of(number, size)
	shape.Key = wr.cfg.Key.ID
	return shape
}
