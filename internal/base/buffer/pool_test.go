package buffer

import "testing"

func TestClassesFitAndAreStable(t *testing.T) {
	p := Pool{Limit: 8 << 20}
	for n := 0; n < 40<<20; n += 1 + n/37 {
		b := p.Get(n)
		index, size := class(n)
		if again, _ := class(size); len(b) != n || cap(b) != size || again != index || n > 1<<smallest && size > n+n/4+257 || p.idle > p.Limit {
			t.Fatalf("asked for %d: length %d, capacity %d, class %d of size %d", n, len(b), cap(b), index, size)
		}
		p.Put(b, nil)
	}
}

func TestSheddingDropsOnlyWhatWasAskedFor(t *testing.T) {
	const size = 1 << 20
	p := &Pool{Limit: 8 * size}
	slices := [][]byte{p.Get(size), p.Get(size), p.Get(size)}
	p.Put(slices...)
	p.Fit(p.Idle() - 2*size)
	if p.idle != int64(cap(slices[0])) {
		t.Errorf("%d bytes are still idle", p.idle)
	}
}
