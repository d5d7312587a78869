#!/bin/bash
# Takes one of the measurements of docs/results.md, and prints a summary of it. It needs root and 32 quiet cores.
# Usage: journal/trials/figures.sh NAME [SEED [FLAG...]], from the repository's root, after `make build slow-motion`.
# The crowd also needs `make slow-motion SLOW=64`.
set -uo pipefail
export AWS_EC2_METADATA_DISABLED=true
name=$1 seed=${2:-1}
shift $(($# < 2 ? $# : 2))
scratch=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$scratch"' EXIT

# summary prints a report from its last heading on, or its end if it has none.
summary() { tac | sed '/^== /q' | tac | tr -s ' ' | sed -E 's, NaN NaN [0-9.]+ none$,,; s, (NaN/NaN|none/none),,g; /^Those/d' | tail -c 1900; }

# peak takes the folder of a build's programs.
peak() {
	"$1/mayfly-lab" peak --reads 0 --no-bucket --duration 10s --warmup 2s --seed "$seed" --scratch "$scratch" "${@:2}" >"$scratch/report" 2>&1
	local status=$?
	grep -h -A3 -e '^small reads, with the fault' -e '^slowest reads' -e 'failed or were refused' "$scratch/report" | tr -s ' ' | cut -c1-150
	summary <"$scratch/report"
	return $status
}

# Each group of rows has a cluster and eight cores of its own. Reads come one at a time, so the cores are mostly idle.
reads() {
	local i=0 rows
	for rows in cold.seek,cold.region,cold.query,cold.10.x10,cold.100.x10 link.seek,link.region,link.query,link.10.x10,link.100.x10 \
		warm.4k,warm.query,cold.10.cli,cold.100.cli,link.10.cli,link.100.cli publish.20k,publish.350,move.2000; do
		taskset -c $((i * 8))-$((i * 8 + 7)) bin/mayfly bench reads --scratch "$scratch" --duration 1500ms --rows $rows "$@" >"$scratch/reads.$i" 2>&1 &
		i=$((i + 1))
	done
	wait
	cat "$scratch"/reads.* | grep -v -e '^row:' -e '^mayfly up' | tr -s ' ' | tail -c 1500
}

# Three runs of two and four times what a gateway's one core can carry, and a flood of writes. Each has eight cores.
overload() {
	local i=0 scenario
	patch -s -p1 -d "$scratch" <journal/trials/full-cores-scenarios.patch && go build -C "$scratch/scenarios" -o ../stress . || return
	for scenario in cores cores cores flood; do
		TMPDIR=$scratch FACTORS='2 4 4 0.5' BARE=1 taskset -c $((i * 8))-$((i * 8 + 7)) "$scratch/stress" $scenario >"$scratch/overload.$i" 2>&1 &
		i=$((i + 1))
	done
	wait
	cat "$scratch"/overload.* | cut -d'|' -f1,2 | tail -c 1900
}

# beside runs a command beside a cluster of 20 cores, on the other 12. Its first argument has the cluster's flags.
beside() {
	# shellcheck disable=SC2086
	taskset -c 0-19 bin/mayfly up --dir "$scratch/cluster" --port 0 --agents 1 $1 >/dev/null 2>&1 &
	local up=$!
	until [ -e "$scratch/cluster/cluster.json" ]; do kill -0 $up && sleep 0.2 || return; done
	taskset -c 20-31 "${@:2}" 2>&1 | tail -c 1800
	local status=$?
	kill $up
	wait $up
	return $status
}

withheld() { awk '$1 == "cpu" { for (i = 2; i <= 9; i++) all += $i; print $9, all }' /proc/stat; }
read -r stolen all < <(withheld)
case $name in
writes) bin/mayfly bench writes --scratch "$scratch" --duration 1s --seed "$seed" \
	--rows put.12kB,put.1MB,put.10MB,cli,htslib,handoff.x1,whole.s5cmd,whole.crt,whole.ranges,task "$@" 2>&1 | summary ;;
fifth) peak bin/slow4 "$@" ;;
real-time) peak bin "$@" ;;
pool) bin/slow4/mayfly-lab peak-report "$@" 2>&1 | summary ;;
crowd) bin/slow64/mayfly-lab peak --crowd --machines 400 --gateways 24 --share 0.1 --no-bucket --seed "$seed" --scratch "$scratch" "$@" ;;
reads) reads "$@" ;;
overload) overload ;;
mount) beside '--gateway-cache 0 --min-instances 28' lab/bench/mount.sh "$scratch/cluster" "${TMPDIR:-/tmp}/mount-figures" "$@" ;;
estimate) beside '' /usr/bin/python3 journal/trials/report-against-the-bucket.py bin/mayfly "$scratch/cluster" "$@" ;;
reference) journal/trials/reference-on-one-machine.sh 500 "${1:-300}" 32 ;;
upkeep) journal/trials/upkeep.sh "${1:-100}" ;;
*) echo "$name is no measurement" && false ;;
esac
status=$?
withheld | awk -v name="$name $seed" -v s="$stolen" -v a="$all" -v took=$SECONDS -v status=$status \
	'{ printf "[%s: status %d, %d s, %.1f %% withheld]\n", name, status, took, 100 * ($1 - s) / ($2 - a + 1) }'
exit $status
