Stands

# Cutting a node off, with and without root

## The problem

The lab's `cut` must part one gateway or catalog member from every other node, silently, both ways, on old connections
and new ones, while the gateway's clients still reach it. The store must not be told. The same cluster runs the
benchmarks, so the means should cost nothing while no cut is on, and `mayfly up` must run without root, which rules out
a firewall.

Any means needs to know whose traffic it sees. So each cluster takes a subnet 127.a.b.0/24, and each node listens on
and dials from its own address in it (`--source-address`, which a machine with several interfaces wants anyway).

## First try: packet filters on borrowed sockets

`mayfly up` is the ancestor of every node, so it can borrow their sockets with `pidfd_getfd` and attach a classic BPF
filter that drops each packet to or from the victim's address. A filter on a listener drops SYNs and is inherited by
accepted sockets. Nothing is attached until a cut starts.

**The wrong guess:** that this needs no privilege, as it long did not. On Linux 7.3, as user `nobody`, `pidfd_getfd`
works and `SO_ATTACH_FILTER` on a TCP socket answers EPERM. As root it works. We take the refusal as it stands: without
privilege there are no filters, and their tests are skipped.

## Second try: relays

Each internal listener gets a TCP relay inside `mayfly up`, and nodes advertise the relay's address. During a cut the
relay holds bytes and ends of stream. The object server needs none: it holds a source's connections by itself.

Cost while nothing is cut, on one connection (`go test ./lab/cluster/partition -run '^$' -bench . -count 3`, as root, on a
32-core machine that was busy with other work, so only the ratios mean much):

| | round trip | 1 MiB messages |
| --- | --- | --- |
| filters (a plain socket) | 17 to 21 µs | 2.5 to 2.7 GB/s |
| relays | 33 to 34 µs | 1.0 to 1.2 GB/s |

Relays also take two descriptors in one process for every pair of gateway and instance, so 5,000 instances cannot fit
in 20,000 descriptors. And they are kinder than a network: the kernel completes handshakes and acknowledges what fits
its buffers, so a dial does not time out and no retransmission backs off.

## Decision

Both stay, behind `partition.Network`, and one suite tests them. `--cut-by=auto` probes the kernel once and takes
filters if it may. Otherwise it takes relays, says so, and records it in cluster.json; `--cut-by=none` gives an
unprivileged benchmark direct links, and refuses to cut.

## Details

- One filter program serves every socket ("drop if either address is cut off, unless both are the same"), so
  overlapping cuts are only a longer list, and undoing one attaches the shorter list.
- A node that restarts during a cut opens unfiltered listeners. The lab sweeps for them every 20 ms while a cut lasts.
  A restarted victim's own dials never get through, because the other end's listener is filtered.
- Go listens with Multipath TCP where the kernel has it, and such sockets pass on only some options. As a precaution (not
  reproduced here), the lab turns it off in its nodes.

`TestACutReallyCuts` shows it from outside, by both means: a cut gateway answers its clients but serves nothing and
writes nothing to the bucket, and a key written during a member's cut is absent from that member's disk until the cut
is undone.
