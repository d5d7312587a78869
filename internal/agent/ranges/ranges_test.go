package ranges

import (
	"testing"
	"time"
)

func TestHowManyRangesAreExpected(t *testing.T) {
	const length = 8 << 20
	ten := []int64{2, 0, 1, 4, 3, 9, 5, 6, 8, 7}
	var hundred []int64
	for i := range int64(100) {
		hundred = append(hundred, i)
	}
	for name, c := range map[string]struct {
		asked    []int64
		pause    time.Duration
		from, to int64
	}{
		"the CLI's first ten":    {ten, 0, 10, 20},
		"a quick client":         {hundred, 3 * time.Millisecond, 100, 116},
		"one of 80 MB/s":         {hundred, 100 * time.Millisecond, 100, 103},
		"one that would be late": {hundred, 2 * time.Second, 100, 100},
		"a header":               {ten[:3], 0, 3, 3},
		"a sample":               {[]int64{0, 5, 10, 15, 20, 25}, 0, 26, 26},
		"a jump":                 {append(ten, 500), 0, 501, 501},
		"a second reading":       {append(ten, 0, 1, 2, 3), 0, 4, 8},
		"a series in mid-object": {[]int64{200, 201, 202, 203}, 0, 204, 208},
	} {
		var s Series
		var from, to int64
		for i, number := range c.asked {
			from, to = s.Note(time.Unix(1, 0).Add(time.Duration(i)*c.pause), number*length, length)
		}
		if from != c.from*length || to != c.to*length {
			t.Errorf("%s: expects the ranges from %d to %d, not %d to %d", name, from/length, to/length, c.from, c.to)
		}
	}
}
