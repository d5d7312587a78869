#!/bin/bash
# Runs as root on each of the stack's machines. `boot` installs and starts the node, once.
# `watch` then runs beside a gateway. The variables in capitals come from the stack.
# shellcheck disable=SC1091,SC2153 # their file exists only on the machines
set -euo pipefail
. /etc/mayfly/variables

metadata() {
	local service=http://169.254.169.254/latest token
	token=$(curl -fsS -m 2 -X PUT -H 'X-aws-ec2-metadata-token-ttl-seconds: 60' $service/api/token)
	curl -fsS -m 2 -H "X-aws-ec2-metadata-token: $token" "$service/meta-data/$1"
}

secret() {
	aws secretsmanager get-secret-value --secret-id "$1" --query SecretString --output text
}

# save puts its input in a file for the node alone, and never leaves half of it there.
save() {
	install -m 600 -o mayfly /dev/stdin "/etc/mayfly/$1.new"
	mv "/etc/mayfly/$1.new" "/etc/mayfly/$1"
}

# The secret starts as one user, because Secrets Manager cannot generate a list.
# Nothing here parses it: the gateway must see every slip, to refuse and report it.
fetch_users() {
	local users
	users=$(secret "$USERS")
	[[ ! $users =~ ^[[:space:]]*\{ ]] || users="[$users]"
	save users.json <<<"$users"
}

configure_catalog() {
	save environment <<-END
		MAYFLY_CLUSTER_SECRET=$cluster_secret
		MAYFLY_PEER_LISTEN=$address:2380
		MAYFLY_CLIENT_LISTEN=$address:2379
	END
}

configure_gateway() {
	local password zone
	zone=$(metadata placement/availability-zone)
	password=$(secret "$ADMIN_PASSWORD")
	save environment <<-END
		MAYFLY_CLUSTER_SECRET=$cluster_secret
		MAYFLY_ADMIN_PASSWORD=$password
		MAYFLY_NAME=$address
		MAYFLY_ZONE=$zone
		MAYFLY_S3_LISTEN=$address:9000
		MAYFLY_ADMIN_LISTEN=$address:9090
		MAYFLY_PEER_LISTEN=$address:9400
		MAYFLY_LINK_LISTEN=$address:9500
	END
	fetch_users
	secret "$TLS" | save tls.pem
	cat >/etc/systemd/system/mayfly-watch.service <<-END
		[Service]
		ExecStart=/usr/local/bin/mayfly-machine watch
		EnvironmentFile=/etc/mayfly/environment
		Restart=on-failure
		RestartSec=5
		[Install]
		WantedBy=multi-user.target
	END
}

# admin calls this machine's own gateway, whose certificate is for another name than its address.
admin() {
	curl -fsS -m 5 --insecure --config - "https://$address:9090$1" <<<"user = admin:${MAYFLY_ADMIN_PASSWORD:-}"
}

gateway_serves() {
	admin /readyz
}

catalog_serves() {
	local tls=/var/lib/mayfly-catalog/tls
	curl -fsS -m 5 --cacert $tls/ca.pem --cert $tls/node.pem --key $tls/node-key.pem "https://$address:2380/status" | jq -e .led
}

boot() {
	local cluster_secret
	useradd --system mayfly
	aws s3 cp --quiet "$PROGRAM" /usr/local/bin/mayfly
	chmod 755 /usr/local/bin/mayfly
	cluster_secret=$(secret "$CLUSTER_SECRET")
	"configure_$KIND"
	mkdir -p "/etc/systemd/system/mayfly-$KIND.service.d"
	printf '[Service]\nStandardError=append:/var/log/mayfly.log\n' >"/etc/systemd/system/mayfly-$KIND.service.d/log.conf"
	systemctl enable --now "mayfly-$KIND"
	[ "$KIND" != gateway ] || systemctl enable --now mayfly-watch
}

# announce lets an update go on to the next machine, once this one serves and its logs are kept.
announce() {
	until dnf install -q -y amazon-cloudwatch-agent; do sleep 2; done
	amazon-cloudwatch-agent-ctl -a fetch-config -m ec2 -s -c file:/etc/mayfly/logs.json
	until "${KIND}_serves" >/dev/null 2>&1; do sleep 2; done
	# This is refused when no update is waiting, as after scaling.
	aws cloudformation signal-resource --stack-name "$STACK" --logical-resource-id "$GROUP" --unique-id "$(metadata instance-id)" --status SUCCESS || true
}

# steer keeps DNS and the autoscaler up to date, if this gateway is the first of those that serve.
# A gateway's name is its address. One that is "unreachable" still holds its lease in the catalog,
# so it is probably just busy, and it stays. If none serves, DNS stays as it is.
# Each zone also has a name, for clients without an agent. It leads to all gateways while the zone has none.
steer() {
	local status serving shortfall change
	status=$(admin /api/v1/status)
	serving=$(jq -c '[.gateways[] | select(.state == "ready" or .state == "unreachable") | .name] | sort' <<<"$status")
	[ "$(jq -r first <<<"$serving")" = "$address" ] || return 0

	change=$(jq -c --arg name "$DNS_NAME" --argjson all "$serving" '
		def record($name): {Action: "UPSERT", ResourceRecordSet: {Name: $name, Type: "A", TTL: 5, ResourceRecords: map({Value: .})}};
		def within($zone): $all - [.gateways[] | select(.zone != $zone) | .name] | if . == [] then $all else . end;
		{Changes: [($all | record($name)), ((.fleet.zones // [])[] as $zone | within($zone) | record("\($zone).\($name)"))]}' <<<"$status")
	shortfall=$(jq --argjson serving "$serving" '.gateways_wanted - ($serving | length)' <<<"$status")
	aws route53 change-resource-record-sets --hosted-zone-id "$ZONE" --change-batch "$change" >/dev/null || true
	aws cloudwatch put-metric-data --namespace Mayfly --metric-name GatewayShortfall --dimensions "Stack=$STACK" --value="$shortfall"
}

# Each step is a process of its own with a time limit, so that one which fails stops no other.
watch() {
	until [ "$(metadata autoscaling/target-lifecycle-state)" = Terminated ]; do
		timeout 10 "$0" steer &
		timeout 10 "$0" fetch_users &
		sleep 10
		wait
	done
	systemctl stop mayfly-gateway
}

address=$(metadata local-ipv4)
case $1 in
boot)
	# A machine that cannot start its node shuts down, and its group replaces it.
	trap poweroff EXIT
	boot
	trap - EXIT
	announce
	;;
watch | steer | fetch_users) "$1" ;;
esac
