Stands

# What encryption costs a read, and who pays

**Problem.** [docs/guide/deploy.md](../docs/guide/deploy.md) turns TLS on, and the benchmarks did not. With `--tls --https`, one stream of
100 MB took twice as long, and the bill rose by a sixth. The goal was 1.25 times the plain figures: directly in ten ranges, and in
one stream through an agent.

**Result: missed.** Sending TLS records in batches removed about a third of what encryption added to the median wait for 100 MB. On an
idle machine the two medians are still 1.33 and 1.37 times the plain ones, and the two tails 1.60 and 1.45 times. Most of the rest is the
cipher and its copies, on a machine whose cores the client, the instances and the gateways all share.

## Where the time went

A byte on its way to a client is encrypted by an instance, decrypted and encrypted again by a gateway, and decrypted by the client.
Go's AES-GCM does 4.4 to 5.1 GB/s on one of our cores, so each of those four passes should cost about 0.2 CPU seconds per GB.
Instances paid 1.2 for their one pass, and gateways 1.1 for their two.

The difference was system calls. Without TLS, an instance or a gateway gives the kernel hundreds of kilobytes in one call.
`crypto/tls` makes a call for each record of 16 KiB, and each call sends a packet and wakes the reader. In an instance, each call also
takes a turn on the lab's network card. That part of the cost was the lab's own, but we did not measure it apart.

## Options

These are single short runs on a shared machine, of 100 MB reads from 200 warm instances with no writes. Waits are medians, in ms.

| | one stream | ten ranges | CPU s/GB: instances | gateways | client |
| --- | --- | --- | --- | --- | --- |
| plain, twice | 58, 55 | 42, 40 | 1.31, 1.37 | 1.69, 1.78 | 0.31, 0.32 |
| `--tls --https`, a call for each record | 114 | 55 | 2.51 | 2.79 | 0.75 |
| **records in batches of 256 KiB (kept)** | 88 | 47 | 1.87 | 2.41 | 0.69 |
| batches, and one wake-up for each reply | 91 | 50 | 1.84 | 2.42 | 0.66 |

- **Batches** are [`bulktls`](../internal/cluster/network/bulktls/bulktls.go). It lies under `crypto/tls`, so the cryptography is still the
  standard library's. It costs one more copy, and up to 256 KiB for each write under way. Batches of 64, 128, 256 and 512 KiB gave 1.7, 1.5,
  1.5 and 1.2 to 1.6 GB/s on one flow, against 1.4 without, in a noisy benchmark that its reader limits
  (`go test -bench . ./internal/cluster/network/bulktls`). That does not choose between them, so we took the size of an agent's frame.
- **One wake-up for each reply.** On plain links a gateway sets `SO_RCVLOWAT`, and sleeps until a whole reply has come. We expected the
  same to pay under TLS, and built it. It changed nothing, probably because the lab's card already delivers 128 KiB at a time. It was
  dropped, but may be worth trying again on a real network.
- **A read buffer under `crypto/tls`**, of 64 or 256 KiB, made one flow slower: 1.7 to 1.8 GB/s, against 1.9 to 2.0. A read that does not
  sleep is cheaper than the extra copy.
- **Another cipher** was not tried. Go already picks AES-128-GCM with the processor's instructions, and OpenSSL's was no faster here (4.1 GB/s).
- **TLS in the kernel** would save the copies. Our machines' kernels do not offer it, so it could not be tested.

## The comparison

An idle 32-core AMD EPYC machine ran `3fcea53` (before) and `5f2584e` (batches) in turn, three times each:

    mayfly bench peak --against none --mix 10MB=15,100MB=85 --hot 3GB --duration 16s --warmup 2s --scratch /dev/shm \
        --up='[--agents 2] [--tls --https]'

A run has 68 reads of 100 MB of each kind, so its tail is their maximum. The machine's host was busy during the second run with batches and
the third before them, and to a lesser degree during the third with batches. Ratios are of the middle runs.

| 100 MB, ms | plain | TLS before | TLS in batches | ratio to plain |
| --- | --- | --- | --- | --- |
| ten ranges, median | 45, 45, 47 | 67, 65, 80 | 56, 61, 60 | **1.33** |
| ten ranges, tail | 73, 75, 90 | 119, 137, 168 | 94, 120, 127 | **1.60** |
| one stream through an agent, median | 71, 70, 75 | 111, 113, 129 | 97, 111, 97 | **1.37** |
| one stream through an agent, tail | 106, 143, 128 | 261, 193, 468 | 182, 248, 186 | **1.45** |
| one stream directly, median | 67, 67, 72 | 176, 181, 202 | 126, 133, 139 | 1.99 |
| GB-seconds per GB, directly | 25.6, 25.8, 27.4 | 31.9, 30.3, 37.5 | 28.5, 31.4, 30.8 | 1.20 |

The medians of 10 MB reads are within the goal or near it: 30 ms against 28 in ten ranges, and 38 against 30 through an agent.

| CPU seconds per GB | plain | TLS before | TLS in batches |
| --- | --- | --- | --- |
| instances | 2.3 | 4.5 | 3.4 |
| gateways | 2.9 | 4.6 | 4.1 |
| the client, reading directly | 0.5 | 1.1 | 1.0 |
| agents | 0.5 | 1.6 | 1.6 |

On an Intel Xeon that others were also using, two short runs of the same command at `d94b3ec` were closer. The medians were 1.13 and 1.20 times
the plain ones in ten ranges, and 1.36 and about 1.1 times through an agent. The tails were 1.3 to 2.1 times. With no writes, a warm fleet and
`--flow-gbit 5` for the agent, one run met the goal outright: 40 / 49 ms against 39 / 47, and 66 / 79 against 67 / 80.

## What is left, and whose it is

- **One stream read directly is limited by the client.** It receives and decrypts on one core, at 0.7 CPU seconds per GB on the Xeon and 1.0 on
  the EPYC. That alone is 70 or 100 ms for 100 MB, and no server can shorten it. Internal TLS by itself left this read's median at 59 and 62 ms,
  against 55 and 61. An agent helps because it decrypts four flows on four cores.
- **The tails seem to be the shared cores.** The slowest reads came at the same moments in plain and encrypted runs, when several large reads arrived
  together. The gateway's trace of them shows even the catalog lookup taking 14 ms, against 5. TLS adds 2.8 CPU seconds per GB in all, of which the
  gateways' share is 1.2. In a deployment the rest would run on the instances' and the pipelines' own processors. We have not measured that.
- **Bursts pay more.** One short run of `shared.x10` gave 61 / 92 ms for 10 to 64 MB, against 44 / 61 in the clear. The pieces that gateways pass to
  each other are encrypted once more, and still go record by record, as do an agent's uploads.
- **The lab's bucket speaks plain HTTP.** On AWS, gateways also encrypt all that they write to the bucket, and decrypt what they read from it.
