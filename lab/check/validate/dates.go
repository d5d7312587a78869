package validate

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"mayfly/lab/check/history"
)

// Dates counts what the clients that ask by date, and the days that passed, have shown.
type Dates struct {
	NotModified int // answers of 304
	// SameSecond counts the answers in full to a client that quoted the version's own date.
	SameSecond int
	// Skewed counts the reads of a version that is dated over a minute in the future.
	Skewed int
	// Passed and Refused count the other conditions by date.
	Passed, Refused int
	Expired         int // reads that found an aging object gone
}

func (d Dates) String() string {
	return fmt.Sprintf("%d answers of 304, %d in full for a shared second, %d dated by a fast clock; %d other conditions by date held, and %d did not; "+
		"%d reads of objects that had aged away", d.NotModified, d.SameSecond, d.Skewed, d.Passed, d.Refused, d.Expired)
}

// checkDates holds each read's Last-Modified against those of the key's reads that ended before it began.
func (v *Verdict) checkDates(h *history.History) {
	start, _ := time.Parse(time.RFC3339Nano, h.Start) // without it, no date counts as skewed
	byKey := map[string][]*history.Op{}
	for i := range h.Ops {
		op := &h.Ops[i]
		if op.Status == http.StatusNotModified {
			v.Dates.NotModified++
		}
		if op.ByDate && op.Outcome == history.Done {
			v.Dates.Passed++
		}
		if op.ByDate && op.Outcome == history.Refused {
			v.Dates.Refused++
		}
		if op.Modified.IsZero() || op.Linked() { // a linked bucket dates its own objects
			continue
		}
		byKey[op.Key] = append(byKey[op.Key], op)
		if op.Modified.Equal(op.IfModifiedSince) {
			v.Dates.SameSecond++
		}
		if !start.IsZero() && op.Modified.Sub(start) > op.Return+time.Minute {
			v.Dates.Skewed++
		}
	}
	for _, reads := range byKey {
		v.checkDatesOfKey(reads)
	}
}

func (v *Verdict) checkDatesOfKey(reads []*history.Op) {
	ended := slices.SortedFunc(slices.Values(reads), func(a, b *history.Op) int { return cmp.Compare(a.Answer, b.Answer) })
	slices.SortFunc(reads, func(a, b *history.Op) int { return cmp.Compare(a.Call, b.Call) })
	var latest time.Time
	for _, op := range reads {
		for ; len(ended) > 0 && ended[0].Answer < op.Call; ended = ended[1:] {
			if ended[0].Modified.After(latest) {
				latest = ended[0].Modified
			}
		}
		if op.Modified.Before(latest) {
			v.breach(RuleDatesRise, op, fmt.Sprintf("dated %v before an earlier read's version", latest.Sub(op.Modified)))
		}
	}
}

// checkDays is for a phase in which a rule expires objects after a day. As on S3 the day is
// rounded up to a midnight, so they go within two.
func (v *Verdict) checkDays(h *history.History, days history.Phase) {
	written := map[string]*history.Op{}
	for i := range h.Ops {
		op := &h.Ops[i]
		put := written[op.Key]
		switch {
		case op.Ages && op.Outcome == history.Done:
			written[op.Key] = op
		case put == nil || op.Call > days.To:
		case op.Outcome == history.Absent && op.Return < put.Call+days.Day:
			v.breach(RuleDaysPass, op, "expired within its day")
		case op.Outcome == history.Absent:
			v.Dates.Expired++
		case op.Outcome == history.Done && op.Call > put.Return+2*days.Day+recoveryLimit:
			v.breach(RuleDaysPass, op, "still there after two days")
		}
	}
	if days.TombstonesLeft > 0 {
		v.add(RuleDaysPass, days.To, fmt.Sprintf("%d of the first day's %d tombstones are left", days.TombstonesLeft, days.Tombstones))
	}
	if days.Tombstones == 0 || v.Dates.Expired == 0 {
		v.add(RuleEvidence, 0, fmt.Sprintf("%d orphans were condemned on the first day, and %d reads found an object expired", days.Tombstones, v.Dates.Expired))
	}
}
