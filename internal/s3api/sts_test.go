package s3api_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/aws/aws-sdk-go-v2/service/sts/types"
	"github.com/aws/smithy-go"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
	"mayfly/internal/s3api/session"
	"mayfly/test/memnet"
)

const (
	anyRole = "arn:aws:iam::123456789012:role/any"
	// runOnly is the usual way to limit a key to a prefix.
	runOnly = `{"Version": "2012-10-17", "Statement": [
		{"Effect": "Allow", "Resource": "arn:aws:s3:::bkt/run/*",
		 "Action": ["s3:GetObject", "s3:PutObject", "s3:DeleteObject", "s3:AbortMultipartUpload", "s3:ListMultipartUploadParts"]},
		{"Effect": "Allow", "Action": "s3:ListBucket*", "Resource": "arn:aws:s3:::bkt", "Condition": {"StringLike": {"s3:prefix": "run/*"}}},
		{"Effect": "Deny", "Action": "s3:Delete*", "Resource": "arn:aws:s3:::bkt/run/kept"}]}`
)

func issuesKeys(c *s3api.Config) { c.Sessions = session.Sealer{Secret: "secret"} }

func allowing(actions, resources string) string {
	return `{"Statement": {"Effect": "Allow", "Action": [` + actions + `], "Resource": [` + resources + `]}}`
}

func (c client) sts() *sts.Client {
	key := credentials.NewStaticCredentialsProvider(c.key, c.key+"-secret", "")
	if c.expiring.HasKeys() {
		key.Value = c.expiring
	}
	return sts.New(sts.Options{BaseEndpoint: &c.url, Region: "us-east-1", Credentials: key, HTTPClient: c.http, Retryer: aws.NopRetryer{}})
}

func (c client) holding(key *types.Credentials) client {
	c.expiring = aws.Credentials{AccessKeyID: *key.AccessKeyId, SecretAccessKey: *key.SecretAccessKey, SessionToken: *key.SessionToken, Expires: *key.Expiration}
	return c
}

// at returns the same caller as a client of another gateway.
func (c client) at(gateway client) client {
	c.url = gateway.url
	c.http = gateway.http
	return c
}

func (c client) tryAssume(in sts.AssumeRoleInput) (client, error) {
	if in.RoleArn == nil {
		in.RoleArn = new(anyRole)
	}
	in.RoleSessionName = new("test")
	out, err := c.sts().AssumeRole(c.t.Context(), &in)
	if err != nil {
		return c, err
	}
	return c.holding(out.Credentials), nil
}

// assume returns a client with an expiring key, which an empty policy does not limit.
func (c client) assume(policy string) client {
	c.t.Helper()
	var in sts.AssumeRoleInput
	if policy != "" {
		in.Policy = &policy
	}
	limited, err := c.tryAssume(in)
	must(c.t, err)
	return limited
}

func expectCode(t *testing.T, err error, want string) {
	t.Helper()
	if refusal, ok := errors.AsType[smithy.APIError](err); !ok || refusal.ErrorCode() != want {
		t.Errorf("got %v, want %s", err, want)
	}
}

func (c client) presign(line, service string) *http.Request {
	method, target, _ := strings.Cut(line, " ")
	r, err := http.NewRequest(method, c.url+target, nil)
	must(c.t, err)
	url, _, err := v4.NewSigner().PresignHTTP(c.t.Context(), c.expiring, r, "UNSIGNED-PAYLOAD", service, "us-east-1", time.Now())
	must(c.t, err)
	r, err = http.NewRequest(method, url, nil)
	must(c.t, err)
	return r
}

func (c client) send(r *http.Request) answer {
	c.t.Helper()
	response, err := c.http.Do(r)
	must(c.t, err)
	return read(c.t, r.URL.Path, response)
}

