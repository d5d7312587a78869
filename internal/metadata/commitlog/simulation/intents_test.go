package simulation

// These tests lead staged writes through the sequences of events that each rule of catalog/intents.go is for.

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/recovery/rebuild"
)

func TestIntentIsResolvedAheadOfADeleteOfACopy(t *testing.T) {
	runScript(t, func(s *script) {
		s.do(0, request{copyOver, 1, 0})
		segment := s.hold("gateway-1", "bucket put", 0)
		s.begin(1, request{put, 0, 2})
		time.Sleep(time.Second)
		entry := s.hold("member-0", "bucket create", 0)
		s.begin(2, request{remove, 1, 0})
		<-entry.reached
		segment.open(none)
		time.Sleep(200 * time.Millisecond)
		err := s.bytesAreKept()
		entry.open(none)
		s.clients.Wait()
		s.failIf(err)
	})
}

func TestIntentIsResolvedByALeaderThatIsDeposed(t *testing.T) {
	runScript(t, func(s *script) {
		asking := s.hold("gateway-0", "forward", map[way]int64{unclaimed: 1, direct: 2, witnessed: 2}[s.tuning.Way])
		s.begin(0, request{put, 0, 2})
		<-asking.reached
		cancellation := s.hold("member-1", "bucket create", 0)
		s.member(0).deludedUntil.set(5 * time.Second)
		s.council.mu.Lock()
		s.install(1) // and no gateway hears of it
		s.council.mu.Unlock()
		<-cancellation.reached
		cancellation.open(none)
		asking.open(none)
	})
}

func TestIntentIsResolvedByACatalogThatHasBeenReplaced(t *testing.T) {
	runScript(t, func(s *script) {
		segment := s.hold("gateway-1", "bucket put", 0)
		s.begin(1, request{put, 0, 2})
		time.Sleep(time.Second)
		if err := rebuild.Recover(s.ctx, quiet, catalog.New(memkv.New()), s.bucket, 2); err != nil {
			t.Error(err)
		}
		segment.open(none)
		s.clients.Wait()
		s.rebuild()
	})
}

func TestIntentIsAcknowledgedJustBeforeARebuild(t *testing.T) {
	runScript(t, func(s *script) {
		s.do(1, request{put, 0, 2})
		s.rebuild()
		s.do(1, request{copyOver, 1, 0})
		s.rebuild()
	})
}

func TestIntentIsAcknowledgedJustBeforeItsLeaderDies(t *testing.T) {
	runScript(t, func(s *script) {
		s.do(1, request{put, 0, 2})
		s.leader().crash()
		time.Sleep(3 * time.Second)
		s.rebuild()
	})
}

func TestIntentThatFailsOvertakesADelete(t *testing.T) {
	runScript(t, func(s *script) {
		deletion := s.hold("gateway-2", "forward", 0)
		s.begin(2, request{remove, 0, 0})
		<-deletion.reached
		s.do(0, request{remove, 1, 0})
		segment := s.hold("gateway-1", "bucket put", 0)
		s.begin(1, request{put, 0, 2})
		time.Sleep(time.Second)
		deletion.open(none)
		time.Sleep(time.Second)
		segment.open(loseRequest)
	})
}

func TestIntentIsSettledByARebuildBehindItsWritersBack(t *testing.T) {
	runScript(t, func(s *script) {
		asking := s.hold("gateway-1", "forward", 1)
		s.begin(1, request{create, 1, 2})
		<-asking.reached
		s.rebuild()
		asking.open(none)
	})
}

func TestIntentOfACopyMeetsADeleteOfItsSource(t *testing.T) {
	runScript(t, func(s *script) {
		asking := s.hold("gateway-1", "forward", 1)
		s.begin(1, request{copyOver, 1, 0})
		<-asking.reached
		s.do(2, request{remove, 0, 0})
		asking.open(none)
	})
}

// The deposed leader publishes the intent before its successor has read the catalog, or after. No command follows.
func TestAnIdleLeaderEndsTheIntentsOfTheOneBefore(t *testing.T) {
	for _, publishedLate := range []bool{false, true} {
		runScript(t, func(s *script) {
			segment := s.hold("gateway-0", "bucket put", 0)
			entry := s.hold("member-0", "bucket create", 0)
			s.begin(0, request{put, 0, 2})
			<-entry.reached
			steps := []func(){func() { entry.open(none) }, func() { s.gateway(0).crash(); s.depose(2 * time.Second) }}
			if publishedLate {
				slices.Reverse(steps)
			}
			for _, step := range steps {
				step()
				time.Sleep(500 * time.Millisecond)
			}
			segment.open(loseRequest)
			time.Sleep(5 * time.Second)
			live, err := s.dump()
			if slices.ContainsFunc(live.records, func(p catalog.Pair) bool { return strings.HasPrefix(p.Key, "i") }) {
				err = errors.New("an intent is still open")
			}
			s.failIf(err)
		})
	}
}

// The second claim is noted one entry after the first, whose write the log has yet to settle.
func TestIntentsOfTwoNewKeysAreAcknowledgedJustBeforeARebuild(t *testing.T) {
	runScript(t, func(s *script) {
		s.do(0, request{remove, 0, 0})
		segment := s.hold("gateway-1", "bucket put", 0)
		s.begin(1, request{put, 0, 2})
		time.Sleep(time.Second)
		entry := s.hold("member-0", "bucket create", 0)
		s.begin(2, request{put, 1, 4})
		<-entry.reached
		segment.open(none)
		time.Sleep(200 * time.Millisecond)
		entry.open(none)
		s.clients.Wait()
		s.rebuild()
	})
}

// The new leader has read the intent as open, and is about to cancel it, when the old one resolves it.
func TestIntentIsResolvedJustBeforeANewLeaderGivesItsVerdict(t *testing.T) {
	runScript(t, func(s *script) {
		segment := s.hold("gateway-0", "bucket put", 0)
		s.begin(0, request{put, 1, 2})
		time.Sleep(time.Second)
		verdict := s.hold("member-1", "catalog write", 0)
		settling := s.hold("member-0", "bucket create", 0)
		s.member(0).deludedUntil.set(5 * time.Second)
		s.council.mu.Lock()
		s.install(1) // and no gateway hears of it
		s.council.mu.Unlock()
		<-verdict.reached
		segment.open(none)
		time.Sleep(time.Second)
		verdict.open(none)
		time.Sleep(time.Second)
		settling.open(none)
	})
}
