package datapath_test

import (
	"bytes"
	"slices"
	"testing"

	"mayfly/internal/datapath/writing"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/stripe"
)

func TestAPartInLargeSegmentsIsOneObjectForAllItsReaders(t *testing.T) {
	o := usual()
	o.shape, o.slots = stripe.Shape{Data: 5, Rows: 128}, 0
	r := newRig(t, o)
	blob := r.Writer.NewBlob(stripe.NewContentID(), 8<<20)
	usualSegments := len(blob.Segments())
	blob.Shape.LargeSegments = true
	if usualSegments != 2 || len(blob.Segments()) != 1 {
		t.Fatalf("it has %d segments, and usually %d", len(blob.Segments()), usualSegments)
	}
	r.blobs, r.data = []stripe.Blob{blob}, make([]byte, blob.Size)
	r.random.Read(r.data)
	r.must(r.Writer.Write(t.Context(), blob, writing.Options{}, bytes.NewReader(r.data)))
	r.must(r.readAll())
	if got := r.Stats().BucketBytes; got < blob.Size {
		t.Errorf("only %d bytes came from the bucket", got)
	}

	recorded, err := catalog.UnpackBlobs(catalog.PackBlobs(r.blobs))
	if err != nil || !slices.Equal(recorded, r.blobs) {
		t.Errorf("the catalog has %+v (%v)", recorded, err)
	}
	chunk := stripe.Chunk{Stripe: blob.Stripe(0), Column: 3}
	if told, _, err := wire.DecodePut(wire.AppendChunk(nil, chunk)); err != nil || told != chunk {
		t.Errorf("an instance is told of %+v (%v)", told, err)
	}
}
