#!/bin/bash
# Records and judges clients under load while nodes fail, in every way by which bytes reach them. Each run has a fresh seed.
#
#   test/recorder/tour.sh FOLDER [RUN...]
#
# The judge demands times, so no two runs share a core. Each lane takes eight, and makes the next run that no lane has taken.
set -u
out=$1 chosen=${*:2} here=$(dirname "$0")
mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
mkdir -p "$out"
export AWS_EC2_METADATA_DISABLED=true

# run NAME SCRIPT ARGUMENTS...
run() {
	local name=$1 script=$2 seed=$RANDOM
	[[ " ${chosen:-$name} " == *" $name "* ]] && mkdir "$out/$name" 2>/dev/null || return 0
	{
		echo "$script $seed ${*:3}"
		taskset -c "$lane" "$here/$script" "$out/$name/run" "$seed" "${@:3}" &&
			{ [[ $script != record.py ]] || taskset -c "$lane" "$here/judge.py" "$out/$name/run"; } && echo PASS
	} >"$out/$name/log" 2>&1
	echo "$name, seed $seed: $(grep -E '^PASS|BROKEN' "$out/$name/log" || echo "it broke off; see $out/$name/log")"
}

tour() {
	local load=(180 --wide --rate 1000) caches=(--agent-cache 200MB)
	run early record.py "${load[@]}" -- "${caches[@]}" --early-parts
	run hosts record.py "${load[@]}" --zones --only 'hosts|zone|corruption|instances|gateway-|leader-|mild|wild' -- --hosts 15 --gateway-cache 0
	run witnessed record.py "${load[@]}" -- "${caches[@]}" --witnessed --tls
	run bucket record.py "${load[@]}" --only 'bucket|staged|majority|lost-entry|storm' -- "${caches[@]}" --early-parts
	run mounts files.py mounts
	run spilled relays.py spilled
	run cached relays.py cached
	run vanishing relays.py vanishing
	run overwritten relays.py overwritten -- --gateway-cache 0
	run merge files.py merge
	run forsaken members.py forsaken
	run backup backups.py backup
}

for ((first = 0; first == 0 || first + 8 <= ${#cores[@]}; first += 8)); do
	lane=$(IFS=, && echo "${cores[*]:first:8}")
	tour &
done
wait
! grep -L '^PASS' "$out"/*/log | grep .
