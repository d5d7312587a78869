Stands

# The store's bucket is the one that a majority of members sees

## The problem

Two known bugs lost acknowledged writes when a bucket's address came to lead to a copy of the bucket. Each had a test that was expected to fail.

1. [A gateway and the leader that were both led there](bugs/gateway-led-to-a-copy.md) vouched for each other.
2. [With `--backing-is-s3`, one node was enough](bugs/one-trip-trusts-the-bucket.md), and any user could give that flag.

A copy gives every answer that the original would. So no number of looks can tell which is the original, and the question needs a definition instead.

## The options

| option | outcome |
| --- | --- |
| assume that an address never moves, and drop the witnesses | Writes on other servers would be twice as quick, but it removes a protection that users have. Not built. |
| **a majority of the members finds each write** | Chosen. Any two majorities share a member, so two buckets cannot both take acknowledged writes unless a member's address moves between them. |
| all three members find it | One member's fault would stop writes. Not built. |
| the gateway counts the members' answers | It may have been given only some of their addresses. The members know all three, so the leader counts. Not built. |
| the leader's word for the entry, and one follower's look | The member that is asked may not be the one that stored the entry. After an election, the old leader could count twice, once for storing and once as a follower. The simulation has this as a planted bug. |

## The design

Package `witness` has all of it. The gateway asks the leader, which looks itself and asks one follower.

- **Segments** must be found by the leader and a follower, before the write takes effect.
- **The entry** must be found by any two members, before the answer. They read it as the gateway does, and look for the command's own id. [They also search for a gap](bugs/only-the-gateway-searched-for-gaps.md), back to the last entry that a majority has confirmed to that gateway.
- **The other follower** is asked as soon as an answer is no, or lags behind the first. The follower that answered is asked first from then on. So a dead follower delays only the writes that are under way, and healthy ones cost two looks and not three.
- **Nobody else waits.** Repairs commit without witnesses, since a repair's checkpoint is what brings a stray entry's effects into the right bucket. A gateway at S3 itself asks no follower, and a catalog of one member has none.

The proof that a gateway repeats every 10 s still asks the leader alone. So while the leader is astray, sound gateways exit, as before. That costs service, and loses nothing.

### How long to wait for a follower

At first the other follower was asked once a look lagged by as long again as the first had taken, and by 100 ms at least. In the simulation with one request in a hundred slow, the p99 of a witnessed commit was then 263 ms at 150 commits a second, over the test's 260.
A write now waits for three reads of its entry, so it meets a slow one more often. For entries the lag is now half the first look's time, and 10 ms at least, which gives 251 ms. Segments keep the longer wait, since each further look costs a HEAD for every segment.

### The flag

The lab needs the direct way, since its object server stands for S3, and nothing else tests that way on real programs. So the flag stays, hidden, and the lab's server marks its answers with a header.
The guard's check fails, and the node exits, if a request succeeds without that header.

| where to check | outcome |
| --- | --- |
| once, before the node starts | A node could no longer start while the bucket is down, and the address could move afterwards. |
| in every answer | A proxy's own errors lack the header. |
| **in each successful check of the guard** | Chosen. Every other answer already waits for one, and no request is sent on a new connection before one has passed. |

The first version returned an error that the client took for a passing fault. It retried for longer than the waiting write's stall limit, so the write failed without its reason.

## What it costs

**Writes stop while one member is down and another has lost the bucket**, which the store survived before. The member that is left cannot know that it is not the one astray.
In the simulation, with the leader cut off and its successor without the bucket for 6 s, witnessed writes stall for 6.1 to 7.4 s, and a few are refused. Direct ones stall for at most 2.0 s, as before.

**Time and requests**, from `mayfly bench writes --ways gateways --duration 3s --up=--witnessed` on 32 cores, before and after in turn. Each cell has the three runs. The hypervisor withheld 0, 0 and 9.9 % of the cores in the runs before, and 0.1, 4.9 and 10.2 % in those after, so only the first pair is undisturbed.

| | median before, ms | median after, ms | GETs and HEADs for each request, first pair |
| --- | --- | --- | --- |
| a PUT of 1 kB | 146, 142, 154 | 152, 149, 156 | 6.1 → 8.4 |
| a delete | 142, 146, 152 | 152, 148, 157 | 6.5 → 9.0 |
| a PUT of 1 MB | 169, 172, 186 | 172, 171, 180 | 9.6 → 12.8 |
| a PUT of 10 MB | 213, 217, 248 | 215, 214, 240 | 18.7 → 23.7 |
| the CLI's upload of 32 MB | 568, 529, 627 | 546, 1,053, 612 | 45.7 → 63.8 |
| a task of 12 files, 100 a second | 2,077, 1,979, 2,591 | 2,125, 2,577, 4,583 | 7.5 → 12.8 |

On quiet cores a write takes up to 10 ms longer, and no further trip. No request failed. With a tenth of the cores withheld, the tasks took 1.8 times as long as before. That is one run of each, and was not traced. Each commit now makes two more calls between nodes, which a gateway could share among the commits of one entry.
A server that limits its rate of reads meets that limit sooner, which was not measured. At S3 itself no request is added.

## Tests

`witness/panel_test.go` tries all 125 combinations of the members' answers. The simulation runs the real witnesses under all its faults, leads a gateway and each member to a copy, with and without an election, and has four planted bugs for them.
`TestAWriteIsAcknowledgedOnlyInTheBucketThatAMajorityOfMembersSees` and `TestNoUsersSettingTurnsTheWitnessesOff` run the real programs on versitygw.
