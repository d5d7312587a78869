package clients

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"mayfly/lab/cluster/labtest"
)

// TestNextflowsRequests plays a run on AWS Batch as examples/nextflow sets it up. Nextflow itself does not run: a script makes the
// requests of its head process, and the commands of a task's launcher go through the example's wrapper. Neither has a key of Mayfly's.
func TestNextflowsRequests(t *testing.T) {
	path := currentPath(t)
	cluster := labtest.Start(t, "--profile=brief", "--agents=2", "--agent-flag=--trust-local", "--linked-bucket=genomes")
	settings := nextflowSettings(t, "batch.config")
	workBucket, _, _ := strings.Cut(strings.TrimPrefix(settings["workDir"], "s3://"), "/")
	d := newDesk(t, cluster, workBucket)
	files := d.tree()

	server := cluster.Backing
	d.env = []string{
		"PATH=" + path, "WORK=" + settings["workDir"], "REGION=" + settings["aws.region"], "CLI=" + d.dir + settings["aws.batch.cliPath"],
		"AWS_ACCESS_KEY_ID=" + server.AccessKey, "AWS_SECRET_ACCESS_KEY=" + server.SecretKey, "BARE=" + server.Endpoint,
		"AWS_ENDPOINT_URL=", "HEAD_AGENT=" + cluster.Agents[0], "MAYFLY_AGENT=" + cluster.Agents[1],
	}
	d.shell(`
		install -D $PROJECT/examples/nextflow/aws $CLI
		ln -s "$(dirname "$(command -v aws)")/.." "$(dirname $CLI)/../cli"
		aws --endpoint-url $BARE s3 cp --only-show-errors --recursive in s3://genomes/inputs

		head() {
			AWS_ACCESS_KEY_ID=ASIAOFAROLEONAWS AWS_SECRET_ACCESS_KEY=unknown AWS_SESSION_TOKEN=of-that-role \
				python $PROJECT/test/clients/testdata/current/as_nextflow.py $1
		}
		head submit
		mkdir task
		(
			cd task
			unset AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
			export AWS_MAX_ATTEMPTS=1 TASK=$WORK/ab/cdef
			$CLI --region $REGION s3 cp --only-show-errors $TASK/.command.run - | bash -euo pipefail
		)
		head publish

		aws --endpoint-url $BARE s3 cp --only-show-errors --recursive s3://genomes/results out
		diff -r in out`)
	d.holds("nextflow/ab/cdef/outputs/", files)
}

// TestTheUserDataStartsAnAgentThatSignsForTasks runs the example's script with a folder for the machine's disk,
// and with stand-ins for Secrets Manager and systemd.
func TestTheUserDataStartsAnAgentThatSignsForTasks(t *testing.T) {
	cluster := labtest.Start(t, "--profile=brief", "--https")
	d := &desk{T: t, cluster: cluster, dir: t.TempDir()}
	address := fmt.Sprintf("127.%d.251.1:9600", 1+rand.IntN(250))
	d.env = []string{"BIN=" + labtest.Bin(t), "CA=" + cluster.CA, "MAYFLY_LISTEN=" + address}
	d.shell(`
		mkdir -p etc/ecs opt/mayfly/cli/bin stand-ins
		cp $CA mayfly-authority
		printf 'MAYFLY_ACCESS_KEY=%s\nMAYFLY_SECRET_KEY=%s\n' $AWS_ACCESS_KEY_ID $AWS_SECRET_ACCESS_KEY >mayfly-agent-key
		stand_in() { printf '#!/bin/sh\n%s\n' "$2" >$1; chmod +x $1; }
		stand_in opt/mayfly/cli/bin/aws 'cat $6'
		stand_in stand-ins/poweroff 'touch powered-off'
		stand_in stand-ins/systemctl 'set -a; . etc/mayfly/agent-environment; $BIN/mayfly agent >&2 & echo $! >pid'
		trap 'kill $(cat pid)' EXIT

		python3 -c 'import email, sys; print(email.message_from_file(sys.stdin).get_payload(0).get_payload())' <$PROJECT/examples/nextflow/user-data |
			sed -E "s,/(etc|opt)/,$PWD&,g; s,^gateway=.*,gateway=$AWS_ENDPOINT_URL,; s,127.0.0.1:9600,$MAYFLY_LISTEN,; s,=:9601,=${MAYFLY_LISTEN%:*}:9601," >script
		PATH=$PWD/stand-ins:$PATH sh script
		test ! -e powered-off
		test $(stat -c %a etc/mayfly/agent-environment) = 600
		curl --fail --silent -X PUT http://$MAYFLY_LISTEN/work

		rm mayfly-agent-key
		PATH=$PWD/stand-ins:$PATH sh script || true
		test -e powered-off`)
}

// nextflowSettings reads the assignments of strings in one of the example's files.
func nextflowSettings(t *testing.T, name string) map[string]string {
	text, err := os.ReadFile(filepath.Join("../../examples/nextflow", name))
	if err != nil {
		t.Fatal(err)
	}
	settings := map[string]string{}
	for _, line := range regexp.MustCompile(`(?m)^([\w.]+) = '(.*)'$`).FindAllStringSubmatch(string(text), -1) {
		settings[line[1]] = line[2]
	}
	return settings
}