func TestAKeyForAPrefixReachesNothingElseOnAnyGateway(t *testing.T) {
	s, ada := withBucket(t, issuesKeys)
	ada.do("PUT /other", "").is("200")
	for _, path := range []string{"/bkt/run/kept", "/bkt/private", "/bkt/runaway", "/bkt/zoo", "/other/run/k"} {
		ada.do("PUT "+path, "bytes").is("200")
	}
	ada.do("PUT /bkt/run/tagged", "bytes", "X-Amz-Tagging: a=b").is("200")
	foreign := ada.do("POST /bkt/private?uploads", "").is("200").all("UploadId")
	c := ada.assume(runOnly).at(s.gateway(issuesKeys))

	c.do("PUT /bkt/run/k", "mine", "X-Amz-Acl: private").is("200")
	c.do("GET /bkt/run/k", "").is("200").holds("mine")
	c.do("GET /bkt/run/absent", "").is("404 NoSuchKey")
	c.do("PUT /bkt/run/copy", "", "X-Amz-Copy-Source: bkt/run/k").is("200")
	c.do("GET /bkt?list-type=2&prefix=run/&start-after=a", "").is("200").says("Key: run/copy run/k run/kept run/tagged")
	c.do("GET /bkt?prefix=run/&marker=s", "").is("200").says("Key: ")
	upload := c.do("POST /bkt/run/big?uploads", "").is("200").all("UploadId")
	c.do("GET /bkt?uploads&prefix=run/&key-marker=a", "").is("200").says("Key: run/big")
	c.do("PUT /bkt/run/big?partNumber=1&uploadId="+upload, "part").is("200")
	c.do("GET /bkt/run/big?uploadId="+foreign, "").is("404 NoSuchUpload")
	c.do("DELETE /bkt/run/big?uploadId="+foreign, "").is("404 NoSuchUpload")

	const deletion = "<Delete><Object><Key>run/k</Key></Object><Object><Key>run/kept</Key></Object><Object><Key>private</Key></Object></Delete>"
	for _, line := range []string{
		"GET /bkt/private", "GET /bkt/absent", "GET /bkt/runaway", "GET /other/run/k", "GET /absent/run/k", "PUT /bkt/private",
		"DELETE /bkt/private", "DELETE /bkt/run/kept", "GET /bkt/run/k?tagging", "GET /bkt/run/k?acl", "GET /bkt/run/k?versionId=null",
		"GET /bkt", "GET /bkt?list-type=2&prefix=run", "GET /bkt?versions", "GET /bkt?uploads", "GET /other?prefix=run/", "GET /",
		"POST /bkt/private?uploads", "PUT /bkt/private?partNumber=1&uploadId=" + foreign, "GET /bkt/private?uploadId=" + foreign,
		"POST /bkt/private?uploadId=" + foreign, "DELETE /bkt/private?uploadId=" + foreign,
		"PUT /new", "DELETE /bkt", "POST /other?delete", "POST /absent?delete",
	} {
		c.do(line, "").is(denied)
	}
	for _, source := range []string{"bkt/private", "/bkt/absent", "other/run/k", "absent/run/k", "bkt%2Fprivate"} {
		c.do("PUT /bkt/run/copy", "", "X-Amz-Copy-Source: "+source).is(denied)
		c.do("PUT /bkt/run/big?partNumber=2&uploadId="+upload, "", "X-Amz-Copy-Source: "+source).is(denied)
	}
	c.do("PUT /bkt/private", "", "X-Amz-Copy-Source: bkt/run/k").is(denied)
	c.do("PUT /bkt/run/copy", "", "X-Amz-Copy-Source: bkt/run/tagged").is(denied)
	for _, header := range []string{"X-Amz-Tagging: a=b", "X-Amz-Grant-Read: id=bob", "X-Amz-Acl: authenticated-read"} {
		c.do("PUT /bkt/run/k", "", header).is(denied)
		c.do("POST /bkt/run/k?uploads", "", header).is(denied)
	}
	c.do("POST /bkt?delete", deletion).is("200").says("Key: run/k run/kept private", "Code: AccessDenied AccessDenied")
	ada.do("GET /bkt", "").says("Key: private run/copy run/kept run/tagged runaway zoo")
}

