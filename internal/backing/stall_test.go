package backing

import (
	"errors"
	"testing"
	"time"
)

// A hung upload holds its turn at admission, so none of its size may get by to expose it.
func TestSmallerUploadsExposeALargeOneThatHangs(t *testing.T) {
	const stall = 4 * time.Second
	for took, want := range map[time.Duration]error{
		80 * time.Millisecond:  ErrStalled, // at that speed the large one needs a second
		600 * time.Millisecond: nil,        // and at this, eight
	} {
		p, start := &stallDetector{stall: stall}, time.Now()
		large := p.begin(start, 4<<20)
		small := p.begin(start.Add(stall), 300<<10)
		p.end(small.began.Add(took), small, true)
		if _, err := p.judge(start.Add(6*time.Second), large); !errors.Is(err, want) {
			t.Errorf("beside an upload that took %v: %v; want %v", took, err, want)
		}
	}
}
