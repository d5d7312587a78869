package s3api_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"mayfly/internal/s3api"
	"mayfly/internal/s3api/users"
)

// signedAt is request, by a clock that shows the given time.
func (c client) signedAt(date time.Time, line, body string, headers ...string) *http.Request {
	r := c.as("").request(line, body, headers...)
	key := aws.Credentials{AccessKeyID: c.key, SecretAccessKey: c.key + "-secret"}
	must(c.t, v4.NewSigner().SignHTTP(c.t.Context(), key, r, "UNSIGNED-PAYLOAD", "s3", "us-east-1", date))
	return r
}

// sendAlone sends a request on a connection of its own, which stays open as a proxy's does.
func (c client) sendAlone(r *http.Request) answer {
	conn := c.dial()
	must(c.t, r.Write(conn))
	response, err := http.ReadResponse(bufio.NewReader(conn), r)
	must(c.t, err)
	return read(c.t, r.Method+" "+r.URL.Path, response)
}

// lateWrite is a request that would change the key "k".
type lateWrite struct {
	line, body string
	headers    []string
}

func lateWrites() map[string]lateWrite {
	return map[string]lateWrite{
		"put":         {line: "PUT /bkt/k", body: "given up"},
		"delete":      {line: "DELETE /bkt/k"},
		"copy":        {line: "PUT /bkt/k", headers: []string{"X-Amz-Copy-Source: bkt/source"}},
		"delete many": {line: "POST /bkt?delete", body: "<Delete><Object><Key>k</Key></Object></Delete>"},
	}
}

func TestAnEarlierAttemptAtACallIsRefusedAfterALaterOne(t *testing.T) {
	for name, w := range lateWrites() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, c := withBucket(t)
			c.do("PUT /bkt/source", "given up").is("200")
			date := time.Now()
			attempt := func(call string, number int) answer {
				numbering := []string{"Amz-Sdk-Invocation-Id: " + call, fmt.Sprintf("Amz-Sdk-Request: ttl=x; attempt=%d; max=5", number)}
				return c.sendAlone(c.signedAt(date, w.line, w.body, append(numbering, w.headers...)...))
			}
			succeeded := fmt.Sprint(attempt("a", 3).status)
			c.sendAlone(c.signedAt(date, "PUT /bkt/k", "later")).is("200")
			attempt("a", 1)
			attempt("a", 2)
			c.do("GET /bkt/k", "").is("200").holds("later")
			attempt("b", 1).is(succeeded)
			if c.do("GET /bkt/k", "").body == "later" {
				t.Error("another call changed nothing")
			}
		})
	}
}

func TestAWriteIsRefusedAfterOneThatWasSignedClearlyLater(t *testing.T) {
	for name, w := range lateWrites() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, c := withBucket(t)
			before := time.Now().Add(-time.Minute)
			c.sendAlone(c.signedAt(before, "PUT /bkt/source", "given up")).is("200")
			c.sendAlone(c.signedAt(before.Add(2*time.Second), "PUT /bkt/k", "later")).is("200")
			c.sendAlone(c.signedAt(before, w.line, w.body, w.headers...)).is("503 ServiceUnavailable")
			c.do("GET /bkt/k", "").is("200").holds("later")
		})
	}
}

func TestDatesRefuseNothingElse(t *testing.T) {
	_, c := withBucket(t, func(config *s3api.Config) {
		config.Users = append(config.Users, users.User{Name: "ada", AccessKey: "ada-too", SecretKey: "ada-too-secret"})
	})
	before := time.Now().Add(-time.Minute)
	c.sendAlone(c.signedAt(before, "PUT /bkt/k", "")).is("200")
	c.sendAlone(c.signedAt(before, "PUT /bkt/k", "the next by a slow clock")).is("200")
	c.do("PUT /bkt/k", "").is("200")
	c.sendAlone(c.signedAt(before, "PUT /bkt/other", "another key")).is("200")
	c.sendAlone(c.as("ada-too").signedAt(before, "PUT /bkt/k", "another signer")).is("200")
	c.sendAlone(c.signedAt(time.Now().Add(10*time.Minute), "PUT /bkt/k", "a fast clock")).is("200")
	c.do("PUT /bkt/k", "holds up nobody").is("200")
}

func TestASlowUploadIsNotRefusedForWhatWasSignedMeanwhile(t *testing.T) {
	_, c := withBucket(t)
	slow := c.signedAt(time.Now().Add(-time.Minute), "PUT /bkt/k", "slow", "Expect: 100-continue")
	conn := c.dial()
	in := bufio.NewReader(conn)
	sendHead(t, conn, slow)
	receive(t, in).is("100")
	c.do("PUT /bkt/k", "meanwhile").is("200")
	_, err := io.WriteString(conn, "slow")
	must(t, err)
	receive(t, in).is("200")
	c.do("GET /bkt/k", "").holds("slow")
}

