package catalog

import "testing"

func TestATableForgetsOnlyWhatWasNotedLongestAgo(t *testing.T) {
	s := emptyState(t)
	at := func(name byte) place { return place{slot: "slot", name: [8]byte{name}} }
	s.put("slot", nil)
	for name := range byte(slotDepth) {
		s.raiseRank(at(name), 5)
	}
	s.raiseRank(at(0), 6)
	s.raiseRank(at(2), 4)
	s.raiseRank(at(slotDepth), 5)
	slot := s.slotOf(at(0))
	if len(slot) != slotDepth || at(0).rankIn(slot) != 6 || at(1).rankIn(slot) != 0 || at(2).rankIn(slot) != 5 {
		t.Errorf("the slot holds %v", slot)
	}
}

func TestAForgottenChangeOfAnACLIsNotTakenForNone(t *testing.T) {
	s := emptyState(t)
	at := func(name byte) place { return place{slot: "slot", name: [8]byte{name}} }
	s.put("slot", nil)
	for name := range byte(slotDepth + 1) {
		s.raiseRank(at(name), 10+uint64(name))
	}
	if entry := at(0).latestPossibleIn(s.slotOf(at(0))); entry != 11 {
		t.Errorf("a change at entry 10 is said to be no later than %d", entry)
	}
}
