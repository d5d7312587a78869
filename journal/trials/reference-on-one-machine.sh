#!/bin/bash
# Times reads of one reference through an agent, and counts the bytes that they move. Run it after `make build`.
# Arguments: the reference's MB, the number of tasks, how many run at once, and their User-Agent (try htslib).
set -euo pipefail
export AWS_EC2_METADATA_DISABLED=true
work=$(mktemp -d -p /dev/shm) cache=$(mktemp -d)
flags=()
if [[ $(bin/mayfly agent --help) == *cache-dir* ]]; then flags=(--agent-flag="--cache-dir=$cache"); fi
bin/mayfly up --dir "$work/c" --port 0 --agents 1 --gateway-cache 0 --min-instances 56 "${flags[@]}" >/dev/null 2>&1 &
up=$!
trap 'kill $up; wait $up; rm -rf "$work" "$cache"' EXIT
until [ -e "$work/c/cluster.json" ]; do kill -0 $up && sleep 0.2 || exit 1; done
field() { python3 -c "import json; print(json.load(open('$work/c/cluster.json'))$1)"; }
agent=$(field "['agents'][0]") lab=$(field "['lab']") bare=$(field "['backing']['endpoint']")
key=$(field "['access_key']"):$(field "['secret_key']") bare_key=$(field "['backing']['access_key']"):$(field "['backing']['secret_key']")
s3() { curl -sSf --aws-sigv4 aws:amz:us-east-1:s3 -H x-amz-content-sha256:UNSIGNED-PAYLOAD -u "$@"; }
moved() { curl -s "$lab/stats" | python3 -c 'import json, sys; s = json.load(sys.stdin); print(s["instances"]["bytes_out"] + s["backing"]["get_bytes"])'; }
arrived() { field "['metrics']" | grep -o "http[^']*" | xargs curl -s | awk '/^mayfly_s3_bytes_total.*"out"/ { n += $2 } END { printf "%.0f", n }'; }
task() { s3 "$key" -A "$client" "$agent/refs/genome" | cmp - "$work/genome"; }
export -f s3 task
size=$(($1 * 1000000)) client=${4:-curl}
export key agent work size client
head -c $size /dev/urandom >"$work/genome"
s3 "$key" -X PUT "$agent/refs" && s3 "$key" -T "$work/genome" "$agent/refs/genome"
s3 "$bare_key" -X PUT "$bare/plain" && s3 "$bare_key" -T "$work/genome" "$bare/plain/genome"
sleep 8

# The rival has 32 ranges of 8 MiB on their way, as the Common Runtime has at 25 Gbit/s, and checks nothing.
ranges=()
for ((at = 0; at < size; at += 8 << 20)); do
	ranges+=(--next -sSf --aws-sigv4 aws:amz:us-east-1:s3 -H x-amz-content-sha256:UNSIGNED-PAYLOAD -u "$bare_key" -r "$at-$((at + (8 << 20) - 1))" -o /dev/null "$bare/plain/genome")
done
TIMEFORMAT=%R
tuned=$({ time curl --no-progress-meter -Z --parallel-immediate --parallel-max 32 "${ranges[@]:1}"; } 2>&1)
first=$({ time s3 "$key" -o /dev/null "$agent/refs/genome"; } 2>&1)
sleep 3
again=$({ time s3 "$key" -o /dev/null "$agent/refs/genome"; } 2>&1)
sleep 3
quarters=$({ time seq 0 3 | xargs -P 4 -I {} bash -c 's3 "$key" -r $(({} * size / 4))-$((({} + 1) * size / 4 - 1)) -o /dev/null "$agent/refs/genome"'; } 2>&1)

# The tasks begin with a reference that the machine has never read.
s3 "$key" -T "$work/genome" "$agent/refs/genome"
sleep 5
before=$(moved) sent=$(arrived)
seq $(($2 / 2)) | xargs -P "$3" -I {} bash -o pipefail -c task
curl -sf "$lab/faults" -d '{"role": "agent", "action": "kill", "for_s": 0.2}' >/dev/null
sleep 5
seq $(($2 / 2)) | xargs -P "$3" -I {} bash -o pipefail -c task
echo "tuned client on the bucket $tuned s; first read $first s; repeated read $again s, in four streams $quarters s; instances and the bucket sent $((($(moved) - before) * 100 / size)) % of the reference, and gateways $((($(arrived) - sent) * 100 / size)) %"
