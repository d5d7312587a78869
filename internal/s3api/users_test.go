package s3api_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/sts"

	"mayfly/internal/base/knownissue"
)

const adaFields = `"name": "ada", "access_key": "ada", "secret_key": "ada-secret"`

// reload has a gateway read a users file once.
func (c client) reload(text string) {
	path := filepath.Join(c.t.TempDir(), "users.json")
	must(c.t, os.WriteFile(path, []byte(text), 0o600))
	ended, end := context.WithCancel(c.t.Context())
	end()
	must(c.t, c.server.Users().Watch(ended, path))
}

func adaWithRole(fields string) string {
	return `[{` + adaFields + `, "roles": [{"name": "any"` + fields + `}]}]`
}

// settle has a gateway read a users file, and read the same again when it no longer passes for half written.
func (c client) settle(text string) {
	c.server.Users().Update([]byte(text), nil, time.Now())
	c.server.Users().Update([]byte(text), nil, time.Now().Add(5*time.Second))
}

func TestAUsersFileThatIsBeingWrittenChangesNothing(t *testing.T) {
	_, ada := withBucket(t)
	whole := `[{` + adaFields + `}, ` + bobEntry + `]`
	for end := range len(whole) {
		ada.reload(whole[:end])
		ada.as("bob").do("GET /", "").is("200")
		if ada.server.Users().Err() == nil {
			t.Errorf("%s is not reported", whole[:end])
		}
		ada.reload(whole)
	}
	ada.reload(`[]`)
	must(t, ada.server.Users().Err())
	ada.do("GET /", "").is("403 InvalidAccessKeyId")
}

func TestABrokenUsersFileGrantsNothingAndStillRevokes(t *testing.T) {
	const eve = `{"name": "eve", "access_key": "eve", "secret_key": "eve-secret"}`
	_, ada := withBucket(t)
	for _, text := range []string{
		`[{` + adaFields + `}] leftovers`, `[{` + adaFields + `},]`, `[{` + adaFields + `,}]`,
		adaWithRole(`, "policy": {"Statement": []}`), adaWithRole(`}, {"name": "any"`),
		adaWithRole(`, "issuer": "https://id.example", "audience": "a"`),
		adaWithRole(`, "issuer": "http://id.example", "audience": "a", "subject": "*"`),
		`[` + eve + ` {` + adaFields + `}]`, `{"users": [{` + adaFields + `}, ` + eve + `]}`,
		`[{` + adaFields + "},\n// " + bobEntry + "\n]", `[{` + adaFields + "},\n# " + bobEntry + "\n]", `[/* ` + bobEntry + `, */ {` + adaFields + `}]`,
		`[{` + adaFields + `}, {"name": "bob", "access_key": "bob", "secret_key": "rotated"},]`,
		"\ufeff[{" + adaFields + "},\r\n]",
		"see [OPS-12]\n[{" + adaFields + `}]`, `"buckets": ["a"], [{` + adaFields + `}]`,
		`[{` + adaFields + `}, {"disabled": [` + bobEntry + `]}]`, `[[` + bobEntry + `], {` + adaFields + `}]`,
		`[{` + adaFields + "}]\nrevoked: [" + bobEntry + `]`, `[{` + adaFields + "}]\n" + bobEntry, bobEntry + "\n[{" + adaFields + `}]`,
	} {
		ada.reload(`[{` + adaFields + `}, ` + bobEntry + `]`)
		ada.as("bob").do("GET /", "").is("200")
		ada.settle(text)
		t.Log(text)
		ada.do("PUT /bkt/k", "").is("200")
		ada.as("bob").do("GET /", "").is("403 InvalidAccessKeyId")
		ada.as("eve").do("GET /", "").is("403 InvalidAccessKeyId")
		if ada.server.Users().Err() == nil {
			t.Errorf("%s is not reported", text)
		}
	}
	for _, text := range []string{ // nobody can say what these give to ada
		``, `null`, `[{` + adaFields, `[` + eve + `, ` + adaFields + `}]`, `[{` + adaFields + `, "role": []}]`, `[{` + adaFields + `, "read_onyl": true}]`,
		`[{` + adaFields + `, "buckets": null}]`, `[{` + adaFields + `, "read_only": null}]`, `[{` + adaFields + `, "roles": null}]`,
		adaWithRole(`, "policy": null`), `[{` + adaFields + `, "comment": "bob", "was": "bob-secret"}]`,
		`[{` + adaFields + `}, "read_only": true}]`, `[{` + adaFields + `}, {` + adaFields + `, "read_only": yes}]`, `[-- {` + adaFields + "}\n]",
		`[` + bobEntry + `] [{` + adaFields + `}]`, `[] ` + bobEntry,
		`{"revoked": [` + bobEntry + `], "users": [{` + adaFields + `}]}`, adaWithRole(`, "max_seconds": 0`),
	} {
		ada.reload(`[{` + adaFields + `}, ` + bobEntry + `]`)
		ada.settle(text)
		t.Log(text)
		for _, key := range []string{"ada", "bob", "eve"} {
			ada.as(key).do("GET /", "").is("403 InvalidAccessKeyId")
		}
		if ada.server.Users().Err() == nil {
			t.Errorf("%s is not reported", text)
		}
	}
}

