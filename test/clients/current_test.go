package clients

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labtest"
)

// TestCurrentClients drives the releases that people install today (testdata/current). It also drives them against
// the lab's object server, which is the baseline of every comparison. Each works under $AT, a bucket and a prefix.
func TestCurrentClients(t *testing.T) {
	path := currentPath(t)
	cluster := labtest.Start(t, "--profile=brief", "--agents=2", "--linked-bucket=linked")
	throughAgents, bare := *cluster, *cluster
	throughAgents.S3 = cluster.Agents
	bare.S3 = []string{cluster.Backing.Endpoint, cluster.Backing.Endpoint}
	bare.AccessKey = cluster.Backing.AccessKey
	bare.SecretKey = cluster.Backing.SecretKey
	newDesk(t, cluster, "own")
	newDesk(t, &bare, "bare")

	for name, test := range map[string]func(d *desk, prefix string){
		"awscli": currentAWSCLI, "awscli-crt": commonRuntime, "s5cmd": s5cmd,
		"boto3": currentBoto3, "pyarrow": pyarrow, "zarr": zarr,
	} {
		for way, place := range map[string]struct {
			cluster *harness.Cluster
			bucket  string
		}{
			"own": {cluster, "own"}, "own-agents": {&throughAgents, "own"},
			"linked": {cluster, "linked"}, "linked-agents": {&throughAgents, "linked"},
			"object-server": {&bare, "bare"},
		} {
			t.Run(name+"/"+way, func(t *testing.T) {
				t.Parallel()
				prefix := name + "-" + way
				d := &desk{T: t, cluster: place.cluster, dir: t.TempDir(), bucket: place.bucket}
				d.env = []string{"PATH=" + path, "PREFIX=" + prefix, "AT=" + d.bucket + "/" + prefix}
				test(d, prefix+"/")
			})
		}
	}
}

// currentPath installs those clients, and returns a PATH that has them.
func currentPath(t *testing.T) string {
	install := exec.CommandContext(t.Context(), "../../.ci/current-clients")
	install.Stderr = os.Stderr
	path, err := install.Output()
	if err != nil {
		t.Fatal("installing the clients: ", err)
	}
	return strings.TrimSpace(string(path)) + ":/usr/bin:/bin"
}

// cliWith starts a script for the AWS CLI. Left to choose its way of transferring and its speed, it may ask EC2's metadata service.
func cliWith(transfers string) string {
	return `
		mkdir .aws
		printf '[default]\ns3 =\n  preferred_transfer_client = %s\n  target_bandwidth = 1GB/s\n' ` + transfers + ` >.aws/config
		here() { aws --endpoint-url $AWS_ENDPOINT_URL "$@"; }
		there() { aws --endpoint-url $OTHER "$@"; }`
}

func currentAWSCLI(d *desk, prefix string) {
	files := d.tree()
	d.shell(cliWith("classic") + `
		find in -exec touch -d yesterday {} + # S3's times are whole seconds
		here s3 sync in s3://$AT/a
		there s3 mv --recursive s3://$AT/a s3://$AT/b
		here s3 sync s3://$AT/b s3://$AT/c
		there s3 sync s3://$AT/c out
		diff -r in out
		here s3 rm --recursive s3://$AT/b
		test "$(there s3 ls s3://$AT/ | xargs)" = "PRE c/"`)
	d.holds(prefix+"c/", files)
}

// commonRuntime is also what Nextflow's own transfers use.
func commonRuntime(d *desk, prefix string) {
	files := d.tree()
	d.shell(cliWith("crt") + `
		here s3 cp --recursive --debug in s3://$AT/a 2>log || { tail -c 3000 log >&2; false; }
		grep -q "Using CRT throughput target" log
		there s3 cp --recursive s3://$AT/a out
		diff -r in out
		there s3 cp - s3://$AT/piped <in/deep/er/reads.bam
		here s3 cp s3://$AT/piped - | cmp - in/deep/er/reads.bam`)
	d.holds(prefix+"a/", files)
}

func s5cmd(d *desk, prefix string) {
	files := d.tree()
	d.shell(`
		here() { s5cmd --retry-count 0 --endpoint-url $AWS_ENDPOINT_URL "$@"; }
		there() { s5cmd --retry-count 0 --endpoint-url $OTHER "$@"; }
		here cp --part-size 8 in/ s3://$AT/a/
		there cp "s3://$AT/a/*" s3://$AT/b/
		here rm "s3://$AT/a/*"
		test "$(there ls s3://$AT/ | xargs)" = "DIR b/"
		there sync --part-size 8 "s3://$AT/b/*" out/
		diff -r in out`)
	d.holds(prefix+"b/", files)
}

func currentBoto3(d *desk, prefix string) {
	files := d.tree()
	d.shell(`python $PROJECT/test/clients/testdata/current/with_boto3.py`)
	d.holds(prefix+"b/", files)
}

func pyarrow(d *desk, prefix string) {
	files := d.tree()
	d.shell(`python $PROJECT/test/clients/testdata/current/with_pyarrow.py`)
	d.holds(prefix+"a/", files)
}

func zarr(d *desk, prefix string) {
	files := d.tree()
	d.shell(`python $PROJECT/test/clients/testdata/current/with_zarr.py`)
	d.holds(prefix+"b/", files)
}
