package peak

import (
	"cmp"
	"slices"
	"time"

	"mayfly/lab/bench/peak/traffic"
)

// floor returns the runs' reads as an ideal store would have served them: one that answers at once,
// and is held back only by each reader's own link. That link carries the read with the fewest bytes
// left first, and carries a file once for all the reads of it on that machine.
//
// That order is the best there is for small reads. Another could shorten the large ones, but only at their expense.
func (p pool) floor() (runs pool) {
	for _, run := range p {
		byMachine := map[int][]traffic.Record{}
		for _, r := range run.Records {
			if isRead(r) {
				byMachine[r.Machine] = append(byMachine[r.Machine], r)
			}
		}
		run.Records = nil
		for _, reads := range byMachine {
			run.Records = append(run.Records, throughOneLink(reads)...)
		}
		runs = append(runs, run)
	}
	return runs
}

// throughOneLink replaces the waits of one machine's reads.
func throughOneLink(reads []traffic.Record) []traffic.Record {
	type transfer struct {
		key  string
		left time.Duration
	}
	var queue []transfer // the shortest first
	var now time.Duration
	arrived := map[string]time.Duration{}
	carryUntil := func(until time.Duration) {
		for len(queue) > 0 && now+queue[0].left <= until {
			now += queue[0].left
			arrived[queue[0].key] = now
			queue = queue[1:]
		}
		if len(queue) > 0 {
			queue[0].left -= until - now
		}
		now = until
	}

	slices.SortFunc(reads, func(a, b traffic.Record) int { return cmp.Compare(a.Due, b.Due) })
	asked := map[string]bool{}
	for _, r := range reads {
		carryUntil(r.Due)
		if !asked[r.Key] {
			asked[r.Key] = true
			queue = append(queue, transfer{r.Key, time.Duration(r.Size * 8 / machineGbit)}) // a gigabit a second is a bit a nanosecond
			slices.SortFunc(queue, func(a, b transfer) int { return cmp.Compare(a.left, b.left) })
		}
	}
	carryUntil(now + 24*time.Hour)
	for i := range reads {
		reads[i].Wait = max(0, arrived[reads[i].Key]-reads[i].Due)
	}
	return reads
}
