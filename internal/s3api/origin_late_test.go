package s3api_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// TestDatesRefuseNothingElse lets such a write through, for a client whose clock is slow. A fix must change that.
func TestAClearlyLateWriteUndoesNoCallThatWasSignedASecondLater(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		signed := time.Now().Add(-10 * time.Second)
		held := c.signedAt(signed, "PUT /bkt/k", "given up")
		c.sendAlone(c.signedAt(signed.Add(time.Second), "DELETE /bkt/k", "")).is("204")
		c.sendAlone(held).is("503 ServiceUnavailable")
		c.do("GET /bkt/k", "").is("404 NoSuchKey")
	})
}

func TestAPromptRequestOfTheGoSDKMayBeTwoSecondsEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSite(t).gateway()
		c.do("PUT /bkt", "").is("200")
		c.do("PUT /bkt/k", "").is("200")
		c.send(c.signedAt(time.Now().Add(-2*time.Second), "DELETE /bkt/k", "", "User-Agent: aws-sdk-go-v2/1.39")).is("204")
	})
}

func TestAHeldWriteOfAFastClockUndoesNoLaterCallOfThatClock(t *testing.T) {
	for _, heldFor := range []time.Duration{10 * time.Second, 57 * time.Second, 63 * time.Second, 10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			_, c := withBucket(t)
			held := c.signedAt(time.Now().Add(time.Minute), "PUT /bkt/k", "given up")
			time.Sleep(6 * time.Second)
			c.sendAlone(c.signedAt(time.Now().Add(time.Minute), "DELETE /bkt/k", "")).is("204")
			time.Sleep(heldFor - 6*time.Second)
			c.sendAlone(held).is("503 ServiceUnavailable")
			c.do("GET /bkt/k", "").is("404 NoSuchKey")
		})
	}
}

// echo sends a request as botocore does, and returns the attempt that follows its refusal.
func (c client) echo(lead time.Duration, w lateWrite) *http.Request {
	attempt := func(ttl string) *http.Request {
		return c.signedAt(time.Now().Add(lead), w.line, w.body, append(w.headers, "User-Agent: Botocore/1.43", "Amz-Sdk-Request: ttl="+ttl)...)
	}
	heard, err := http.ParseTime(c.sendAlone(attempt("")).is("503 ServiceUnavailable").header.Get("Date"))
	must(c.t, err)
	return attempt(heard.Format("20060102T150405Z"))
}

func TestAnEchoOfAFastClocksWritePassesItAndNoLaterOne(t *testing.T) {
	put := lateWrite{line: "PUT /bkt/k", body: "later"}
	for _, lead := range []time.Duration{-time.Minute, time.Minute} {
		for _, later := range []func(client){
			func(c client) { c.do(put.line, put.body).is("200") },
			func(c client) { c.sendAlone(c.echo(lead, put)).is("200") },
		} {
			synctest.Test(t, func(t *testing.T) {
				_, c := withBucket(t)
				c.sendAlone(c.signedAt(time.Now().Add(10*time.Minute), "PUT /bkt/k", "by a faster clock")).is("200")
				held := c.echo(lead, lateWrite{line: "DELETE /bkt/k"})
				time.Sleep(max(lead, 0) + 5*time.Second)
				later(c)
				c.sendAlone(held).is("503 ServiceUnavailable")
				c.do("GET /bkt/k", "").holds("later")
			})
		}
	}
}

func TestAnEchoExcusesSeveralKeysUntilOneIsWrittenAgain(t *testing.T) {
	for _, w := range []lateWrite{
		{line: "PUT /bkt/k", headers: []string{"X-Amz-Copy-Source: bkt/source"}},
		{line: "POST /bkt?delete", body: "<Delete><Object><Key>source</Key></Object><Object><Key>k</Key></Object></Delete>"},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, c := withBucket(t)
			c.do("PUT /bkt/k", "another machine's").is("200")
			time.Sleep(10 * time.Second)
			c.do("PUT /bkt/source", "another machine's").is("200")
			held := c.echo(-time.Minute, w)
			c.sendAlone(c.echo(-time.Minute, lateWrite{line: "PUT /bkt/k", body: "later"})).is("200") // still dated before the source
			c.sendAlone(held).is("503 ServiceUnavailable")
			c.do("GET /bkt/k", "").holds("later")
			c.sendAlone(c.echo(-time.Minute, w)).is("200")
		})
	}
}

func TestAHeldWriteOfAClockThatIsASecondAheadUndoesNoLaterCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		held := c.signedAt(time.Now().Add(time.Second), "PUT /bkt/k", "given up")
		time.Sleep(2 * time.Second)
		c.sendAlone(c.signedAt(time.Now().Add(time.Second), "DELETE /bkt/k", "")).is("204")
		time.Sleep(time.Second)
		c.sendAlone(held).is("503 ServiceUnavailable")
	})
}
