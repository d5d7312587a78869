package datapath_test

import (
	"bytes"
	"sync"
	"testing"

	"mayfly/internal/datapath/writing"
	"mayfly/internal/stripe"
)

func TestAnOverloadedLinkCarriesNoCopiesForMemory(t *testing.T) {
	const writers, size = 12, 200_000 // 2.5 s of the link for the bucket alone
	o := usual()
	o.linkRate = 1e6
	r := newRig(t, o, size)
	if len(r.directory.placed) != 1 {
		t.Fatal("a write by itself is not in memory")
	}
	var wg sync.WaitGroup
	for range writers {
		wg.Go(func() {
			if err := r.Writer.Write(t.Context(), r.Writer.NewBlob(stripe.NewContentID(), size), writing.Options{}, bytes.NewReader(r.data)); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	r.settle()
	if copied := len(r.directory.placed) - 1; copied == writers {
		t.Errorf("all %d writes were copied", copied)
	}
}
