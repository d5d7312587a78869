package function

import (
	"fmt"
	"time"

	"mayfly/internal/wire"
)

type demand struct {
	idleSince time.Time
	meanGap   time.Duration
	limitedAt time.Time
	start     time.Time
	flagged   bool
	mode      string
	g, w      int
}

func (d *demand) invoked(now time.Time, w wire.Wake) {
	fmt.Sscanf(w.Trial, "%s %d %d", &d.mode, &d.g, &d.w)
	d.start, d.flagged = now, w.Limited
	if w.Limited {
		d.limitedAt = now
	}
	d.wanted(now.Add(-w.Waited))
}

func (d *demand) wanted(at time.Time) {
	if d.idleSince.IsZero() {
		return
	}
	gap := min(max(at.Sub(d.idleSince), 0), 2*wire.CallInterval)
	d.meanGap += (gap - d.meanGap) / time.Duration(max(d.w, 1))
	d.idleSince = time.Time{}
}

func (d *demand) idle(now time.Time) {
	if d.idleSince.IsZero() {
		d.idleSince = now
	}
}

func (d *demand) stayUntil() time.Time {
	limited := d.start.Sub(d.limitedAt) < 10*time.Second
	callable := d.start.Add(wire.CallInterval - 5*time.Millisecond)
	g := time.Duration(d.g) * time.Millisecond
	switch {
	case d.mode == "flag" && d.flagged, d.mode == "always" && limited, d.mode == "gap" && limited && d.meanGap < g:
		return callable
	case d.mode == "linger" && limited:
		if t := d.idleSince.Add(g); t.Before(callable) {
			return t
		}
		return callable
	}
	return time.Time{}
}