func TestAParkedEntryEndsThoughABracketIsMissingToo(t *testing.T) {
	_, ada := withBucket(t)
	spell := strings.NewReplacer("A", `{`+adaFields+`}`, "B", bobEntry).Replace
	for text, adaGets := range map[string]string{
		"[A]\nB\n]]": "200", "[A]\n{\"disabled\": [B]": "200", "[A]\nB,\n{\"name\": \"eve\",": "200", "[A]\n// disabled:\n[B": "200",
		"[A]\n[B": "403", "[B\n[A]": "403", "[B]\nA]": "403", "[[A]]\nB": "403", "\"disabled\": [B]\nA]": "403",
	} {
		ada.reload(spell("[A, B]"))
		ada.as("bob").do("GET /", "").is("200")
		ada.settle(spell(text))
		t.Log(text)
		ada.as("bob").do("GET /", "").is("403 InvalidAccessKeyId")
		ada.do("GET /", "").is(strings.Replace(adaGets, "403", "403 InvalidAccessKeyId", 1))
	}
}

func TestOneBracketTooManyInAUsersFileEndsNoKey(t *testing.T) {
	_, ada := withBucket(t)
	for _, between := range []string{"],", ", ["} {
		ada.reload(`[{` + adaFields + `}, ` + bobEntry + `]`)
		ada.settle(`[{` + adaFields + `}` + between + bobEntry + `]`)
		ada.do("GET /", "").is("200")
		ada.as("bob").do("GET /", "").is("200")
	}
}

func TestAHeadingAndAnEmptyListEndNoKey(t *testing.T) {
	_, ada := withBucket(t)
	const list = `[{` + adaFields + `}]`
	ada.reload(list)
	ada.settle("// Our users:\n" + list + "\n[]")
	var failure error
	if ada.do("GET /", "").status != http.StatusOK {
		failure = errors.New("an untouched key is refused")
	}
	knownissue.Expect(t, "bugs/heading-passes-for-a-lists-name.md", failure)
}

func TestTextBesideTheListOfAUsersFileEndsNoKey(t *testing.T) {
	_, ada := withBucket(t)
	const list = `[{` + adaFields + `}, ` + bobEntry + "]\n"
	for _, stray := range []string{"[]", "- [ ] rotate keys", "see [OPS-12", "]", `[{"name": "eve", "access_key": "eve", "secret_key": "eve-secret"}]`, list} {
		for _, text := range []string{stray + "\n" + list, list + stray} {
			ada.reload(list)
			ada.settle(text)
			t.Log(text)
			ada.do("GET /", "").is("200")
			ada.as("bob").do("GET /", "").is("200")
			ada.as("eve").do("GET /", "").is("403 InvalidAccessKeyId")
		}
	}
}

