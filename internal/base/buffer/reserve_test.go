package buffer

import "testing"

func TestTheReserveGivesWayToAnyOtherUseOfMemory(t *testing.T) {
	const n, total = 64 << 10, 8 << 20
	for name, use := range map[string]func(*Pool){
		"slices of its size": func(p *Pool) { p.Get(n) },
		"small slices":       func(p *Pool) { p.Get(n / 2) },
		"the collector":      func(p *Pool) { p.Fit(p.reserve.left - n) },
	} {
		p := &Pool{}
		p.Reserve(t.Context(), n, total)
		for used := int64(0); used <= total; used += n {
			if sum := used + p.reserve.bytes(); sum > total || sum < total*9/10 {
				t.Fatalf("%s: after %d bytes, %d are still reserved", name, used, p.reserve.bytes())
			}
			use(p)
		}
	}
}

func TestAPoolMayBeUsedWhileItReserves(t *testing.T) {
	const n = 64 << 10
	p := &Pool{}
	done := make(chan struct{})
	go func() {
		defer close(done)
		p.Reserve(t.Context(), n, 100*n)
	}()
	seen := map[*byte]bool{}
	for i := range 150 {
		if i == 50 {
			<-done
		}
		seen[&p.Get(n)[0]] = true
	}
	if len(seen) != 150 || p.reserve.bytes() > 0 {
		t.Errorf("%d different slices of 150, and %d bytes left", len(seen), p.reserve.bytes())
	}
}
