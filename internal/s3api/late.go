package s3api

// This file refuses a write whose date shows it to be late, and lets a client whose clock is behind prove that it is not.
//
// A slow clock and a proxy that holds requests up produce the same dates, lags and pace. The only difference is that a
// client with a slow clock hears our refusal before it sends its next attempt. So nothing but an echo of that refusal is
// believed. The Go SDK gives one by itself, since it signs by the Date of the last answer. botocore keeps its own clock,
// but sends that Date plus its read timeout as the "ttl" of the call's next attempts. See journal/slow-clocks.md.

import (
	"errors"
	"strings"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/syntax"
)

// lateHold is how long a refusal without a stamp is delayed. SDKs repeat a call within milliseconds, and would
// otherwise use up their attempts before a clock that is a few seconds behind has passed the other write's date.
const lateHold = catalog.ClearlyLater * time.Second

// We do not know a client's read timeout, so a true Date in a ttl could not be told from that of a proxy's own error.
// botocore's refusal therefore has a stamp as its Date: a day after the year 3000, which counts the second in which the
// other write was signed. A timeout of under a day leaves that day as it is.
const (
	firstStamp = 32503680000 // 1 January 3000, in Unix seconds
	stampDays  = 1 << 21     // so a stamp recurs after 24 days, and none is beyond the year 9999
	day        = 24 * 60 * 60
	stampSlack = time.Hour // the other write may have been dated by a gateway whose clock is ahead
)

func stampOf(date time.Time) time.Time {
	return time.Unix(firstStamp+date.Unix()%stampDays*day, 0)
}

// dateInStamp is the inverse of stampOf, for a stamp in a ttl. It returns a date no later than stampSlack after arrived.
func dateInStamp(ttl string, arrived time.Time) (date time.Time, found bool) {
	echo, err := time.Parse(amzDateLayout, ttl)
	if err != nil || echo.Unix() < firstStamp {
		return date, false
	}
	latest := arrived.Add(stampSlack).Unix()
	return time.Unix(latest-(latest-(echo.Unix()-firstStamp)/day)%stampDays, 0), true
}

// prepareLateRefusal does nothing unless err refuses a write as late.
func (c *call) prepareLateRefusal(err error) {
	if !errors.Is(err, object.ErrSuperseded) {
		return
	}
	gone := c.checkWaiting() // it also reads the rest of the body, so that the connection can be used again
	c.set(protocol.LateHeader, "1")
	agent := strings.ToLower(c.r.UserAgent())
	if date, known := c.change.LateFor(); known && (strings.Contains(agent, "botocore") || strings.HasPrefix(agent, "aws-cli/")) {
		c.set("Date", syntax.HTTPTime(stampOf(date)))
	} else if gone == nil {
		sleep.For(c.ctx, time.Until(c.start.Add(lateHold)))
	}
}
