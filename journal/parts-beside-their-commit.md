Replaced by [staged-writes](staged-writes.md)

# A part that waits for the bucket once

## The problem

An upload in parts took 1.3 to 1.5 times as long as on the bare bucket. Timers on each step showed why. A part of 5 MiB took 177 ms
against the bucket's 115, and 72 ms of that was its commit, which began only when its segments were durable. htslib sends one part
after another, so it paid that forty times for a 200 MB BAM.

An acknowledged part must survive the loss of every gateway and catalog disk, so its record must be in the bucket before the answer.
The commit cannot be dropped or put off. It can only run at the same time as the segments. Then a record may exist whose segments
do not, and the design is in how everyone else finds that out.

## The options

| design | who learns that the segments arrived, and how | verdict |
| --- | --- | --- |
| Segments, then the commit (`e720583`) | Nobody needs to. | Two trips for each part. |
| Log the attempt beside the segments, and have Complete verify it | Complete looks for every segment in the bucket. | Built. Complete takes two trips, 158 ms against 81, and a GET for each segment. A small upload gains nothing. |
| **Log the attempt beside the segments, and confirm it afterwards** | The writer sends a second command as it answers, and nobody waits for it. Complete follows it in the log. The bucket is asked only if it was lost. | Built, and chosen. Two commands for each part. |
| Let the segments be the record | Complete and ListParts list the bucket. | Not built. Segments are spread over 256 prefixes, so each part needs one more PUT as a marker, and Complete again takes two trips. Nothing but a clock would order two attempts at one part. |
| Note the arrival in etcd alone | The writer writes a hint before it answers. | Not built. It adds a write to etcd, not batched, to each part's time, and after a rebuild every part would have to be looked for. |

[The format](../docs/design/format.md#intents) has the rules, and `internal/store/part.go` has a worked example.

**Only a part's first attempt is announced.** My first design, which was never built, kept a list of pending attempts for each part, with the newest whole one
in effect. That list needs a bound, and nothing on it may be dropped, since any entry may have been acknowledged. Clients send a part
again only after a failure, so later attempts simply take the old path. A failed attempt then cannot displace an acknowledged one,
and no ordering of attempts is needed.

**CreateMultipartUpload still waits for its commit.** An id that carries its own command could be answered at once. But a listing of
uploads would then miss it, and it would be acknowledged with the bucket unreachable.

## The figures

The three designs that were built, as medians in ms. Each cell has two runs on an idle machine, of about 19 uploads each. They are the variants `serial`,
`verify` and `new` of `403b404`, run before it was rebased: `uploads 60s direct serial verify new`.

| | one part of 5 MiB | Complete | CLI, 16 MiB | CLI, 100 MB | htslib, 21 MB |
| --- | --- | --- | --- | --- | --- |
| the bare bucket | 117, 113 | 53, 56 | 274, 269 | 404, 384 | 578, 571 |
| segments, then the commit | 177, 176 | 80, 77 | 366, 364 | 542, 536 | 843, 868 |
| Complete verifies | 116, 112 | 159, 157 | 364, 363 | 491, 494 | 690, 692 |
| **the writer confirms** | 112, 108 | 82, 80 | 296, 291 | 411, 422 | 599, 599 |

[The next entry](what-a-write-waits-for.md) goes after what was left.

The costs are a second command for each part, and a listing that may need the bucket: ListParts answers 503 if a part is unconfirmed and the bucket is
unreachable. The segments of a first attempt that failed stay until the part is sent again or the upload ends. If Complete overtakes a confirmation, it
takes up to four trips and the confirmation's wait. That happened in none of the 1,600 uploads that were traced.

## How it is tested

The simulation got a specification of uploads before anything was timed (`uploads_test.go`). Three clients race on two part numbers
with good and bad bodies, listings, Complete and Abort, under all of the simulation's faults. A collector deletes whatever the catalog
lets it, without asking any gateway. Each run ends by losing every gateway and the catalog, completing each open upload with a listed
part, and reading it. It must catch eleven planted bugs.

Two of them were not caught at first, and both showed a gap in the tests:

- Random runs seldom complete an upload with a part whose segment was lost. That sequence now has a test of its own.
- A client's next call began at the same fake instant as its last answer, and the checker takes equal times for an overlap. So a read
  that missed its own client's write passed. **The older simulation of keys had the same gap.** Both now record a call a nanosecond later.
