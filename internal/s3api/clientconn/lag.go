package clientconn

import (
	"fmt"
	"time"

	"mayfly/internal/metadata/catalog"
)

const (
	// ProvingTime is how long a connection's lag must stay steady before it is put down to its client's clock.
	ProvingTime = catalog.ClearlyLater * time.Second
	// doubtSeconds are added to ProvingTime if the connection was on time before, or clearly less late. Clocks seldom
	// jump, so that is more likely a proxy which sends delayed requests on a shared connection. See
	// journal/bugs/late-writes-share-a-connection.md.
	doubtSeconds = 20
)

// Lag is by how many seconds the dates of a connection's latest writes were before their arrival.
//
// A request that looks late was either held up, and perhaps given up, or comes from a client whose clock is behind. The
// latter must not be refused for ever. It can be told apart because it reads its answers and goes on using the
// connection, always just as far behind. So once the lag has been steady for ProvingTime, the connection's writes count
// as on time.
//
// An agent's connections are shared, so it keeps the lag of each of its clients itself (protocol.LagHeader).
type Lag struct {
	seconds int64
	since   int64 // the date of the first of those writes
	doubt   int64 // doubtSeconds once a write has been on time, or the lag has risen
	least   int64 // the smallest lag so far, since a growing queue raises it in small steps
}

// After returns the lag after one more write. One that is dated ahead of its arrival is on time too.
func (l Lag) After(signed, arrived int64) Lag {
	next := Lag{seconds: arrived - signed, since: signed, doubt: l.doubt, least: arrived - signed}
	if l.since != 0 {
		next.least = min(next.least, l.least)
	}
	hasRisen := next.seconds-next.least > catalog.ClearlyLater // whole seconds and a slight delay can make up a rise of 2
	if !next.isBehind() || hasRisen {
		next.doubt = doubtSeconds
	}
	change := next.seconds - l.seconds
	if next.isBehind() && l.since != 0 && change >= -1 && change <= 1 {
		next.seconds = l.seconds
		next.since = l.since
	}
	return next
}

func (l Lag) isBehind() bool { return l.seconds >= catalog.ClearlyLater }

// IsClockSkew reports whether the lag has been steady for so long that it is put down to the client's clock.
func (l Lag) IsClockSkew(signed int64) bool {
	return l.isBehind() && signed >= l.since+l.doubt+int64(ProvingTime/time.Second)
}

// String is the form in which an agent keeps a lag.
func (l Lag) String() string { return fmt.Sprint(l.seconds, " ", l.since, " ", l.doubt, " ", l.least) }

// ParseLag is the inverse of String.
func ParseLag(text string) (l Lag) {
	_, _ = fmt.Sscan(text, &l.seconds, &l.since, &l.doubt, &l.least) // anything else is as good as none
	return l
}
