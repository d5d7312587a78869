#!/bin/bash
# Times `mayfly mount` beside curl, FUSE's ceiling, staging, rclone, s3fs and a local disk. journal/mount.md has the results.
# Usage: lab/bench/mount.sh CLUSTER_DIR SCRATCH [ROW...], from the repository's root, beside a running
#     mayfly up --dir CLUSTER_DIR --agents 1 --gateway-cache 0 --min-instances 28
# The rows are dd, cached, long, regions, task, sort and list. It needs root, and Debian's s3fs, rclone, samtools and jq.
set -euo pipefail
cluster=$1 scratch=$2
shift 2
[ $# -gt 0 ] || set -- dd cached long regions task sort list
setting() { jq -r "$1" "$cluster/cluster.json"; }
PATH=$PWD/bin:$(.ci/current-clients test/clients/testdata/current/commands.txt):$PATH
gateway=$(setting '.s3[0]') agent=$(setting '.agents[0]') lab=$(setting .lab)
AWS_ACCESS_KEY_ID=$(setting .access_key) AWS_SECRET_ACCESS_KEY=$(setting .secret_key)
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_DEFAULT_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true AWS_CONFIG_FILE=$scratch/aws
mkdir -p "$scratch"/{own,shared,cached,rclone,s3fs,ceiling,local}
[ -e "$scratch/fuseceiling" ] || go build -o "$scratch/fuseceiling" ./lab/bench/fuseceiling
cd "$scratch"
printf '[default]\ns3 =\n  preferred_transfer_client = crt\n' >aws
bucket=bench-$RANDOM-$RANDOM

bare() {
	AWS_ACCESS_KEY_ID=$(setting .backing.access_key) AWS_SECRET_ACCESS_KEY=$(setting .backing.secret_key) \
		aws --endpoint-url "$(setting .backing.endpoint)" s3 "$@" >/dev/null
}
signed() { curl -fsS --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H x-amz-content-sha256:UNSIGNED-PAYLOAD "$@"; }
fetched() { curl -fsS "$lab/stats" | jq '.instances.bytes_out + .backing.get_bytes'; }
forget() { dd if="$1" iflag=nocache count=0 status=none; }
# timed prints a command's seconds, and the megabytes that instances and the bucket sent meanwhile.
timed() {
	local name=$1 before began took
	shift
	before=$(fetched) began=$(date +%s%N)
	"$@"
	took=$((($(date +%s%N) - began) / 1000000))
	sleep 0.5
	echo "$name ${took}ms $((($(fetched) - before) / 1000000))MB"
}

if [ ! -e local/in.bam ]; then
	letters() { head -c 375000000 /dev/urandom | tr '\0-\377' "$1" | fold -w 150; }
	paste <(letters '[A*64][C*64][G*64][T*64]') <(letters '[5*32][7*32][9*32][B*32][D*32][F*32][H*32][J*32]') |
		awk 'BEGIN { print "@SQ\tSN:c\tLN:100000000" } { print "r" NR "\t0\tc\t" int(rand() * 99999000) + 1 "\t60\t150M\t*\t0\t0\t" $0 }' |
		samtools sort -@4 -o local/in.bam
	samtools index local/in.bam
fi
[ -e local/long ] || head -c 1G /dev/urandom >local/long

trap 'for m in own shared cached rclone s3fs ceiling; do umount -l $m || true; done; wait; rm -rf cache rclone-cache' EXIT
signed -X PUT "$agent/$bucket"
mayfly mount "s3://$bucket" own --endpoint "$gateway" --log-level warn &
mayfly mount "s3://$bucket" shared --endpoint "$agent" --log-level warn &
mayfly mount "s3://$bucket" cached --endpoint "$gateway" --log-level warn --cache-dir cache &
env -u AWS_CA_BUNDLE rclone mount -q --config '' --s3-provider Other --s3-env-auth --s3-endpoint "$agent" --vfs-cache-mode writes --vfs-write-back 100ms \
	--cache-dir rclone-cache ":s3:$bucket" rclone &
AWSACCESSKEYID=$AWS_ACCESS_KEY_ID AWSSECRETACCESSKEY=$AWS_SECRET_ACCESS_KEY s3fs -f "$bucket" "$PWD/s3fs" -o "url=$agent,use_path_request_style" >/dev/null &
./fuseceiling ceiling local/in.bam local/long &
for m in own shared cached rclone s3fs ceiling; do timeout 20 sh -c "until mountpoint -q $m; do sleep 0.1; done"; done
timed write.own cp local/in.bam local/in.bam.bai own/
sleep 5 # until instances have it

read_all() { dd if="$1/in.bam" of=/dev/null bs=1M status=none; }
row_dd() {
	timed dd.curl signed -o /dev/null "$agent/$bucket/in.bam"
	for m in ceiling own shared; do
		forget $m/in.bam
		timed dd.$m read_all $m
		cmp $m/in.bam local/in.bam
	done
}

row_cached() {
	for _ in 1 2 3; do forget cached/in.bam && read_all cached && sleep 1; done
	forget cached/in.bam
	timed cached.disk read_all cached
	timed cached.pages read_all cached
	timed cached.local read_all local
	cmp cached/in.bam local/in.bam
}

# row_long is dd and cached for a file of 1 GiB, in which the start counts for less.
row_long() {
	cp local/long own/ && sleep 5
	timed long.curl signed -o /dev/null "$agent/$bucket/long"
	forget own/long
	cmp cached/long local/long && forget cached/long
	for m in ceiling own shared cached; do
		timed long.$m dd if=$m/long of=/dev/null bs=1M status=none
		cmp $m/long local/long
	done
	rm own/long
}

regions() { for i in $(seq 30); do samtools view -c "$1/in.bam" "c:$((i * 3200000))-$((i * 3200000 + 1000))"; done >"$1.regions"; }
row_regions() {
	for m in local own rclone; do
		[ $m = local ] || forget $m/in.bam
		timed regions.$m regions $m
		cmp $m.regions local.regions
	done
}

# task reads its input, looks up 30 places in it, writes an output of its size, mends that one's header, and renames it.
task() {
	/usr/bin/python3 - "$1" "$2" <<'END'
import os, shutil, sys, time
folder, name = sys.argv[1:]
steps = [("", time.monotonic())]
def done(step): steps.append((step, time.monotonic()))
with open(f"{folder}/in.bam", "rb") as source, open(f"{folder}/{name}.tmp", "wb") as output:
    done("open")
    shutil.copyfileobj(source, output, 1 << 20)
    done("copy")
    output.seek(0)
    for i in range(30):
        source.seek(i * 9_000_000)
        output.write(source.read(100))
    done("seek")
done("close")
os.rename(f"{folder}/{name}.tmp", f"{folder}/{name}")
done("rename")
print(f"steps.{folder}", *(f"{step}={(to - start) * 1000:.0f}" for (_, start), (step, to) in zip(steps, steps[1:])))
END
}
durable_task() {
	task "$1" "$1.$2"
	local deadline=$((SECONDS + 60))
	until signed -I "$agent/$bucket/$1.$2" >/dev/null 2>&1; do # rclone uploads after the close
		[ $SECONDS -lt $deadline ] || return 1
		sleep 0.05
	done
}
staged_task() {
	bare cp "s3://$bucket/in.bam" staged/ && task staged out && bare cp staged/out "s3://$bucket/"
}
row_task() {
	bare mb "s3://$bucket" && bare cp local/in.bam "s3://$bucket/"
	timed task.staged staged_task
	bare rb --force "s3://$bucket"
	for m in own shared rclone s3fs; do
		forget $m/in.bam
		timed task.$m durable_task $m out
		cmp own/$m.out staged/out
		rm own/$m.out
	done
	rm -r staged
}

list_long() { ls -l "$1/many" >many.listed; }
row_list() {
	: >empty
	signed --no-progress-meter -Z --parallel-immediate --parallel-max 300 -T empty "$agent/$bucket/many/[1-${FILES:-10000}]" >/dev/null
	for m in own shared; do
		timed list.$m list_long $m
		[ "$(grep -c '^-rw' many.listed)" = "${FILES:-10000}" ]
	done
}

row_sort() {
	for m in local own; do timed sort.$m samtools sort --no-PG -n -@4 -o $m/sorted.bam local/in.bam; done
	cmp shared/sorted.bam local/sorted.bam
	timed sort.piped sh -c 'samtools sort --no-PG -n -@4 local/in.bam | cat >own/sorted.bam'
	cmp shared/sorted.bam local/sorted.bam
	rm own/sorted.bam
}

for row; do "row_$row"; done
rm own/in.bam own/in.bam.bai
