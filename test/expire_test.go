package test

import (
	"encoding/json"
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/internal/admin/expiry"
	"mayfly/lab/cluster/labtest"
)

func TestAPrefixExpiresAfterHoursOnceTheRuleIsSet(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--gateways=1", "--max-instances=0", "--profile=brief", "--time-scale=600") // an hour lasts 6 s
	user := gateway(c, 0)
	user.makeBucket(t)
	expire := func(flags ...string) ([]byte, error) {
		command := exec.CommandContext(t.Context(), filepath.Join(labtest.Bin(t), "mayfly"), append([]string{"expire", "s3://" + bucket + "/work/", "--json"}, flags...)...)
		command.Env = []string{"AWS_ENDPOINT_URL=" + c.S3[0], "AWS_ACCESS_KEY_ID=" + c.AccessKey, "AWS_SECRET_ACCESS_KEY=" + c.SecretKey}
		return command.CombinedOutput()
	}
	setRules := func(rules ...types.LifecycleRule) error {
		_, err := user.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
			Bucket: aws.String(bucket), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
		})
		return err
	}
	// run wants the command to succeed, and to leave the bucket with so many rules.
	run := func(count int, flags ...string) (preview expiry.Preview, _ []types.LifecycleRule) {
		t.Helper()
		output, err := expire(flags...)
		if err != nil || json.Unmarshal(output, &preview) != nil {
			t.Fatalf("%v: %v: %s", flags, err, output)
		}
		got, err := user.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: aws.String(bucket)})
		if must(t, err); len(got.Rules) != count || *got.Rules[0].ID != "results" {
			t.Fatalf("%v left the rules %+v", flags, got.Rules)
		}
		return preview, got.Rules
	}
	head := func() (*s3.HeadObjectOutput, error) {
		return user.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: aws.String(bucket), Key: aws.String("work/a")})
	}
	data := randomBytes(1000)
	must(t, errors.Join(user.put(t.Context(), "work/a", data), user.put(t.Context(), "workflow", data)))
	must(t, setRules(types.LifecycleRule{
		ID: aws.String("results"), Status: types.ExpirationStatusEnabled,
		Filter: &types.LifecycleRuleFilter{Prefix: aws.String("results/")}, Expiration: &types.LifecycleExpiration{Days: aws.Int32(30)},
	}))

	if preview, _ := run(1, "--after=1h"); preview.Now.Objects != 0 || preview.Later != (expiry.Count{Objects: 1, Bytes: 1000}) {
		t.Errorf("the preview is %+v", preview)
	}
	for _, flags := range [][]string{{"--set"}, {"--after=90m", "--set"}, {"--after=-1h", "--set"}, {"--remove"}} {
		if output, err := expire(flags...); err == nil {
			t.Errorf("%v passed: %s", flags, output)
		}
	}

	_, rules := run(2, "--after=700h", "--set")
	object, err := head()
	must(t, err)
	if due := object.LastModified.Add(700 * time.Hour).Format("02 Jan 2006 15:04:05"); !strings.Contains(aws.ToString(object.Expiration), due) {
		t.Errorf("the object is due at %s, and HEAD says %q", due, aws.ToString(object.Expiration))
	}
	longer := slices.Clone(rules)
	longer[1].Expiration = &types.LifecycleExpiration{Days: aws.Int32(90)}
	if err := setRules(longer...); err == nil || !strings.Contains(err.Error(), "InvalidArgument") {
		t.Errorf("days that contradict the rule's hours: %v", err)
	}

	_, rules = run(2, "--after=1h", "--set")
	must(t, setRules(rules...)) // as another tool would, which knows nothing of hours
	labtest.Eventually(t, patience, func() error {
		var absent *types.NotFound
		if _, err := head(); !errors.As(err, &absent) {
			return errors.Join(errors.New("the object has not expired"), err)
		}
		return nil
	})
	must(t, user.holds(t.Context(), "workflow", data))
	run(1, "--remove")
}
