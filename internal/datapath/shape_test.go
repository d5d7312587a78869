package datapath_test

import (
	"bytes"
	"testing"

	"mayfly/internal/datapath/writing"
	"mayfly/internal/stripe"
)

func TestOnlyLaterPartsAndLargeBlobsChangeShape(t *testing.T) {
	usual, small := stripe.Shape{Data: 10, Rows: 64}, stripe.Shape{Data: 4, Rows: 64}
	for name, c := range map[string]struct {
		full       stripe.Shape
		wide, part int
		size       int64
		want       stripe.Shape
	}{
		"a PUT":                   {usual, 0, 1, 100e6, usual},
		"a large PUT":             {usual, 1, 1, 2e9, stripe.Shape{Data: 10, Rows: 256}},
		"the second part":         {usual, 1, 2, 8 << 20, stripe.Shape{Data: 5, Rows: 128}},
		"the last wide part":      {usual, 12, 12, 8 << 20, usual},
		"a large part":            {usual, 1, 2, 400e6, stripe.Shape{Data: 10, Rows: 128}},
		"few columns":             {small, 1, 2, 8 << 20, small},
		"an odd number":           {stripe.Shape{Data: 9, Rows: 64}, 1, 2, 8 << 20, stripe.Shape{Data: 5, Rows: 128}},
		"chunks that cannot grow": {stripe.Shape{Data: 10, Rows: 200}, 1, 2, 8 << 20, stripe.Shape{Data: 10, Rows: 200}},
	} {
		if got := (writing.Shapes{Full: c.full, WideParts: c.wide, Largest: 64 << 20}).Of(c.part, c.size); got != c.want {
			t.Errorf("%s has the shape %v, not %v", name, got, c.want)
		}
	}
}

// Later parts once had all the columns, so one object may hold both shapes anywhere.
func TestPartsOfBothShapesAreOneObject(t *testing.T) {
	full := stripe.Shape{Data: 10, Rows: 64}
	r, content := newRig(t, options{shape: full, parity: 2, slots: 12, memory: 1 << 30}), stripe.NewContentID()
	for i, size := range []int64{5 << 20, 8 << 20, 5<<20 + 1, 11 << 20, 70_001} {
		blob, b := stripe.NewPart(content, i+1, size, r.Writer.PartShape(i+1, size)), make([]byte, size)
		if i == 2 {
			blob.Shape = full
		}
		r.random.Read(b)
		r.must(r.Writer.Write(t.Context(), blob, writing.Options{}, bytes.NewReader(b)))
		r.blobs, r.data = append(r.blobs, blob), append(r.data, b...)
	}
	r.settle()
	for _, lost := range []string{"nothing", "two instances", "all of them"} {
		t.Log("lost:", lost)
		before := r.Stats()
		switch lost {
		case "two instances":
			r.platform.Kill(0)
			r.platform.Kill(3)
			r.breakBucket()
		case "all of them":
			r.platform.SetDown(true)
			r.bucket.SetHook(nil)
		}
		r.must(r.readAll())
		for offset := int64(5<<20 - 6); offset+3<<20 < int64(len(r.data)); offset += 3 << 20 {
			r.must(r.read(offset, 3<<20))
		}
		r.settle()
		if s := r.Stats(); lost == "two instances" && s.Decoded == before.Decoded || lost == "all of them" && s.BucketBytes == before.BucketBytes {
			t.Fatal("the fault did not bite")
		}
	}
}