// A proxy's pool may give one connection to two writes that it has held for equally long.
func TestTwoLateWritesOnAConnectionThatWasOnTimeAreBothRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		conn := c.dial()
		in := bufio.NewReader(conn)
		put := func(key string, late time.Duration) answer {
			must(t, c.signedAt(time.Now().Add(-late), "PUT /bkt/"+key, late.String()).Write(conn))
			return receive(t, in)
		}
		put("other", 0).is("200")
		put("k", 0).is("200")
		put("other", time.Minute).is("503 ServiceUnavailable")
		put("k", time.Minute).is("503 ServiceUnavailable")
		c.do("GET /bkt/k", "").holds("0s")
	})
}

// A proxy that holds every request delivers just these, after their client has given them all up.
func TestLateAttemptsOnNewConnectionsDoNotPassForASlowClock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		c.do("PUT /bkt/k", "on time").is("200")
		for attempt := 1; attempt <= 3; attempt++ {
			r := c.signedAt(time.Now().Add(-5*time.Minute), "DELETE /bkt/k", "", "Amz-Sdk-Invocation-Id: one", fmt.Sprint("Amz-Sdk-Request: attempt=", attempt))
			c.sendAlone(r).is("503 ServiceUnavailable")
		}
		c.do("GET /bkt/k", "").holds("on time")
	})
}

// A proxy that speaks HTTP may send what it has held up on one connection.
func TestLateWritesOnOneConnectionDoNotVouchForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		c.do("PUT /bkt/k", "later").is("200")
		conn := c.dial()
		in := bufio.NewReader(conn)
		before := time.Now().Add(-time.Minute)
		for range 2 {
			must(t, c.signedAt(before, "DELETE /bkt/k", "").Write(conn))
			receive(t, in).is("503 ServiceUnavailable")
		}
	})
}

func TestClientsWhoseDatesAreEarlyByHabitAreNotRefused(t *testing.T) {
	_, c := withBucket(t)
	later := time.Now().Add(-time.Minute)
	for agent, early := range map[string]time.Duration{"htslib/1.16": time.Minute, "aws-sdk-go-v2/1.39": time.Second} {
		c.sendAlone(c.signedAt(later, "PUT /bkt/k", "")).is("200")
		c.sendAlone(c.signedAt(later.Add(-early), "DELETE /bkt/k", "", "User-Agent: "+agent)).is("204")
	}
}

// Its part is dated by the store's clock, which says nothing about the order of two dates of the client's.
func TestACompleteByASlowClockUndoesNoLaterCallOfThatClock(t *testing.T) {
	for agent, want := range map[string]string{"Botocore/1.43": "503 ServiceUnavailable", "htslib/1.16": "200"} {
		_, c := withBucket(t)
		upload := "/bkt/k?uploadId=" + c.do("POST /bkt/k?uploads", "").is("200").all("UploadId")
		signed := time.Now().Add(-time.Minute)
		c.sendAlone(c.signedAt(signed, "PUT "+upload+"&partNumber=1", "part")).is("200")
		c.sendAlone(c.signedAt(signed.Add(6*time.Second), "PUT /bkt/k", "later")).is("200")
		parts := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etagOf("part") + "</ETag></Part></CompleteMultipartUpload>"
		c.sendAlone(c.signedAt(signed, "POST "+upload, parts, "User-Agent: "+agent)).is(want) // htslib uses one date for a minute
	}
}

func TestALateCopyThatMovesBytesTakesNoLaterSource(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		c.do("PUT /bkt/source", "later").is("200")
		late := c.signedAt(time.Now().Add(-time.Minute), "PUT /bkt/k", "", "X-Amz-Copy-Source: bkt/source", "X-Amz-Checksum-Algorithm: SHA1")
		c.sendAlone(late).is("503 ServiceUnavailable")
	})
}

func TestAWriteThatIsNotUnderstoodStillShowsItsConnectionToBeOnTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		c.do("PUT /bkt/k", "on time").is("200")
		conn := c.dial()
		in := bufio.NewReader(conn)
		send := func(line string, late time.Duration) answer {
			must(t, c.signedAt(time.Now().Add(-late), line, "").Write(conn))
			return receive(t, in)
		}
		send("PUT /bkt?replication", 0).is("501 NotImplemented")
		send("PUT /bkt/k", time.Minute).is("503 ServiceUnavailable")
		send("PUT /bkt/k", time.Minute).is("503 ServiceUnavailable")
		c.do("GET /bkt/k", "").holds("on time")
	})
}
