package s3api_test

import (
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/sts"

	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
	"mayfly/test/memnet"
)

const (
	bobEntry = `{"name": "bob", "access_key": "bob", "secret_key": "bob-secret"}`
	deleteK  = "<Delete><Object><Key>k</Key></Object></Delete>"
)

func ci(fields string) string {
	return `[{` + adaFields + `}, ` + bobEntry + `, {"access_key": "ci", "secret_key": "ci-secret", ` + fields + `}]`
}

// doLate calls meanwhile once the request has been admitted, and before its body is sent.
func (c client) doLate(line, body string, meanwhile func(), headers ...string) answer {
	c.t.Helper()
	r := c.request(line, body, append(headers, "Expect: 100-continue")...)
	r.Body = io.NopCloser(io.MultiReader(onRead(meanwhile), strings.NewReader(body)))
	c.http = &http.Client{Transport: &http.Transport{DialContext: memnet.Dial, ExpectContinueTimeout: time.Minute, DisableKeepAlives: true}}
	return c.send(r)
}

func TestAChangeIsJudgedByTheRightsOfItsCommit(t *testing.T) {
	const before, refused = `"name": "ci", "buckets": ["bkt"]`, "503 ServiceUnavailable"
	_, ada := withBucket(t, issuesKeys)
	for after, want := range map[string]string{
		before + `, "read_only": true`:              refused,
		`"name": "ci", "buckets": ["other"]`:        refused,
		`"name": "ci"`:                              refused,
		`"name": "other", "buckets": ["bkt"]`:       refused,
		`"name": "ci", "buckets": ["bkt", "other"]`: "200",
	} {
		ada.reload(ci(before))
		ada.do("PUT /bkt/k", "x").is("200")
		ada.as("ci").doLate("POST /bkt?delete", deleteK, func() { ada.reload(ci(after)) }).is(want)
		if want == refused {
			ada.do("GET /bkt/k", "").holds("x")
		}
	}
	ada.reload(adaWithRole(""))
	ada.assume("").doLate("PUT /bkt/k", "y", func() { ada.reload(adaWithRole(`, "policy": ` + runOnly)) }).is(refused)
}

func TestAKeyThatExpiresBeforeItsCommitChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, ada := withBucket(t, issuesKeys)
		brief, err := ada.tryAssume(sts.AssumeRoleInput{DurationSeconds: new(int32(3))})
		must(t, err)
		brief.doLate("PUT /bkt/k", "x", func() { time.Sleep(time.Until(brief.expiring.Expires)) })
		ada.do("GET /bkt/k", "").is("404 NoSuchKey")
	})
}

func TestAGuestCannotUndoItsRemoval(t *testing.T) {
	const regain = "<AccessControlPolicy><AccessControlList><Grant><Grantee><ID>bob</ID></Grantee>" +
		"<Permission>FULL_CONTROL</Permission></Grant></AccessControlList></AccessControlPolicy>"
	_, ada := withBucket(t)
	ada.do("PUT /bkt/k", "x").is("200")
	for line, body := range map[string]string{"PUT /bkt?acl": regain, "PUT /bkt/k": "y", "POST /bkt?delete": deleteK} {
		ada.do("PUT /bkt?acl", "", "X-Amz-Grant-Full-Control: id=bob").is("200")
		ada.as("bob").doLate(line, body, func() { ada.do("PUT /bkt?acl", "", "X-Amz-Acl: private").is("200") }).is("503 ServiceUnavailable")
		ada.as("bob").do("GET /bkt", "").is(denied)
		ada.do("GET /bkt/k", "").holds("x")
	}
}

func TestATicketEndsWithTheRightToRead(t *testing.T) {
	_, ada := withBucket(t, issuesKeys, servesAgents)
	ada.do("PUT /bkt/k", strings.Repeat("x", 100_000)).is("200")
	resume := func(reader client, users, want string) {
		t.Helper()
		text := reader.do("GET /bkt/k", "", protocol.HolderHeader+": bob").is("200").header.Get(protocol.TicketHeader)
		ada.reload(users)
		ada.as("bob").do("POST "+protocol.ResumePath, text, fromTheStart).is(want)
	}
	const before = `"name": "ci", "buckets": ["bkt"], "roles": [{"name": "any"}]`
	for after, want := range map[string]string{
		before + `, "read_only": true`:                           "200",
		strings.Replace(before, "bkt", "other", 1):               denied,
		`"name": "ci", "roles": [{"name": "any"}]`:               denied,
		before[:len(before)-2] + `, "policy": ` + runOnly + `}]`: denied,
	} {
		ada.reload(ci(before))
		resume(ada.as("ci").assume(""), ci(after), want)
	}
}

