package s3api

import (
	"testing"
	"time"

	"mayfly/internal/protocol"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

func TestABlockTakesSixteenReadersAtOnceAndThen32ASecond(t *testing.T) {
	blob := stripe.NewBlob(stripe.ContentID{1}, protocol.UsualBlock, stripe.Shape{Data: 10, Rows: 64})
	read := store.Excerpt{Blobs: []stripe.Blob{blob}, Length: blob.Size}
	var d demand
	now := time.Now()
	for _, c := range []struct {
		after time.Duration
		want  int
	}{{0, 16}, {time.Second / 4, 8}, {time.Hour, 16}} {
		now = now.Add(c.after)
		admitted := 0
		for range 100 {
			if d.admit(read, true, now) {
				admitted++
			}
		}
		if admitted != c.want {
			t.Errorf("after %v, %d readers were admitted, not %d", c.after, admitted, c.want)
		}
	}
	if !d.admit(read, false, now) {
		t.Error("a reader with nowhere else to go was turned away")
	}
}
