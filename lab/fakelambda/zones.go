package fakelambda

import (
	"errors"
	"net/http"
	"net/netip"
	"time"

	"mayfly/internal/base/sleep"
)

// cutPoll is how often a call that is cut off looks whether it still is.
const cutPoll = 20 * time.Millisecond

var errZoneDown = errors.New("the function's zone is down")

// awaitZones holds a call, or its answer, while the caller's zone or the function's is cut off. It is
// false if the caller leaves meanwhile.
func (f *fleet) awaitZones(r *http.Request, function string) bool {
	zones := &f.switches.Zones
	caller, _ := netip.ParseAddrPort(r.RemoteAddr)
	from, to := zones.OfAddress(caller), zones.OfName(function)
	for zones.IsCut(from) || zones.IsCut(to) {
		sleep.For(r.Context(), cutPoll)
		if r.Context().Err() != nil {
			return false
		}
	}
	return true
}

func (f *fleet) inDeadZone(function string) bool {
	return f.switches.Zones.IsDead(f.switches.Zones.OfName(function))
}
