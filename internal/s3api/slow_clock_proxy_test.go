package s3api_test

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// Until then it is refused, as TestLateAttemptsOnNewConnectionsDoNotPassForASlowClock demands.
func TestASlowClockSucceedsOnNewConnectionsOnceItHasReachedTheOtherWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		other := time.Now().Add(-5 * time.Minute)
		c.sendAlone(c.signedAt(other, "PUT /bkt/k", "")).is("200")
		c.sendAlone(c.signedAt(other.Add(-time.Second), "DELETE /bkt/k", "")).is("503 ServiceUnavailable")
		c.sendAlone(c.signedAt(other, "DELETE /bkt/k", "")).is("204")
	})
}

// A proxy that has held a call's attempts up can deliver them at any pace, on one connection or on many. It may also have
// answered them with errors of its own, whose dates botocore then has in its ttl.
func TestNoLagPaceOrTTLMakesALateCallPassForASlowClock(t *testing.T) {
	for _, oneConnection := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			_, c := withBucket(t)
			c.do("PUT /bkt/k", "on time").is("200")
			conn := c.dial()
			in := bufio.NewReader(conn)
			for number := 1; number <= 25; number++ {
				r := c.attemptAt(time.Now().Add(-5*time.Minute), number, time.Now().Add(time.Minute))
				if !oneConnection {
					c.sendAlone(r).is("503 ServiceUnavailable")
					continue
				}
				must(t, r.Write(conn))
				receive(t, in).is("503 ServiceUnavailable")
			}
			c.do("GET /bkt/k", "").holds("on time")
		})
	}
}

// attemptAt is an attempt of botocore's at one PUT.
func (c client) attemptAt(date time.Time, number int, ttl time.Time) *http.Request {
	return c.signedAt(date, "PUT /bkt/k", "behind", "User-Agent: Boto3/1.43.11 md/Botocore#1.43.11", "Amz-Sdk-Invocation-Id: one",
		fmt.Sprintf("Amz-Sdk-Request: ttl=%s; attempt=%d; max=5", ttl.UTC().Format("20060102T150405Z"), number))
}

// refused returns the Date of the refusal that a slow clock's first attempt gets.
func (c client) refused() time.Time {
	refusal := c.sendAlone(c.attemptAt(time.Now().Add(-5*time.Minute), 1, time.Time{})).is("503 ServiceUnavailable")
	date, err := http.ParseTime(refusal.header.Get("Date"))
	must(c.t, err)
	return date
}

func TestASlowClockSucceedsAtTheAttemptThatEchoesItsRefusal(t *testing.T) {
	for _, readTimeout := range []time.Duration{time.Second, time.Minute, 10 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			_, c := withBucket(t)
			c.do("PUT /bkt/k", "on time").is("200")
			heard := c.refused()
			time.Sleep(20 * time.Second) // botocore's longest backoff
			c.sendAlone(c.attemptAt(time.Now().Add(-5*time.Minute), 2, heard.Add(readTimeout))).is("200")
			c.do("GET /bkt/k", "").holds("behind")
		})
	}
}

func TestAnEchoThatIsHeldUpUndoesNoLaterCall(t *testing.T) {
	const behind = 5 * time.Minute
	for name, later := range map[string]func(c client, heard time.Time){
		"by a right clock": func(c client, _ time.Time) { c.do("PUT /bkt/k", "later").is("200") },
		"with the same echo": func(c client, heard time.Time) {
			c.sendAlone(c.signedAt(time.Now().Add(-behind), "PUT /bkt/k", "later", "Amz-Sdk-Request: ttl="+heard.Format("20060102T150405Z"))).is("200")
		},
		"by the same clock, once that has passed the other write": func(c client, _ time.Time) {
			time.Sleep(behind - time.Minute)
			c.sendAlone(c.signedAt(time.Now().Add(-behind), "PUT /bkt/k", "later")).is("200")
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, c := withBucket(t)
				c.do("PUT /bkt/k", "on time").is("200")
				time.Sleep(time.Minute)
				heard := c.refused()
				held := c.attemptAt(time.Now().Add(-behind), 2, heard.Add(time.Minute))
				time.Sleep(2 * time.Second)
				later(c, heard)
				c.sendAlone(held).is("503 ServiceUnavailable")
				c.do("GET /bkt/k", "").holds("later")
			})
		})
	}
}

func TestAnEchoExcusesOnlyTheKeyForWhichItWasRefused(t *testing.T) {
	for name, w := range map[string]lateWrite{
		"copy":        {line: "PUT /bkt/k", headers: []string{"X-Amz-Copy-Source: bkt/source"}},
		"rename":      {line: "PUT /bkt/k?renameObject", headers: []string{"X-Amz-Rename-Source: source"}},
		"delete many": {line: "POST /bkt?delete", body: "<Delete><Object><Key>source</Key></Object><Object><Key>k</Key></Object></Delete>"},
	} {
		for _, heldUp := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", held up: ", heldUp), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					_, c := withBucket(t)
					behind := func() time.Time { return time.Now().Add(-time.Minute) }
					c.do("PUT /bkt/source", "another machine's").is("200")
					attempt := func(ttl string) *http.Request {
						return c.signedAt(behind(), w.line, w.body, append(w.headers, "User-Agent: Botocore/1.43", "Amz-Sdk-Request: ttl="+ttl)...)
					}
					heard, err := http.ParseTime(c.sendAlone(attempt("")).is("503 ServiceUnavailable").header.Get("Date"))
					must(t, err)
					echo := attempt(heard.Format("20060102T150405Z"))
					if !heldUp {
						c.sendAlone(echo).is("200")
						return
					}
					time.Sleep(8 * time.Second)
					c.sendAlone(c.signedAt(behind(), "PUT /bkt/k", "later")).is("200")
					c.sendAlone(echo).is("503 ServiceUnavailable")
					c.do("GET /bkt/k", "").holds("later")
				})
			})
		}
	}
}

// Such a client repeats at once, as AWS's SDK for Java does, and so only the delay of its refusals lets its date advance.
func TestAClockThatIsAFewSecondsBehindSucceedsWithinFourAttemptsAndNoProof(t *testing.T) {
	for behind := 500 * time.Millisecond; behind <= 6*time.Second; behind += 500 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			_, c := withBucket(t)
			c.do("PUT /bkt/k", "on time").is("200")
			for attempt := 1; c.sendAlone(c.signedAt(time.Now().Add(-behind), "PUT /bkt/k", "behind")).status != http.StatusOK; attempt++ {
				if attempt == 4 {
					t.Fatalf("a clock that is %v behind was refused four times", behind)
				}
			}
			c.do("GET /bkt/k", "").holds("behind")
		})
	}
}