func TestAnIssuedKeyEndsWithTheRightToIssueIt(t *testing.T) {
	_, ada := withBucket(t, issuesKeys)
	issued := ada.assume("")
	issued.do("GET /bkt", "").is("200")
	ada.reload(`[{` + adaFields + `, "roles": []}]`)
	issued.do("GET /bkt", "").is("403 InvalidAccessKeyId")
}

func TestAKeyThatMayOnlyWriteCannotGuessAtETags(t *testing.T) {
	_, ada := withBucket(t, issuesKeys)
	writer := ada.assume(allowing(`"s3:PutObject"`, `"*"`))
	writer.do("PUT /bkt/k", "positive", "If-None-Match: *").is("200")
	writer.do("PUT /bkt/k", "x", "If-None-Match: "+etagOf("positive")).is(denied)
	writer.do("PUT /bkt/k", "x", "If-None-Match: *, "+etagOf("negative")).is(denied)
}

func TestAHungReadOfTheUsersFileIsReportedAndLeftBehind(t *testing.T) {
	t.Parallel()
	_, ada := withBucket(t)
	path := filepath.Join(t.TempDir(), "users.json")
	must(t, syscall.Mkfifo(path, 0o600))
	silent, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer silent.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() { _ = ada.server.Users().Watch(ctx, path) }()
	await := func(what string, holds func() bool) {
		for end := time.Now().Add(30 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatal(what)
			}
		}
	}
	await("nothing is reported", func() bool { return ada.server.Users().Err() != nil })
	must(t, os.WriteFile(path+".new", []byte("["+bobEntry+"]"), 0o600))
	must(t, os.Rename(path+".new", path))
	await("nothing is revoked", func() bool { return ada.do("GET /", "").status == http.StatusForbidden })
}

func TestAStrangerCannotTellWhichRolesExist(t *testing.T) {
	issuer := httptest.NewServer(http.NotFoundHandler())
	defer issuer.Close()
	_, ada := withBucket(t, issuesKeys)
	ada.reload(adaWithRole(`, "issuer": "` + issuer.URL + `", "audience": "a", "subject": "*"`))
	claims := base64.RawURLEncoding.EncodeToString([]byte(`{"iss": "` + issuer.URL + `", "aud": ["b", "a"]}`))
	for token, want := range map[string]string{"junk": "400 InvalidIdentityToken", "e30." + claims + ".AA": "400 IDPCommunicationError"} {
		for _, role := range []string{"any", "absent"} {
			ada.bare("POST /", "Action=AssumeRoleWithWebIdentity&RoleArn="+role+"&WebIdentityToken="+token).is(want)
		}
	}
}

func TestAGuestThatMayOnlyWriteCannotGuessAtETags(t *testing.T) {
	_, ada := withBucket(t)
	ada.do("PUT /bkt?acl", "", "X-Amz-Grant-Write: id=bob").is("200")
	ada.do("PUT /bkt/k", "positive").is("200")
	bob := ada.as("bob")
	bob.do("PUT /bkt/k", "x", "If-None-Match: "+etagOf("positive")).is(denied)
	bob.do("PUT /bkt/k", "x", "If-Match: "+etagOf("negative")).is(denied)
	bob.do("POST /bkt?delete", "<Delete><Object><Key>k</Key><ETag>0</ETag></Object></Delete>").says("Code: AccessDenied")
	bob.do("PUT /bkt/new", "x", "If-None-Match: *").is("200")
}

func TestOnlyOneBatchThatIsDearToJudgeIsServedAtATime(t *testing.T) {
	rig := newLinkRig(t) // whose bucket can hold a batch up
	ada := newSite(t).gateway(issuesKeys, func(c *s3api.Config) { c.Linked = rig.links })
	c := ada.assume(allowing(`"s3:DeleteObject"`, strings.Repeat(`"arn:aws:s3:::*?b*",`, 90)+`"arn:aws:s3:::refs/k"`))
	batch := "<Delete><Object><Key>k</Key></Object>" + strings.Repeat("<Object><Key>"+strings.Repeat("a", 1024)+"</Key></Object>", 30) + "</Delete>"
	var first atomic.Bool
	rig.onRequest(func(http.ResponseWriter, *http.Request) bool {
		if !first.Swap(true) {
			c.do("POST /refs?delete", strings.Replace(batch, ">k<", ">other<", 1)).is("503 SlowDown")
			c.do("POST /refs?delete", "<Delete><Object><Key>other</Key></Object></Delete>").is("200")
		}
		return false
	})
	c.do("POST /refs?delete", batch).is("200")
	c.do("POST /refs?delete", batch).is("200")
}