func TestAPolicyOnlyTakesRightsAway(t *testing.T) {
	_, ada := withBucket(t, issuesKeys)
	ada.do("PUT /bkt/run/k", "bytes").is("200")
	everything := allowing(`"*"`, `"*"`)
	ada.as("bob").assume(everything).do("GET /bkt/run/k", "").is(denied)
	ada.as("ada-reads").assume(everything).do("PUT /bkt/run/k", "").is(denied)
	ada.as("ci").assume(everything).do("PUT /other", "").is(denied)
	ada.assume("").do("GET /", "").is("200").says("Name: bkt")

	loose := ada.assume(allowing(`"s3:*"`, `"arn:aws:s3:::bkt", "arn:aws:s3:::bkt/run/*"`))
	loose.do("PUT /bkt?acl", "", "X-Amz-Grant-Write: id=bob").is(denied)
	loose.do("PUT /bkt?lifecycle", "").is(denied)
	loose.do("DELETE /bkt?lifecycle", "").is(denied)
	loose.do("PUT /bkt/run/k?acl", "", "X-Amz-Acl: private").is("200")

	writer := ada.assume(allowing(`"s3:Put*"`, `"*"`))
	writer.do("PUT /bkt/run/k?acl", "", "X-Amz-Grant-Read: id=bob").is(denied)
	writer.do("PUT /bkt/run/k", "", "If-Match: "+etagOf("bytes")).is(denied)

	unlisting := ada.assume(allowing(`"s3:*Object*"`, `"*"`))
	unlisting.do("GET /bkt/absent", "").is(denied)
	unlisting.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: bkt/absent").is(denied)

	_, err := loose.tryAssume(sts.AssumeRoleInput{})
	expectCode(t, err, "AccessDenied")
}

func TestForgedExpiredAndRevokedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ada := withBucket(t, issuesKeys)
		ada.do("PUT /bkt/run/k", "bytes").is("200")
		good, wide := ada.assume(runOnly), ada.assume("")
		token := good.expiring.SessionToken
		const line = "GET /bkt/run/k"
		for forged, want := range map[string]string{
			token:                            "200",
			"":                               "403 InvalidAccessKeyId",
			token[:len(token)-4]:             "400 InvalidToken",
			token[:40] + token[44:] + "AAAA": "400 InvalidToken",
			wide.expiring.SessionToken:       "400 InvalidToken",
			token[len(object.TokenPrefix):]:  "400 InvalidToken",
		} {
			c := good
			c.expiring.SessionToken = forged
			c.do(line, "").is(want)
			c.send(c.presign(line+"?X-Amz-Expires=60", "s3")).is(want)
		}
		thief := good
		thief.expiring.SecretAccessKey = wide.expiring.SecretAccessKey
		thief.do(line, "").is("403 SignatureDoesNotMatch")

		good.at(s.gateway(func(c *s3api.Config) { c.Sessions.Secret = "another store's" })).do(line, "").is("400 InvalidToken")
		good.at(s.gateway(issuesKeys, func(c *s3api.Config) { c.Users = c.Users[1:] })).do(line, "").is("403 InvalidAccessKeyId")
		good.at(s.gateway(issuesKeys, func(c *s3api.Config) { c.Users[0].SecretKey = "new" })).do(line, "").is("403 InvalidAccessKeyId")

		brief, err := ada.tryAssume(sts.AssumeRoleInput{DurationSeconds: new(int32(1))})
		must(t, err)
		url := brief.presign(line+"?X-Amz-Expires=600", "s3")
		time.Sleep(time.Until(brief.expiring.Expires))
		brief.do(line, "").is("400 ExpiredToken")
		brief.send(url).is("400 ExpiredToken")
	})
}

func TestSTSRefusesWhatItWouldNotEnforce(t *testing.T) {
	_, ada := withBucket(t, issuesKeys)
	for _, c := range []struct {
		in   sts.AssumeRoleInput
		want string
	}{
		{sts.AssumeRoleInput{Policy: new("")}, "MalformedPolicyDocument"},
		{sts.AssumeRoleInput{Policy: new(allowing(`"s3:GetObjects"`, `"*"`))}, "MalformedPolicyDocument"},
		{sts.AssumeRoleInput{Policy: new(runOnly + strings.Repeat(" ", 2048))}, "PackedPolicyTooLarge"},
		{sts.AssumeRoleInput{PolicyArns: []types.PolicyDescriptorType{{Arn: new("arn:aws:iam::aws:policy/ReadOnly")}}}, "MalformedPolicyDocument"},
		{sts.AssumeRoleInput{SerialNumber: new("123456789")}, "ValidationError"},
		{sts.AssumeRoleInput{DurationSeconds: new(int32(43201))}, "ValidationError"},
		{sts.AssumeRoleInput{DurationSeconds: new(int32(-1))}, "ValidationError"},
	} {
		_, err := ada.tryAssume(c.in)
		expectCode(t, err, c.want)
	}
	_, err := ada.as("nobody").tryAssume(sts.AssumeRoleInput{})
	expectCode(t, err, "InvalidClientTokenId")

	// Neither a signature for S3, nor one that leaves out the body, gets a key.
	const form = "Action=AssumeRole&RoleArn=" + anyRole + "&RoleSessionName=test"
	ada.as("").do("POST /", form).is("403 MissingAuthenticationToken")
	ada.do("POST /", form).is("400 AuthorizationHeaderMalformed")
	ada.expiring = aws.Credentials{AccessKeyID: "ada", SecretAccessKey: "ada-secret"}
	ada.send(ada.presign("GET /?X-Amz-Expires=60&"+form, "sts")).is(denied)
	r := ada.request("POST /", form)
	must(t, v4.NewSigner().SignHTTP(t.Context(), ada.expiring, r, "UNSIGNED-PAYLOAD", "sts", "us-east-1", time.Now()))
	ada.send(r).is("403 SignatureDoesNotMatch")
}

