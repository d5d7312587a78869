package s3api_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"mayfly/internal/s3api"
)

// audited returns an option for a gateway, and a function that gives what its access log was told of an answer.
func audited() (option func(*s3api.Config), lineOf func(answer) s3api.Served) {
	served := make(chan s3api.Served, 100)
	option = func(c *s3api.Config) { c.Audit = func(s s3api.Served) { served <- s } }
	return option, func(a answer) s3api.Served {
		for {
			if s := <-served; s.RequestID == a.header.Get("X-Amz-Request-Id") {
				return s
			}
		}
	}
}

func TestTheLogNamesWhatAKeyTriedToReach(t *testing.T) {
	logs, lineOf := audited()
	_, ada := withBucket(t, issuesKeys, logs)
	c := ada.assume(runOnly)
	if line := lineOf(c.do("PUT /bkt/run/k", "", "X-Amz-Copy-Source: bkt/private").is(denied)); line.CopySource != "bkt/private" {
		t.Errorf("a refused copy is logged with the source %q", line.CopySource)
	}
	line := lineOf(c.do("POST /bkt?delete", "<Delete><Object><Key>run/k</Key></Object><Object><Key>private</Key></Object></Delete>").is("200"))
	if fmt.Sprint(line.Deleted, line.Attempted) != "[run/k] [private]" {
		t.Errorf("logged as deleted: %v, and as attempted: %v", line.Deleted, line.Attempted)
	}
	// One that fails as a whole has no outcomes. If its client has hung up, it may have been committed.
	line = lineOf(c.do("POST /bkt?delete", "<Delete><Object><Key>run/k</Key></Object><Object></Object></Delete>").is("400 UserKeyMustBeSpecified"))
	if len(line.Deleted) > 0 || !slices.Contains(line.Attempted, "run/k") {
		t.Errorf("logged as deleted: %v, and as attempted: %v", line.Deleted, line.Attempted)
	}
}

// The line of an agent's block, and that of an expired key, name nothing but the expiring key itself.
func TestTheLogSaysWhoGotEachExpiringKey(t *testing.T) {
	logs, lineOf := audited()
	_, ada := withBucket(t, issuesKeys, logs)
	const form = "Action=AssumeRole&RoleArn=" + anyRole
	r := ada.request("POST /", form)
	key := aws.Credentials{AccessKeyID: "ada", SecretAccessKey: "ada-secret"}
	must(t, v4.NewSigner().SignHTTP(t.Context(), key, r, fmt.Sprintf("%x", sha256.Sum256([]byte(form))), "sts", "us-east-1", time.Now()))
	issued := ada.send(r).is("200")
	if line := lineOf(issued); line.IssuedKey != issued.all("AccessKeyId") || line.IssuedFrom != "ada" {
		t.Errorf("%s was issued, and the log has %+v", issued.all("AccessKeyId"), line)
	}
}

// It does not wait for the handler's end, but for its line in the log.
func TestADrainWaitsForAHandlerThatIsSlowToEnd(t *testing.T) {
	for operation, request := range map[string][2]string{
		"PutObject k []":     {"PUT /bkt/k", "x"},
		"DeleteObjects  [k]": {"POST /bkt?delete", "<Delete><Object><Key>k</Key></Object></Delete>"},
	} {
		synctest.Test(t, func(t *testing.T) {
			lines := make(chan s3api.Served, 10)
			var asked atomic.Int64
			c := newSite(t).gateway(func(config *s3api.Config) {
				config.Audit = func(line s3api.Served) { lines <- line }
				config.AllowWrite = func() error {
					if asked.Add(1) == 0 { // just before the commit
						time.Sleep(time.Hour)
					}
					return nil
				}
			})
			c.do("PUT /bkt", "").is("200")
			<-lines
			asked.Store(-2)
			go c.http.Do(c.request(request[0], request[1]))
			time.Sleep(time.Second)
			c.stop()
			time.Sleep(time.Minute)
			if len(lines) != 1 {
				t.Errorf("the server ended with %d lines for %s", len(lines), request[0])
			} else if line := <-lines; fmt.Sprintf("%s %s %v", line.Operation, line.Key, line.Attempted) != operation || line.User != "ada" || line.Code != "CutOff" {
				t.Errorf("%s is logged as %+v", request[0], line)
			}
			time.Sleep(2 * time.Hour)
			if len(lines) > 0 {
				t.Errorf("%s was logged after the server's end", request[0])
			}
		})
	}
}
