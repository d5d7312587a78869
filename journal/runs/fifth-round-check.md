Record

# The check after the fifth round

Do the promises hold on the final design, after its last change? A tester who wrote none of the product checked 84ee85f, on one machine of 32 cores and on fresh seeds.

**No run lost data or gave a wrong answer.** Not every run passed. One failure is the product's, four are faults of the tests, and [three planted bugs escaped](#planted-bugs-and-outside-cases).

| failure | cause | state |
| --- | --- | --- |
| A linked copy onto its own key got 503 beside a slow gateway (P153) | the product: [see below](#a-linked-copy-beside-a-slow-gateway) | not mended; now a stated limit |
| 65 stalls in two of the soak's clusters | the checker allowed 3 s where P24 allows 10 | the rule is [mended](../test-changes.md), and the same histories have none |
| The soak's `direct` read too little from instances | its caches held nearly all that it read | it has the caches of `witnessed` now. **It was not run with those** |
| Two recordings: the CLI "failed beside no fault" | the recorder cut the code `SlowDown` off a message that had grown | mended, and **not recorded again** |
| The trial `export` | it wanted keys that 8ad65ec leaves out and reports, as the guide says | mended, and the same seed holds |

## The soak

`make soak MINUTES=10` checked 2,950,378 operations under 1,355 faults, and **failed**. The growth run shared two of the cores of `crowd`.

| cluster | seed | operations | faults | as it ran | judged again, with the mended rule |
| --- | --- | --- | --- | --- | --- |
| `direct` | 130479601 | 1,129,350 | 201 | **failed:** 48 stalls, and too little evidence | **fails** for the evidence alone: instances sent 7 of 202 GB, and a tenth is demanded |
| `witnessed` | 293378850 | 1,156,669 | 151 | passed | |
| `linked` | 498478102 | 568,004 | 200 | **failed:** 17 stalls | passes |
| `crowd` | 84617787 | 96,355 | 803 | passed | |

All 65 stalls were writes through agents, sent within 3 s of the start of `long-gateway-cut_bucket`. The gateway noticed its loss after about 3 s, and the agents left it a second later.
Another gateway answered each write rightly, about 5 s after the fault at most. The checker allowed such a write 10 s for a 503, but only 3 s for a success, since its rule is older than repeated writes.
The promise of 10 s stood in 45033b0 already, and the recorder's judge has the same figure. `mayfly check --replay` judged the saved histories again.

## Real clients

Each is `record.py OUT SEED`, then `judge.py`, on four cores of its own. NEW stands for `100 --wide --zones --only 'zone-|slow-|staged-'`.

| arguments | seed | calls | faults | verdict |
| --- | --- | --- | --- | --- |
| `150 --wide` | 203896619 | 13,154 | 37 | holds |
| `150 --wide -- --witnessed --gateway-cache 0` | 374654276 | 16,800 | 19 | **failed** for the one linked copy |
| NEW | 359805082 | 3,646 | 20 | **failed** for three calls of the CLI, and as proving too little: 33 linked PUTs of the 50 that it needs |
| NEW `-- --witnessed` | 187665842 | 5,242 | 23 | **failed** for one call of the CLI |

The CLI's four calls were linked changes within 60 s of a rebuild, which P101 allows to get SlowDown. The judge looks for that word, and the recorder kept only the last 200 characters of a message that 0f749a8 had made longer.
The same hold-up, after two rebuilds, left the third run so few linked PUTs.

### A linked copy beside a slow gateway

Changes of one linked key take turns, and each of the slow gateway's took over a second. A copy of that key onto itself, on a healthy gateway, so spent 11.4 s before it found that its source had been replaced.
`serveRoute` in internal/s3api/call.go starts such a copy again only in its first 10 s, so it answered 503. Nothing was changed, and boto3's retry succeeded in 1.3 s.
A longer bound would make this rarer, but bring requests nearer to the 30 s of P33. No test pins the case.

## Trials

Each ran on two or three cores of its own.

| trial | seeds | verdict |
| --- | --- | --- |
| `repeated` | direct 109593704, witnessed 193019421 | both hold, with 162 and 126 writes undone between two tries |
| `staged` | direct 19609330, witnessed 467751488 | both hold |
| `backup` | direct 370104762, witnessed 21065832 | both hold |
| `lengthy` | 142909307 | holds, with 6 repeats |
| `outpaced` | 73969440 | holds, with 66 repeats |
| `liar` | 557166144 | holds |
| `vanishing` | 302070960 | holds |
| `migration`, from 45033b0 | 140798952 | holds, after 26 kills |
| `export` | 51370356 | **failed by its own fault**; then holds |
| `steady`, 30 minutes | 301854207 | holds, with 25,232 whole reads and 12 that failed |

**Growth.** In the three parts of the last 20 minutes, gateways had 117 to 126 MB, agents 36 to 52, and the largest member 222, 199 and 199.
Each member's disk rose once, from 150 to about 205 MB, as in earlier runs. One member went from 47 to 76 descriptors when it became the leader; it had as many when it led at the start.

## Earlier formats

`go test ./test -earlier …` ran the tests of fixtures and upgrades, and all passed. The seven fixtures of formats 1 to 6 open.
The programs of 662a557, ced245f, 11bfd11, 20a6b0f, 32b5cf1 and 45033b0 were each upgraded in three ways: as the guide says, one node at a time, and while left running.

## Planted bugs and outside cases

`make planted` **failed**: it caught 46 of 49 bugs. It had 25 cores for its first 13 minutes, and none escaped in those.
Then three clusters at a time shared four cores, and three did. Crowding is the likely cause, but they were not run again.

| bug | what the checker said |
| --- | --- |
| an intent that is resolved although a segment was refused | it failed, with 67 violations, and `fsck` missed 53 segments. But the rule that the test demands was not among them |
| a rebuild that cancels acknowledged intents | it passed. This one has escaped before |
| a stale catalog read, from a cache of 50 ms | it passed |

Of the 32 outside defects, 29 hold. The three of salvage cannot set up their loss, [as before](promise-checks.md).

**Not run:** the outside cases of group A, which last held at 38f739c, and the run on separate machines.
