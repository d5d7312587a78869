package downloads_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"mayfly/internal/datapath/downloads"
)

const (
	rangeSize = 8 << 20
	ranges    = 240
)

// play sends each numbered range to one of some gateways, a gap apart. It returns how many
// ranges were named in all, and how many had been named when they were asked for.
func play(t *testing.T, numbers []int, gateways int, gap time.Duration) (named, foreseen int) {
	trackers := make([]downloads.Tracker, gateways)
	dice := rand.New(rand.NewPCG(1, 1))
	namedAt := map[int64]time.Time{}
	now := time.Unix(0, 0)
	for _, number := range numbers {
		now = now.Add(gap)
		r := downloads.Range{ObjectSize: ranges*rangeSize - 1, Offset: int64(number) * rangeSize, Length: rangeSize}
		if at, found := namedAt[r.Offset]; found && now.Sub(at) < 2*time.Second {
			foreseen++
		}
		for _, offset := range trackers[dice.IntN(gateways)].Note(now, r) {
			if offset <= r.Offset || offset >= r.ObjectSize {
				t.Fatalf("offset %d named %d", r.Offset, offset)
			}
			named++
			namedAt[offset] = now
		}
	}
	return named, foreseen
}

// inOrder shuffles each ten ranges, as ten connections do.
func inOrder() (numbers []int) {
	dice := rand.New(rand.NewPCG(2, 2))
	for len(numbers) < ranges {
		base := len(numbers)
		for _, i := range dice.Perm(10) {
			numbers = append(numbers, base+i)
		}
	}
	return numbers
}

func TestOneGatewayNamesEachLaterRangeOnce(t *testing.T) {
	if named, foreseen := play(t, inOrder(), 1, time.Millisecond); named != ranges-10 || foreseen != named {
		t.Errorf("%d named, and %d foreseen", named, foreseen)
	}
}

func TestManyGatewaysCoverADownloadBetweenThem(t *testing.T) {
	if named, foreseen := play(t, inOrder(), 20, time.Millisecond); named > 3*ranges || foreseen < ranges*9/10 {
		t.Errorf("%d named, and %d foreseen", named, foreseen)
	}
}

func TestASecondDownloadIsFollowedToo(t *testing.T) {
	again := make([]int, ranges)
	for i := range again {
		again[i] = i
	}
	if named, _ := play(t, append(inOrder(), again...), 1, time.Millisecond); named != 2*(ranges-10) {
		t.Errorf("%d named", named)
	}
}

func TestLittleIsNamedForRandomRanges(t *testing.T) {
	dice := rand.New(rand.NewPCG(3, 3))
	numbers := make([]int, 10_000)
	for i := range numbers {
		numbers[i] = dice.IntN(ranges)
	}
	for _, gateways := range []int{1, 20} {
		if named, _ := play(t, numbers, gateways, 10*time.Millisecond); named > len(numbers)/50 {
			t.Errorf("%d named by %d gateways", named, gateways)
		}
	}
}

func TestLittleIsNamedTooSoonForASlowClient(t *testing.T) {
	for _, gap := range []time.Duration{50 * time.Millisecond, 90 * time.Millisecond, 300 * time.Millisecond} {
		if named, foreseen := play(t, inOrder(), 1, gap); named-foreseen > ranges/10 {
			t.Errorf("a range every %v: %d named, and %d foreseen", gap, named, foreseen)
		}
	}
}
