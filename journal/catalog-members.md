Stands

# A catalog member never reuses its disk

## The problem

Raft is safe only if a voter remembers what it acknowledged. An etcd member that comes back under its old
identity with an old or empty disk votes at once. With the leader down and the third member lagging, those two
elect one of themselves, and acknowledged writes are gone. A process cannot tell from its disk that the disk is
old. Members must still come back by themselves: a stall of 3 s at most for one fault, and service within 20 s
of a majority's return, with 100,000 objects.

## Options

Only the last was built. The others fell on paper.

| option | why not |
| --- | --- |
| a boot counter in the bucket, compared with one on the disk | a copy taken during the same boot has the same counter |
| record the raft term and index in the bucket | 30 to 80 ms before every acknowledgement, or else a window of loss |
| ask the leader whether the disk is recent enough | the dangerous case is exactly the one without a leader |
| trust the disk after a clean shutdown, by a token in the bucket | safe, but a second path that helps no crash |
| **discard the disk at every start** | chosen |

One restart means: remove the dead identity, join as a learner, catch up, be promoted. This needs no bucket. Two
restarts mean a new *epoch*: an empty etcd, filled from the bucket's checkpoint and log. The argument that an old
epoch can never answer after a new one opens `internal/metadata/etcdnode/member.go`. It counts on there being three members,
so five are refused.

It has two side benefits. Kill, wipe and rollback are one case. And since nobody reads the disk again, etcd runs
without fsync.

The price: restarting two members, or the whole cluster, is always a rebuild. So is a second fault that lasts 3 s
while a member is still copying. With 100,000 objects that costs seconds. With 10 million it is an outage.

An epoch's revisions start at `epoch << 40`, with all before marked as compacted. So clients need no notion of an
epoch: their watches end, and no revision that they remember can match again.

## Measurements

On a shared 32-core machine that was busy with other work (load average up to 130).

A real cluster with 100,000 objects, 16 clients writing through one gateway and reading through the other, and each
fault held for 8 s. One run.

    go test ./test -timeout 15m -run CatalogFaultTimes -catalog-objects 100000 -v

| fault | trials | failed requests | slowest request | service after the undoing |
| --- | --- | --- | --- | --- |
| one member: kill, pause, cut, wipe, rollback | 15 | 0 of 72,810 | 1.21 s | |
| two or three paused or cut | 4 | | 6.0 s | 0.3 to 1.1 s |
| two or three killed, wiped or rolled back | 6 | | 6.0 s | 3.6 to 5.7 s |

A member rejoins a small catalog in 0.2 to 1.2 s. With 2 million keys (550 MB) it took 6.4, 7.1 and 8.0 s, and
stalled writes for 31 ms at most (`go test ./internal/metadata/etcdnode -run LargeCatalog -keys 2000000 -rounds 3 -v`).
Rejoining with 10 million was not measured.

Random kills, pauses, cuts and bucket outages, overlapping and about 0.4 s apart, in 60 bursts
(`go test ./internal/metadata/etcdnode -run Random -rounds 10 -seed N -v`, N from 2 to 7): no stale or lost value, and service
1.3 s at most after the last undoing. These members have no log to replay.

**The client.** The longest gap between two writes of one writer, with a fault held for about a second
(`go test ./internal/metadata/etcdnode -run OneFault -rounds 10 -v`):

| | leader | follower |
| --- | --- | --- |
| `internal/metadata/etcdclient`, no deadline; 30 trials of each | 0.59 to 1.15 s | 127 ms at most |
| etcd's client with a deadline of 700 ms, put in its place in `load_test.go`; 9 trials of each | 0.69 to 1.44 s | 0.7 to 1.5 s if paused or cut |

etcd's client also goes on sending a third of its calls to the silent member for as long as the fault lasts. Ours
leaves it. In these trials the writer happened not to be using the silenced follower; if it is, it should move
after about 0.75 s (`lagLimit` plus a probe).

## Traps in etcd 3.7.4

- `SetMemberLocalAddr` skips loopback addresses, and `embed` overwrites the setting. So the member builds on
  `etcdserver` directly, and owns its listeners.
- A joiner takes its id from whichever entry in a peer's member list has its URL. A lagging peer would hand it the
  dead identity, with an empty disk. Every identity now has a URL of its own, through a tag in the user field.
- A message to an address's previous identity is answered with 403, and the *sender* takes that as its own removal
  and stops. We rewrite the code. This and the one above come from reading the source, and [have tests since](strict-checks.md#other-tests).
- The source address is set through `DialContext`, which hides the dialler that has raft's read timeouts. After a
  cut, a stream would wait out TCP's back-off. Peer sockets get `TCP_USER_TIMEOUT` instead.

## Wrong guesses

- I took etcd's `ReadyNotify` to mean "caught up". It waits for a proposal that a joiner often loses, and retries
  after 6.2 s: 12 of 20 rejoins took 6.3 s. A linearizable read on the learner proves the same thing at once.
- A long run once hung after two members had been paused. It did not recur in 552 more rounds. It did recur at the
  first try when the shell that had started the test exited during the pause, as it had the first time: the two
  stopped processes were then dead, killed from outside. The tests now fail, and say so, if a member ends other than by their own SIGKILL.