func TestOnlyKeysWithTheSameLimitsShareTickets(t *testing.T) {
	s, ada := withBucket(t, issuesKeys, servesAgents)
	ada.do("PUT /bkt/run/k", strings.Repeat("x", 100_000)).is("200")
	first := ada.assume(runOnly)
	status := first.do("GET "+protocol.StatusPath, "").is("200")
	status.has(protocol.ProofHeader + ": " + protocol.Proof(first.expiring.SecretAccessKey, "", []byte(status.body)))
	_, holder, _ := strings.Cut(strings.TrimSuffix(status.body, `"}`), `"holder":"`)
	ticket := first.do("GET /bkt/run/k", "", protocol.HolderHeader+": "+holder).is("200").header.Get(protocol.TicketHeader)

	const resume = "POST " + protocol.ResumePath
	ada.assume(runOnly).do(resume, ticket, fromTheStart).is("200")
	ada.assume(allowing(`"s3:PutObject"`, `"*"`)).do(resume, ticket, fromTheStart).is(denied)
	ada.as("bob").assume(runOnly).do(resume, ticket, fromTheStart).is(denied)

	bobs := first.do("GET /bkt/run/k", "", protocol.HolderHeader+": bob").is("200").header.Get(protocol.TicketHeader)
	first.do(resume, bobs, fromTheStart).is(denied)
	ada.as("bob").do(resume, bobs, fromTheStart).is("200")
	withoutAda := s.gateway(issuesKeys, servesAgents, func(c *s3api.Config) { c.Users = c.Users[1:] })
	withoutAda.as("bob").do(resume, bobs, fromTheStart).is(denied)
}

func TestACopySourceInAPresignedURLDoesNotEscapeThePolicy(t *testing.T) {
	_, ada := withBucket(t, issuesKeys)
	ada.do("PUT /bkt/private", "bytes").is("200")
	c := ada.assume(runOnly)
	c.send(c.presign("PUT /bkt/run/k?X-Amz-Expires=60&x-amz-copy-source=bkt/private", "s3")).is(denied)
	c.do("GET /bkt/run/k", "").is("404 NoSuchKey")
}

// Parsed, 32 KiB of tiny parameters take a megabyte, and a call to STS holds that until its body has arrived.
func TestAStrangersManyParametersAreRefusedUnparsed(t *testing.T) {
	_, ada := withBucket(t, issuesKeys)
	query := "Action=GetCallerIdentity"
	for i := range 300 {
		query += fmt.Sprint("&p", i)
	}
	ada.as("").do("POST /?"+query, "").is("400 InvalidURI")
}

func TestAGatewayWhoseNameLiesUnderItsDomainIssuesKeys(t *testing.T) {
	c := newSite(t).gateway(issuesKeys, func(c *s3api.Config) { c.Domains = []string{"s3.example"} })
	c.do("PUT /bkt", "").is("200")
	form := "Content-Type: application/x-www-form-urlencoded" // as curl sends with any body
	c.do("POST /?delete", "<Delete><Object><Key>k</Key></Object></Delete>", "Host: bkt.s3.example", form).says("Key: k")
	address := strings.TrimPrefix(c.url, "http://")
	c.http.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return memnet.Dial(ctx, network, address) // so that no name is looked up
	}
	c.url = "http://gateways.s3.example"
	c.assume("")
}