func TestABrokenUsersFileNarrowsRightsAndNeverWidensThem(t *testing.T) {
	_, ada := withBucket(t, issuesKeys)
	ada.do("PUT /other", "").is("200")
	for _, c := range []struct{ was, now, request, want string }{
		{``, `, "read_only": true`, "PUT /bkt/k", denied},
		{``, `, "read_only": true`, "GET /bkt", "200"},
		{`, "read_only": true`, ``, "PUT /bkt/k", denied},
		{`, "read_only": true`, `}, "read_only": true`, "PUT /bkt/k", "403 InvalidAccessKeyId"},
		{``, ` "read_only": true`, "PUT /bkt/k", denied},
		{`, "buckets": ["bkt", "other"]`, `, "buckets": ["bkt",]`, "GET /other", denied},
		{`, "buckets": ["bkt"]`, ``, "GET /other", "403 InvalidAccessKeyId"},
		{`, "buckets": ["bkt"]`, `, "buckets": ["bkt", "other"]`, "GET /other", denied},
		{`, "buckets": ["bkt", "other"]`, `, "buckets": ["bkt"]`, "GET /other", denied},
		{`, "buckets": ["bkt", "other"]`, `, "buckets": ["bkt"]`, "GET /bkt", "200"},
		{`, "buckets": ["other"]`, `, "buckets": ["bkt"]`, "GET /other", "403 InvalidAccessKeyId"},
		{``, `, "buckets": ["bkt"]`, "GET /other", "403 InvalidAccessKeyId"},
	} {
		ada.reload(`[{` + adaFields + c.was + `}]`)
		ada.settle(`[{` + adaFields + c.now + `},]`)
		ada.do(c.request, "").is(c.want)
	}

	ada.reload(adaWithRole(`, "policy": ` + runOnly))
	issued := ada.assume("")
	ada.settle(adaWithRole(`, "policy":`+"\n"+runOnly) + ",")
	issued.do("PUT /bkt/run/k", "").is("200")
	ada.settle(`[{` + adaFields + `},]`)
	issued.do("PUT /bkt/run/k", "").is("403 InvalidAccessKeyId")
}

func TestABrokenUsersFileEndsAReachIntoAnotherAccountsBucket(t *testing.T) {
	_, ada := withBucket(t)
	const both = `[{` + adaFields + `}, {"name": "partner", "access_key": "partner", "secret_key": "partner-secret",`
	ada.reload(both + `"buckets": ["bkt"]}]`)
	ada.as("partner").do("GET /bkt", "").is("200")
	ada.settle(both + `}]`)
	ada.as("partner").do("GET /bkt", "").is("403 InvalidAccessKeyId")
	ada.do("GET /bkt", "").is("200")
}

func TestANoteBetweenEntriesOfAUsersFileEndsNeither(t *testing.T) {
	_, ada := withBucket(t)
	for note, want := range map[string]string{
		"eve has left\n": "200", `"eve has left",` + "\r\n": "200",
		"rem ": "403 InvalidAccessKeyId", "<!--\n": "403 InvalidAccessKeyId", `"read_only": true` + "\n": "403 InvalidAccessKeyId",
	} {
		const before, after = `[{` + adaFields + "},\n", `{"name": "bob", "access_key": "bob", "secret_key": "bob-secret"}]`
		ada.reload(before + after)
		ada.settle(before + note + after)
		ada.do("GET /", "").is(want)
		ada.as("bob").do("GET /", "").is(want)
	}
}

func TestKeysOutlastAnUnreadableUsersFileForMinutesOnly(t *testing.T) {
	_, ada := withBucket(t, issuesKeys)
	text := `[{` + adaFields + `}]`
	ada.reload(text)
	for _, after := range []time.Duration{0, 4 * time.Minute} {
		ada.server.Users().Update(nil, os.ErrPermission, time.Now().Add(after))
		ada.do("GET /", "").is("200")
	}
	ada.server.Users().Update(nil, os.ErrPermission, time.Now().Add(5*time.Minute))
	ada.do("GET /", "").is("503 ServiceUnavailable")
	ada.as("").do("POST /?Action=AssumeRoleWithWebIdentity&WebIdentityToken=any&RoleSessionName=run&RoleArn="+anyRole, "").is("503 ServiceUnavailable")
	if !ada.server.Users().Keyring().Unknown() {
		t.Error("the gateway would stay ready")
	}
	ada.reload(text)
	ada.do("GET /", "").is("200")
}

func TestAUsersFileSavedOnWindowsReadsTheSame(t *testing.T) {
	_, ada := withBucket(t)
	text := "[{" + adaFields + "}]\r\n"
	for _, saved := range []string{"\ufeff" + text, "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00"} {
		ada.reload(saved)
		must(t, ada.server.Users().Err())
		ada.do("GET /", "").is("200")
	}
}

