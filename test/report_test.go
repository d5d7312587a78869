package test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/admin/worth"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

func TestAReportCountsEachRequestOnceUnderItsPrefixAndOutlastsAGateway(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--agents=1", "--max-instances=0", "--gateway-cache=0", "--instance-memory=64MiB")
	command := func(arguments ...string) ([]byte, error) {
		return exec.Command(filepath.Join(labtest.Bin(t), "mayfly"), append([]string{"report", "--admin-url", c.Dashboard}, arguments...)...).CombinedOutput()
	}
	data := randomBytes(5 * mb)
	gateway(c, 0).makeBucket(t)
	ways := map[string]endpoint{"direct/": gateway(c, 1), "by agent/": dial(c.Agents[0], c.Region, c.AccessKey, c.SecretKey)}
	for run, way := range ways {
		must(t, way.put(t.Context(), run+"file", data))
	}
	awaitNothingYoung(t, c)
	for run, way := range ways {
		must(t, way.holds(t.Context(), run+"file", data))
		_, err := way.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new(bucket), Prefix: &run})
		must(t, err)
		if dial(*way.Options().BaseEndpoint, c.Region, "stranger", "secret").holds(t.Context(), run+"file", data) == nil {
			t.Fatal("a stranger has read the file")
		}
	}
	check := func(run string) {
		labtest.Eventually(t, patience, func() error {
			var r worth.Report
			output, err := command("s3://"+bucket+"/"+run, "--json")
			if err != nil || json.Unmarshal(output, &r) != nil {
				return fmt.Errorf("%v: %s", err, output)
			}
			counted := r.Requests == 3 && r.BytesRead == 5*mb && r.BytesWritten == 5*mb && r.Sources.Agents == 0
			// No request to the lab's bucket takes under 30 ms.
			timed := r.SecondsWaited > 0.03 && r.EstimatedSeconds > 3*0.03 && r.Bucket.LatencyMs >= 30
			if !counted || !timed || r.Paid || r.Mayfly.Machines == 0 || r.Mayfly.Requests == 0 || r.S3.Requests == 0 {
				return fmt.Errorf("%s: %s", run, output)
			}
			return nil
		})
	}
	check("by agent/")
	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Drain, Names: []string{"gateway-1"}})
	check("direct/")

	for target, want := range map[string]string{bucket: `(?s)from the bucket +[1-9].*PLAIN S3 \(ESTIMATE\)`, bucket + "/none/": "no request under", "": "not of the form"} {
		if output, _ := command("s3://" + target); !regexp.MustCompile(want).Match(output) {
			t.Errorf("the report of %q lacks %q: %s", target, want, output)
		}
	}
}
