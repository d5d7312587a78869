package clients

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

func TestThePipelineCallsTheSameVariantsWhileInstancesDie(t *testing.T) {
	cluster := labtest.Start(t, "--profile=brief", "--min-instances=16", "--gateway-cache=0", "--linked-bucket=genomes")
	d := newDesk(t, cluster, "lambda")
	const pipeline = "$PROJECT/examples/variant-calling/pipeline.sh "
	const reference = "/usr/share/doc/bowtie2/examples/reference/lambda_virus.fa.gz"
	want := d.shell(pipeline + reference + " local results; cat results/variants.vcf")
	if n := strings.Count(want, "\n"); n < 50 {
		t.Fatalf("only %d variants on local disk", n)
	}

	server := cluster.Backing
	copyDirectly := fmt.Sprintf("AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s aws --endpoint-url %s s3 cp --only-show-errors ",
		server.AccessKey, server.SecretKey, server.Endpoint)
	d.shell(copyDirectly + reference + " s3://genomes/lambda.fa.gz")

	ctx, stop := context.WithCancel(t.Context())
	var killer sync.WaitGroup
	killer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			_, _ = cluster.API.Inject(ctx, labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Kill, Count: 2}) // counted below
		}
	})
	defer killer.Wait()
	defer stop()
	d.shell(pipeline + "s3://genomes/lambda.fa.gz s3://$BUCKET/run-1 s3://genomes/results")
	got := d.shell(copyDirectly + "s3://genomes/results/variants.vcf -")

	stats, err := cluster.API.Stats(t.Context())
	d.must(err)
	if got != want {
		t.Errorf("%d variants from the store differ from the %d on disk", strings.Count(got, "\n"), strings.Count(want, "\n"))
	}
	if stats.Instances.Killed == 0 || stats.Instances.BytesIn == 0 {
		t.Errorf("the run proves nothing: %+v", stats.Instances)
	}
	t.Logf("%d variants; %d instances killed", strings.Count(got, "\n"), stats.Instances.Killed)
}
