package validate

import (
	"fmt"
	"net/http"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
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

// dateSlack covers the checker's own clock, which need not be the bucket's. The wrong clocks of a run are minutes off.
const dateSlack = time.Minute

// checkDates demands that the bucket's clock had each read's Last-Modified between the run's start and that read.
func (v *Verdict) checkDates(h *history.History) {
	start, _ := time.Parse(time.RFC3339Nano, h.Start) // without it, no date is judged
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
		if op.Modified.Equal(op.IfModifiedSince) {
			v.Dates.SameSecond++
		}
		if start.IsZero() {
			continue
		}
		dated := op.Modified.Sub(start)
		if dated > op.Return+dateSlack {
			v.Dates.Skewed++
		}
		if behind, ahead := bucketsSkew(h.Faults, op.Return); dated < behind-dateSlack || dated > op.Return+ahead+dateSlack {
			v.breach(RuleBucketsClock, op, fmt.Sprintf("dated %v after the run's start", dated))
		}
	}
}

// bucketsSkew returns how far the bucket's clock has been set back and ahead, until some time.
func bucketsSkew(faults []history.Fault, until history.Time) (behind, ahead time.Duration) {
	for _, f := range faults {
		if f.Role == labapi.RoleBacking && f.Action == labapi.Skew && f.Asked <= until {
			behind = min(behind, time.Duration(f.ByS)*time.Second)
			ahead = max(ahead, time.Duration(f.ByS)*time.Second)
		}
	}
	return behind, ahead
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
