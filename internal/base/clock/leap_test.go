package clock

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func (c *Clock) hear(ahead time.Duration) {
	date := time.Now().Add(ahead).UTC().Format(http.TimeFormat)
	c.Note(time.Now(), &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Date": {date}}})
}

// A sync skips an edit of the same size that is older than the object's date.
func TestAGatewayThatStartsDuringALeapDatesNoWriteAhead(t *testing.T) {
	const leap = 14 * time.Minute
	for _, heardFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var member, gateway Clock
			member.hear(0)
			time.Sleep(time.Second)
			member.hear(leap)
			time.Sleep(leap / 2)
			if heardFirst {
				gateway.hear(leap)
			}
			gateway.Adopt(member.Memory())
			gateway.hear(leap)
			if ahead := time.Until(gateway.Steady()); ahead != 0 {
				t.Errorf("a write is dated %v ahead", ahead)
			}
			time.Sleep(leap/2 + time.Second)
			gateway.hear(leap)
			if ahead := time.Until(gateway.Steady()); ahead != leap {
				t.Errorf("once the leap has lasted, and older gateways follow it, a write is dated %v ahead", ahead)
			}
		})
	}
}

func TestAGatewayWhoseOwnClockIsWrongStillDatesByTheBuckets(t *testing.T) {
	const ahead = 14 * time.Minute
	for _, told := range []func() Memory{
		func() Memory { return Memory{} },
		func() Memory { return Memory{Steady: time.Now().Add(ahead)} },
	} {
		synctest.Test(t, func(t *testing.T) {
			var gateway Clock
			gateway.Adopt(told())
			gateway.hear(ahead)
			if got := time.Until(gateway.Steady()); got != ahead {
				t.Errorf("a write is dated %v ahead of the machine", got)
			}
		})
	}
}
