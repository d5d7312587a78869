package backup

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/stripe"
)

// backedUpSite has 64 segments, each in its backup.
func backedUpSite(t *testing.T) (*site, *backingtest.Fake) {
	s, to := newSite(t), backingtest.New()
	for i := range 64 {
		s.put(fmt.Sprint(i))
	}
	s.backUp(to)
	return s, to
}

// repeat backs up again, as if one segment were few. It returns the segments that were read in the target.
func (s *site) repeat(to *backingtest.Fake, recheck Recheck) (read map[string]bool, _ Result) {
	time.Sleep(time.Second)
	var mu sync.Mutex
	read = map[string]bool{}
	to.SetHook(func(c backingtest.Call) backingtest.Fault {
		mu.Lock()
		defer mu.Unlock()
		if _, isSegment := stripe.ParseSegmentKey(c.Key); isSegment {
			read[c.Key] = true
		}
		return backingtest.None
	})
	defer to.SetHook(nil)
	cfg := s.config(undatedSegments{to})
	cfg.Recheck = recheck
	result, err := (&run{Config: cfg, blobsAtOnce: blobsAtOnce, fewSegments: 1}).run(s.t.Context())
	must(s.t, err)
	return read, result
}

func TestEachSegmentIsReadOnceIn32Runs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := backedUpSite(t)
		times := map[string]int{}
		for range mostTurns {
			read, _ := s.repeat(to, InTurn)
			if len(read) > 20 {
				t.Errorf("one run reads %d of 64 segments", len(read))
			}
			for key := range read {
				times[key]++
			}
		}
		for _, key := range segmentsIn(to) {
			if times[key] != 1 {
				t.Errorf("%s is read %d times", key, times[key])
			}
		}
		if read, _ := s.repeat(to, All); len(read) != 64 {
			t.Errorf("a run that is to read all reads %d segments", len(read))
		}
	})
}

func TestARunThatFindsRotInItsShareMendsAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := backedUpSite(t)
		for _, key := range segmentsIn(to) {
			copySpoilt(t, to, to, key)
		}
		read, result := s.repeat(to, InTurn)
		for len(read) == 0 { // a share may be empty
			read, result = s.repeat(to, InTurn)
		}
		if result.Copied != 64 {
			t.Errorf("%d of 64 segments are mended", result.Copied)
		}
		expectOneOf(t, to, s.written)
	})
}

func TestRunsThatReadNothingOrDoNotFinishUseUpNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := backedUpSite(t)
		times := map[string]int{}
		for i := range mostTurns {
			s.repeat(to, None)
			if i%3 == 0 { // a run that is killed as soon as it has its number
				_, err := (&run{Config: s.config(to)}).claim(t.Context())
				must(t, err)
			}
			read, _ := s.repeat(to, InTurn)
			for key := range read {
				times[key]++
			}
		}
		for _, key := range segmentsIn(to) {
			if times[key] != 1 {
				t.Errorf("%s is read %d times", key, times[key])
			}
		}
	})
}
