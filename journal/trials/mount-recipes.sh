#!/bin/bash
# Plays the mount's recipes of the guides to Kubernetes and Nextflow, without either of them. Run it as root, after `make build`:
#     unshare --mount journal/trials/mount-recipes.sh CLUSTER_DIR
# beside a running `mayfly up --dir CLUSTER_DIR --agents 1` that has the bucket `work`.
#
# This script's mount namespace stands for the node. The mount's pod is another, whose root has only what the image has.
# A task's pod is a third, which begins before the mount does, and runs as a user without root.
set -euo pipefail
setting() { jq -r "$1" "$cluster/cluster.json"; }
cluster=$1 top=$(mktemp -d) port=$(setting '.agents[0] | split(":")[2]')
chmod 755 "$top"
mount -t tmpfs none "$top"
mkdir -p "$top"/{node/work,task,image/{host/mayfly,scratch,dev,etc,tmp}}
mount --bind "$top/node" "$top/node" && mount --make-shared "$top/node"
cp bin/mayfly "$top/image/"
touch "$top/image/dev/fuse"
echo '127.0.0.1 mayfly-agent.mayfly.svc' >"$top/image/etc/hosts"

start_pod() {
	env -i AWS_EC2_METADATA_DISABLED=true AWS_ACCESS_KEY_ID="$(setting .access_key)" AWS_SECRET_ACCESS_KEY="$(setting .secret_key)" \
		/usr/bin/unshare --mount --propagation unchanged /bin/sh -ec "
		mount --rbind $top/node $top/image/host/mayfly
		mount --bind /dev/fuse $top/image/dev/fuse
		exec /usr/sbin/chroot $top/image /mayfly mount s3://work /host/mayfly/work --endpoint http://mayfly-agent.mayfly.svc:$port --allow-other --scratch-dir /scratch" &
	pod=$!
	timeout 20 sh -c "until stat -f -c %T $top/node/work 2>/dev/null | grep -q fuse; do sleep 0.1; done"
}
unshare --mount --propagation slave sh -ec "mount --rbind $top/node $top/task; exec sleep 600" &
tasks=$!
trap 'kill $tasks $pod; wait; umount -l "$top"; rmdir "$top"' EXIT
in_task() { nsenter --mount --target $tasks setpriv --reuid nobody --regid nogroup --clear-groups bash -euo pipefail -c "cd $top/task/work; $1"; }
start_pod

# A task does to its folder what Nextflow's wrapper does: it links its inputs, keeps its logs through tee, and notes its status.
run=$RANDOM$RANDOM
in_task "mkdir -p $run/{a1/first,b2/second,results} && cd $run/a1/first
	touch .command.begin
	(mkdir out && seq 2000000 >out/numbers && echo made) | tee .command.out
	printf 0 >.exitcode"
kill -KILL $pod && wait $pod || true
start_pod
in_task "cd $run/b2/second && test \$(cat ../../a1/first/.exitcode) = 0
	rm -f input && ln -s \$PWD/../../a1/first/out input
	seq 2000000 | cmp - input/numbers
	cp -fpRL input copied && mv -f copied moved && seq 2000000 | cmp - moved/numbers"
echo "the tasks have run, through a restart of the mount's pod"

# Nextflow publishes with Java's Files.copy, createSymbolicLink or move.
cat >"$top/Move.java" <<'END'
import java.nio.file.*;
class Move { public static void main(String[] a) throws Exception { Files.move(Path.of(a[0]), Path.of(a[1])); } }
END
cd "$top/node/work" && cd "$run"
java "$top/Move.java" a1/first/out/numbers results/numbers && echo "Java has moved a file"
java "$top/Move.java" b2/second/moved results/moved 2>&1 | head -1 || true
cd .. && rm -r "$run" && cd /
