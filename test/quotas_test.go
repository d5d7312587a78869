package test

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/metadata/catalog"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

func TestAQuotaHoldsOnEveryGatewayAndThroughARebuild(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--max-instances=0", "--profile=brief", "--agents=1")
	agent := dial(c.Agents[0], c.Region, c.AccessKey, c.SecretKey)
	agent.makeBucket(t)
	data := randomBytes(3_000_000)
	must(t, agent.put(t.Context(), "first", data))
	quota := func(flags ...string) ([]catalog.Account, error) {
		return mayfly[[]catalog.Account](t, c, append([]string{"quota"}, flags...)...)
	}
	accounts, err := quota()
	if must(t, err); len(accounts) != 2 || accounts[0].Bucket != bucket || accounts[1].Used != (catalog.Amount{Objects: 1, Bytes: 3_000_000}) {
		t.Fatalf("the accounts are %+v", accounts)
	}
	user := "--user=" + accounts[1].User
	for _, flags := range [][]string{
		{"--bytes=1MB"}, {"--user=nobody", "--bytes=1MB"}, {"--bucket=absent", "--objects=1"}, {user, "--objects=-1"}, {user, "--bytes=much"}, {user, "--bytes=1", "--remove"},
	} {
		if _, err := quota(flags...); err == nil {
			t.Errorf("%v passed", flags)
		}
	}
	_, err = quota(user, "--bytes=5MB")
	must(t, err)

	expectRefusal := func(err error) {
		t.Helper()
		if httpStatus(err) != http.StatusForbidden || !strings.Contains(err.Error(), "QuotaExceeded") || retry.NewStandard().IsErrorRetryable(err) {
			t.Errorf("a write past the quota gave %v", err)
		}
	}
	for _, e := range []endpoint{agent, gateway(c, 0), gateway(c, 1)} {
		expectRefusal(e.put(t.Context(), "second", data))
		must(t, e.holds(t.Context(), "first", data))
	}
	body := bytes.NewReader(make([]byte, 100<<20))
	_, err = gateway(c, 0).PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucket), Key: aws.String("huge"), Body: body},
		s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware),
		func(o *s3.Options) {
			o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
			o.HTTPClient = &http.Client{Transport: &http.Transport{ExpectContinueTimeout: patience}} // or it sends unasked after a second
		})
	if expectRefusal(err); body.Len() == 0 {
		t.Error("the whole body was sent before it was refused")
	}

	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Wipe, Count: labapi.All})
	must(t, c.API.Heal(t.Context()))
	e := gateway(c, 0)
	labtest.Eventually(t, patience, func() error { return e.put(t.Context(), "empty", nil) })
	expectRefusal(e.put(t.Context(), "second", data))
	_, err = e.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(bucket), Key: aws.String("first")})
	must(t, errors.Join(err, e.put(t.Context(), "second", data)))
	_, err = quota(user, "--remove")
	must(t, errors.Join(err, e.put(t.Context(), "third", data)))
}
