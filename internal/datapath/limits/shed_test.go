package limits

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/turns"
	"mayfly/internal/datapath/entrance"
)

type noTraffic struct{}

func (noTraffic) AddWaits(fair.Waits)   {}
func (noTraffic) UnderWay(string) int64 { return 0 }
func (noTraffic) Prompt(string) int64   { return 0 }
func (noTraffic) Moved() int64          { return 0 }

func TestAFirstRushThatWouldWaitForHalfAMinuteIsRefusedOnceSheddingBegins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewShedder(&Shared{Cores: &turns.Line{Width: 1}}, noTraffic{}, noTraffic{})
		s.Entrance = entrance.New(func() int { return 1 }, func() int { return 10_000 })
		go s.WatchLoad(t.Context())
		for range 100 { // so that the entrance finds the cores full
			s.Entrance.Enter(t.Context(), false, false)()
			time.Sleep(10 * time.Millisecond)
		}
		var rush, served sync.WaitGroup
		defer served.Wait()
		var admitted atomic.Int64
		core := make(chan struct{}, 1)
		began := time.Now()
		for range 4000 {
			rush.Go(func() {
				if leave := s.Entrance.Enter(t.Context(), true, false); leave != nil {
					admitted.Add(1)
					served.Go(func() {
						defer leave()
						core <- struct{}{}
						time.Sleep(7 * time.Millisecond)
						<-core
					})
				}
			})
		}
		rush.Wait()
		if took := time.Since(began); took > 5*time.Second || admitted.Load() < 400 {
			t.Errorf("%d were admitted, and the last was answered after %v", admitted.Load(), took)
		}
	})
}

func TestPassedBytesFillAGatewayOnlyForAsLongAsItsLinkNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewShedder(&Shared{Cores: &turns.Line{Width: 1}, LinkRate: 1 << 20}, noTraffic{}, noTraffic{})
		s.NotePass(4 << 20)
		full := s.Spills("ada", false)
		time.Sleep(4 * time.Second)
		if !full || s.Spills("ada", false) {
			t.Errorf("reads spill at first: %v, and once those bytes can have left: %v", full, s.Spills("ada", false))
		}
	})
}
