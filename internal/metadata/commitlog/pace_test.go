package commitlog

import (
	"testing"
	"time"
)

// gaps returns the times between entries, in a log whose next entry is always needed so much.
func gaps(n need, count int) (all []time.Duration) {
	var p pace
	now := time.Unix(1_800_000_000, 0)
	for p.note(now); len(all) < count; p.note(now) {
		all = append(all, p.wait(now, n, true))
		now = now.Add(all[len(all)-1])
	}
	return all
}

func TestOnlyACrowdOverdrawsTheBudgetForLong(t *testing.T) {
	for n, lasting := range map[need]time.Duration{patient: budgetGap, urgent: budgetGap, crowded: leastGap} {
		if all := gaps(n, 50); all[0] != leastGap || all[1] != leastGap || all[49] != lasting {
			t.Errorf("with need %d, the gaps are %v", n, all)
		}
	}
}

func TestPatientCommandsLeaveSomeOfTheBurstToUrgentOnes(t *testing.T) {
	var p pace
	now := time.Unix(1_800_000_000, 0)
	for range 50 {
		now = now.Add(max(0, p.wait(now, patient, true)))
		p.note(now)
	}
	if wait := p.wait(now, urgent, true); wait != leastGap {
		t.Errorf("an urgent command waits %v", wait)
	}
}
