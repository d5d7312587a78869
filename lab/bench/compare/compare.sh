#!/bin/bash
# Plays the same pipelines against several stores, one store after another, and prints a line for each store and row.
#
#     [SEED=N] [ROWS=NAMES] compare.sh STORE... [-- FLAGS OF MAYFLY BENCH]
#
# A STORE is one of these:
#
#     mayfly            this checkout's bin/, and before it the bare bucket
#     minio, seaweedfs  one server from conda-forge, with its files in RAM and no delay. Nothing is durable, so they are the ceiling.
#     DIR               another checkout that has been built, 45033b0 or later, on this one's stand-ins
#     own:DIR           an older checkout, on its own stand-ins
#
# The rows run side by side, each at a quarter of its usual rate, because a row alone spends much of a short run waiting for
# its last pipeline. Each has its own cluster of Mayfly, so all five need 32 cores and about 30 GB of memory.
set -euo pipefail

root=$(realpath "$(dirname "$0")/../../..")
rows=${ROWS:-scatter.x1 scatter.x10 shared.x1 shared.x10 cli}
stores=()
while [ $# -gt 0 ] && [ "$1" != -- ]; do
	stores+=("$1")
	shift
done
flags=("${@:2}")
[ ${#stores[@]} -gt 0 ] || { echo "usage: $0 STORE... [-- FLAGS]. The top of that file says more." >&2; exit 2; }

scratch=$(mktemp -d /dev/shm/mayfly-compare-XXXXXX)
trap 'jobs -p | xargs -r kill 2>/dev/null; wait; rm -rf "$scratch"' EXIT
port=18333
AWS_SECRET_ACCESS_KEY=$(od -An -N16 -tx8 /dev/urandom | tr -d ' ')
export AWS_ACCESS_KEY_ID=compare AWS_SECRET_ACCESS_KEY
failed=0

# play NAME FLAGS... plays every row against one store.
play() {
	local row players=() player seed=$((${SEED:-1} * 10))
	for row in $rows; do
		seed=$((seed + 1)) # with one seed, two rows of a pattern would have all their bursts at the same instants
		"$root/bin/mayfly" bench --json --rows "$row" --read-rate 250MB --scratch "$scratch" "${@:2}" "${flags[@]}" --seed $seed \
			>"$scratch/$row.json" 2>"$scratch/$row.log" &
		players+=("$!:$row")
	done
	for player in "${players[@]}"; do
		row=${player#*:}
		wait "${player%:*}" || { failed=1; echo "$1 $row failed: $(tail -n 1 "$scratch/$row.log")"; }
		jq -r --arg name "$1" '
			def waits: if . then "\(.p50_ms | round)/\(.p99_ms | round)" else "-" end;
			.runs[] | [if .target == "direct" then "bucket" else $name end, .row, .pipelines.count,
				(.pipelines, .reads["10-64"], .reads["64-512"], .writes["cli 10-64"] | waits)] | join(" ")' "$scratch/$row.json"
	done
}

# put PATH FLAGS... tries a signed PUT until the server takes it.
put() {
	curl --silent --fail --output /dev/null --retry 30 --retry-delay 1 --retry-all-errors --noproxy '*' --request PUT \
		--aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
		--header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "${@:2}" "http://127.0.0.1:$port/$1" ||
		{ tail "$scratch/server.log" >&2; exit 1; }
}

# play_server NAME COMMAND... runs a server for as long as it is played against.
play_server() {
	local programs server
	programs=$("$root/.ci/current-clients" "$root/lab/bench/compare/servers.txt")
	mkdir "$scratch/data"
	PATH=$programs HOME=$scratch "${@:2}" >"$scratch/server.log" 2>&1 &
	server=$!
	# SeaweedFS makes a bucket's volumes at its first write, but not in its first 15 s, and fails some of the writes that come meanwhile.
	[ "$1" != seaweedfs ] || sleep 16
	put bench
	put bench/first --data-binary "@$0"
	play "$1" --endpoint "http://127.0.0.1:$port"
	kill -KILL $server
	wait $server 2>/dev/null || true
	rm -rf "$scratch/data"
}

echo "store row pipelines, then p50/p99 in ms: whole, read 10-64 MB, read 64-512 MB, upload 10-64 MB"
for store in "${stores[@]}"; do
	case $store in
	mayfly) play mayfly --against direct ;;
	minio)
		MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off \
			play_server minio minio server --quiet --address 127.0.0.1:$port "$scratch/data" ;;
	seaweedfs)
		play_server seaweedfs weed server -ip 127.0.0.1 -dir "$scratch/data" -master.telemetry=false -master.peers none -volume.max 100 \
			-master.port $((port + 1)) -volume.port $((port + 2)) -filer.port $((port + 3)) -filer.localSocket "$scratch/filer.sock" \
			-s3 -s3.port $port -s3.port.iceberg 0 -s3.localSocket "$scratch/s3.sock" ;;
	own:*) MAYFLY_TEST_BIN=$(realpath "${store#own:}")/bin play "$(basename "${store#own:}")" --against none ;;
	*) play "$(basename "$store")" --against none --product "$store/bin" ;;
	esac
done
exit $failed
