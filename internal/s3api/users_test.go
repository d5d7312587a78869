package s3api_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/sts"
)

const adaFields = `"name": "ada", "access_key": "ada", "secret_key": "ada-secret"`

// reload has a gateway read a users file once.
func (c client) reload(text string) {
	path := filepath.Join(c.t.TempDir(), "users.json")
	must(c.t, os.WriteFile(path, []byte(text), 0o600))
	ended, end := context.WithCancel(c.t.Context())
	end()
	must(c.t, c.server.WatchUsers(ended, path))
}

func adaWithRole(fields string) string {
	return `[{` + adaFields + `, "roles": [{"name": "any"` + fields + `}]}]`
}

func TestABrokenUsersFileChangesNothing(t *testing.T) {
	_, ada := withBucket(t)
	for _, text := range []string{
		``, `null`, `[{` + adaFields, `[{` + adaFields + `}] leftovers`, `[{` + adaFields + `, "role": []}]`,
		`[{` + adaFields + `, "buckets": null}]`, `[{` + adaFields + `, "read_only": null}]`, `[{` + adaFields + `, "roles": null}]`,
		adaWithRole(`, "policy": null`), adaWithRole(`, "policy": {"Statement": []}`), adaWithRole(`}, {"name": "any"`),
		adaWithRole(`, "issuer": "https://id.example", "audience": "a"`),
		adaWithRole(`, "issuer": "http://id.example", "audience": "a", "subject": "*"`),
	} {
		ada.reload(text)
		ada.as("bob").do("GET /", "").is("200")
		if ada.server.UsersError() == nil {
			t.Errorf("%s is not reported", text)
		}
	}
	ada.reload(`[]`)
	must(t, ada.server.UsersError())
	ada.do("GET /", "").is("403 InvalidAccessKeyId")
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
