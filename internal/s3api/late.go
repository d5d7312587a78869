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
	"mayfly/internal/store"
)

// lateHold is how long a refusal without a stamp is delayed. SDKs repeat a call within milliseconds, and would
// otherwise use up their attempts before a clock that is a few seconds behind has passed the other write's date.
const lateHold = catalog.ClearlyLater * time.Second

// We do not know a client's read timeout, so a true Date in a ttl could not be told from that of a proxy's own error.
// botocore's refusal therefore has a stamp as its Date: a day after the year 3000, whose number stands for the writes that the
// request was late for. A timeout of under a day leaves that day as it is, and no stamp is beyond the year 9999.
const (
	firstStamp = 32503680000 // 1 January 3000, in Unix seconds
	day        = 24 * 60 * 60
)

func stampOf(rivals store.Rivals) time.Time { return time.Unix(firstStamp+int64(rivals)*day, 0) }

// rivalsIn is the inverse of stampOf, for a stamp in a ttl. It returns zero for any other text.
func rivalsIn(ttl string) store.Rivals {
	echo, err := time.Parse(amzDateLayout, ttl)
	if err != nil || echo.Unix() < firstStamp {
		return 0
	}
	return store.Rivals((echo.Unix() - firstStamp) / day)
}

// prepareLateRefusal does nothing unless err refuses a write as late.
func (c *call) prepareLateRefusal(err error) {
	if !errors.Is(err, object.ErrSuperseded) {
		return
	}
	gone := c.checkWaiting() // it also reads the rest of the body, so that the connection can be used again
	c.set(protocol.LateHeader, "1")
	agent := strings.ToLower(c.r.UserAgent())
	if rivals := c.change.LateFor(); rivals != 0 && (strings.Contains(agent, "botocore") || strings.HasPrefix(agent, "aws-cli/")) {
		c.set("Date", syntax.HTTPTime(stampOf(rivals)))
	} else if gone == nil {
		sleep.For(c.ctx, time.Until(c.start.Add(lateHold)))
	}
}
