Stands

# Internal TLS: keys from the cluster secret

**Problem.** Genomic data crosses the network between instances and gateways, and whoever can reach etcd can change any
name. Those links need encryption and authentication. An operator who must first run a certificate authority will
choose `--allow-plain-links` instead.

**Options.**

1. Certificate files from the operator. Usual, and revocable one by one, but 35 nodes need issuing and renewing, and
   an expiry stops the store. Kept only for an outside etcd, and for the public ports.
2. A token on plain links. Gateways already have one, but it hides nothing, and the embedded etcd would need its own
   users and roles.
3. Derive an Ed25519 authority from the secret that nodes already share (HKDF), and let each issue its own certificate.

I built only 3. It is one flag and no files, and etcd accepts the certificates as they are. What it gives up: all nodes
are equally trusted, a weak secret can be guessed offline, and revoking means restarting everything. A gateway can
already read and delete all data, so telling nodes apart would have bought little.

Instances get no certificate. They get the authority's public half in their invocation, and prove themselves inside the
connection, so nothing in a function's code or settings is secret.

**Cost.** Three rounds of the three settings in turn, on a 32-core machine that was busy with other work (load average
57 to 128), at commit d18088f:

    mayfly up --dir D --max-instances 64 --min-instances 64 --instance-memory 256MiB --gateway-cache 0 [--tls [--https]]
    SSL_CERT_FILE=D/tls/ca.pem mayfly bench --cluster D --against none --mix 10MB=1 --streams 1 \
      --read-rate 400MB --write-rate 20MB --hot 500MB --duration 30s --warmup 3s

| | gateway CPU s/GB | instance CPU s/GB | client CPU s/GB | read p50, ms | read p99, ms |
| --- | --- | --- | --- | --- | --- |
| plain | 3.88, 4.12, 4.08 | 3.11, 3.43, 3.23 | 0.52, 0.55, 0.52 | 47, 41, 48 | 95, 253, 107 |
| `--tls` | 4.91, 4.55, 4.76 | 3.98, 3.81, 3.84 | 0.54, 0.52, 0.52 | 39, 53, 55 | 106, 139, 151 |
| `--tls --https` | 4.92, 4.81, 5.12 | 3.62, 3.39, 3.80 | 1.04, 1.10, 1.24 | 58, 104, 75 | 122, 492, 292 |

Each run had 1,200 reads, and none failed. By the medians, internal TLS adds 0.7 CPU seconds per GB to gateways (17 %)
and 0.6 to instances (19 %). Its effect on the wait is within this machine's noise. HTTPS was slower in all three
rounds, by 12 to 63 ms at the median: one core at each end encrypts a whole stream, and here had to wait for its turn.
[encryption-cost.md](encryption-cost.md) has the waits on a quiet machine, and what was done about them.

A call between gateways took 370 µs plain and 362 µs with TLS (`go test -bench . ./internal/cluster/rpc`, one run, same machine).

It stays off in `mayfly up`, where every link is on loopback.
