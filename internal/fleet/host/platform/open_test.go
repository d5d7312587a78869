package platform

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
)

// inBubble returns a scenario's failure. A test cannot be skipped from inside synctest.
func inBubble(t *testing.T, scenario func(s *site) error) (failure error) {
	synctest.Test(t, func(t *testing.T) { failure = scenario(newSite(t, "", "")) })
	return failure
}

func TestOneShardLeavesAnotherRoomOnTheHosts(t *testing.T) {
	knownissue.Expect(t, "bugs/shares-ignore-the-hosts-room.md", inBubble(t, func(s *site) error {
		for range 14 {
			s.add("", 3)
		}
		taken := 0
		for index := range 128 {
			if _, err := s.adopt(0, index); err == nil {
				taken++
			}
		}
		if _, err := s.adopt(1, 0); err != nil {
			return fmt.Errorf("one shard has %d of 42 instances, and the other gets: %w", taken, err)
		}
		return nil
	}))
}

// An owner adopts a slot again once it has given its instance up.
func TestASlotLeavesAHostWhoseInstanceWasGivenUp(t *testing.T) {
	knownissue.Expect(t, "bugs/slots-stay-with-useless-instances.md", inBubble(t, func(s *site) error {
		s.add("", 5)
		useless := s.mustAdopt(0)
		s.add("", 5)
		for range 10 {
			time.Sleep(10 * time.Second)
			if s.mustAdopt(0).Boot != useless.Boot {
				return nil
			}
		}
		return errors.New("ten adoptions of the slot have all found the same instance")
	}))
}
