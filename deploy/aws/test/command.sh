#!/bin/bash
# Stands in for the commands that would change this machine, under each one's name. $ROOT is the
# folder that stands for the machine's disk.
set -eu

# start runs a unit's command line with the unit's environment and folders, as systemd would.
# shellcheck disable=SC2046 # a unit's values are lists of words
start() {
	local unit=$ROOT/etc/systemd/system/$1.service
	value() { sed -n "s|^$1=|${2:-}|p" "$unit"; }
	mkdir -p "$ROOT" $(value StateDirectory "$ROOT/var/lib/") $(value CacheDirectory "$ROOT/var/cache/") $(value LogsDirectory "$ROOT/var/log/")
	env $(cat "$(value EnvironmentFile)") $(value ExecStart) >>"$ROOT/log" 2>&1 &
	echo $! >"$ROOT/$1.pid"
}

case "$(basename "$0") $*" in
"systemctl enable --now "*) start "$3" ;;
"systemctl stop "*) kill "$(cat "$ROOT/$2.pid")" ;;
"aws "*) exec /usr/bin/aws --endpoint-url "$CLOUD" "$@" ;;
"sleep "*) exec /bin/sleep 0.5 ;;
useradd* | dnf* | amazon-cloudwatch-agent-ctl*) ;;
*) echo "$0 $*: not expected" >&2 && exit 1 ;;
esac
