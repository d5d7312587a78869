#!/bin/bash
# Times a backup, its repeats, and the collector, beside the rate at which the lab's bucket deletes by itself.
# Run it after `make build`. Arguments: how many thousand objects of 5 kB, and the cluster's first port.
set -euo pipefail
export AWS_EC2_METADATA_DISABLED=true
thousands=$1 work=$(mktemp -d -p /dev/shm)
bin/mayfly up --dir "$work/c" --port "${2:-0}" --max-instances 14 >/dev/null 2>&1 &
up=$!
trap 'kill $up; wait $up; rm -rf "$work"' EXIT
until [ -e "$work/c/cluster.json" ]; do kill -0 $up && sleep 0.2 || exit 1; done
field() { jq -r "$1" "$work/c/cluster.json"; }
store=$(field '.s3[0]') key=$(field '.access_key + ":" + .secret_key') bare=$(field .backing.endpoint)
AWS_ACCESS_KEY_ID=$(field .backing.access_key) AWS_SECRET_ACCESS_KEY=$(field .backing.secret_key)
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY work
bare_key=$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY
s3() { curl --no-progress-meter -f --retry 5 --aws-sigv4 aws:amz:us-east-1:s3 -H x-amz-content-sha256:UNSIGNED-PAYLOAD -u "$@" >/dev/null; }
head -c 5000 /dev/urandom >"$work/body"
# fill and empty take a key, a bucket's URL, and the numbers of the first and the last thousand.
fill() { seq "$3" "$4" | xargs -P 8 -I {} bash -c 's3 "$0" -Z --parallel-immediate --parallel-max 60 -T "$work/body" "$1/{}/[1-1000]"' "$1" "$2"; }
delete() {
	printf '<Delete><Quiet>true</Quiet>%s</Delete>' "$(seq -f "<Object><Key>$3/%g</Key></Object>" 1000)" >"$work/$3"
	s3 "$1" -H "Content-MD5: $(openssl md5 -binary "$work/$3" | base64)" --data-binary "@$work/$3" "$2?delete="
}
empty() { seq "$3" "$4" | xargs -P 10 -I {} bash -c 'delete "$0" "$1" {}' "$1" "$2"; }
export -f s3 delete
now() { date +%s%3N; }
requests() { curl -s "$(field .lab)/stats" | jq '.backing | .get_requests - .log_gets + .list_requests'; }
backup() {
	local began reads
	began=$(now) reads=$(requests)
	bin/mayfly backup --etcd "$(field '.etcd | join(",")')" --backing-endpoint "$bare" --backing-bucket mayfly --to copy "${@:2}" >/dev/null
	echo "backup.$1 $(($(now) - began))ms $(($(requests) - reads))reads"
}
freed() { field '.metrics[]' | xargs curl -s | awk '/^mayfly_collected_total.*released_segment/ { n += $2 } END { printf "%.0f", n }'; }

s3 "$bare_key" -X PUT "$bare/plain" && s3 "$bare_key" -X PUT "$bare/copy" && s3 "$key" -X PUT "$store/data"
fill "$bare_key" "$bare/plain" 1 20
began=$(now)
empty "$bare_key" "$bare/plain" 1 20
echo "bucket.deletes $((20000000 / ($(now) - began)))/s"

[ -z "${EMPTY_FIRST:-}" ] || { backup empty && backup empty-again; }
fill "$key" "$store/data" 1 "$thousands"
[ -z "${PAUSE:-}" ] || sleep "$PAUSE"
backup first
backup repeat
fill "$key" "$store/data" 0 0
backup 1000-new

# A backup's hold lets the garbage pile up. The collector is timed from its first delete, since it first waits for its next pass.
s3 "$bare_key" -T "$work/body" "$bare/mayfly/holds/0-TRIAL"
empty "$key" "$store/data" 0 "$thousands"
s3 "$bare_key" -X DELETE "$bare/mayfly/holds/0-TRIAL"
until [ "$(freed)" -gt 0 ]; do sleep 0.1; done
began=$(now) before=$(freed)
until [ "$(freed)" -gt $((thousands * 1000)) ]; do sleep 0.1; done
echo "collector $(((thousands * 1000 - before) * 1000 / ($(now) - began)))/s, over $((thousands * 1000 - before)) segments"