func TestIssuedKeysFollowTheirEntryInTheUsersFile(t *testing.T) {
	_, ada := withBucket(t, issuesKeys)
	ada.reload(adaWithRole(`, "policy": ` + runOnly))
	c := ada.assume(allowing(`"s3:PutObject"`, `"*"`))
	c.do("PUT /bkt/run/k", "").is("200")
	c.do("PUT /bkt/k", "").is(denied)
	c.do("GET /bkt/run/k", "").is(denied)

	ada.reload(adaWithRole(`, "policy": ` + allowing(`"s3:*"`, `"arn:aws:s3:::bkt/k"`)))
	c.do("PUT /bkt/run/k", "").is(denied)
	c.do("PUT /bkt/k", "").is("200")
	ada.reload(`[{` + adaFields + `, "read_only": true, "roles": [{"name": "any"}]}]`)
	c.do("PUT /bkt/k", "").is(denied)

	ada.reload(`[{` + adaFields + `, "roles": []}]`)
	c.do("PUT /bkt/k", "").is("403 InvalidAccessKeyId")
	_, err := ada.tryAssume(sts.AssumeRoleInput{})
	expectCode(t, err, "AccessDenied")
}

func TestAWriteUnderWayEndsWithItsKey(t *testing.T) {
	_, ada := withBucket(t, issuesKeys)
	r := ada.assume("").request("PUT /bkt/k", "bytes", "Expect: 100-continue")
	ada.http.Transport.(*http.Transport).ExpectContinueTimeout = time.Minute // so the body is read once the request has been admitted
	r.Body = io.NopCloser(io.MultiReader(onRead(func() { ada.reload(`[{"name": "ada", "access_key": "new", "secret_key": "new-secret"}]`) }), strings.NewReader("bytes")))
	ada.send(r).is("503 ServiceUnavailable")
	ada.as("new").do("GET /bkt/k", "").is("404 NoSuchKey")
}

// onRead is an empty body that does something when it is read.
type onRead func()

func (f onRead) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

func TestALimitCannotBeLostToASecondMemberOfItsName(t *testing.T) {
	_, ada := withBucket(t)
	for _, twice := range []string{`"read_only": true, "read_only": false`, `"buckets": ["other"], "Buckets": null`} {
		ada.reload(`[{"name": "ada", "access_key": "new", "secret_key": "new-secret", ` + twice + `}]`)
		ada.as("new").do("PUT /bkt/k", "").is("403 InvalidAccessKeyId")
	}
}

func TestARoleEndsThoughItsCommaIsLeft(t *testing.T) {
	_, ada := withBucket(t, issuesKeys)
	ada.reload(`[{` + adaFields + `, "roles": [{"name": "task"}, {"name": "any"}]}]`)
	issued := ada.assume("")
	ada.settle(`[{` + adaFields + `, "roles": [{"name": "task"},]}]`)
	issued.do("PUT /bkt/k", "").is("403 InvalidAccessKeyId")
	ada.do("PUT /bkt/k", "").is("200")
}

func TestALowerMaxSecondsShortensKeysThatWereIssued(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, ada := withBucket(t, issuesKeys)
		ada.http.Transport.(*http.Transport).ExpectContinueTimeout = time.Minute
		ada.reload(adaWithRole(""))
		issued := ada.assume("")
		ada.reload(adaWithRole(`, "max_seconds": 1800`))
		issued.do("PUT /bkt/k", "").is("200")

		r := issued.request("PUT /bkt/k", "bytes", "Expect: 100-continue")
		r.Body = io.NopCloser(io.MultiReader(onRead(func() {
			ada.reload(adaWithRole(`, "max_seconds": 1`))
			time.Sleep(time.Second)
		}), strings.NewReader("bytes")))
		ada.send(r).is("503 ServiceUnavailable")
		issued.do("PUT /bkt/k", "").is("400 ExpiredToken")
	})
}

func TestNoSlipInAUsersFileIsReportedWithASecret(t *testing.T) {
	_, ada := withBucket(t)
	const whole = `[{` + adaFields + `, "read_only": true}]`
	for from := range len(whole) {
		for to := from + 1; to < len(whole); to++ {
			text := whole[:from] + whole[to:]
			ada.server.Users().Update([]byte(text), nil, time.Now())
			if err := ada.server.Users().Err(); err != nil && strings.Contains(err.Error(), "ada-secret") {
				t.Fatalf("%s: %v", text, err)
			}
		}
	}
}
