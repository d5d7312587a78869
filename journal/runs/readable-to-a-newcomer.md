Record

# Are the code and the manual readable to a newcomer?

A review of b4d63ebe set seven goals. This page holds each of their parts against the tree at 5d80c309. It was made by a developer who did parts of goals 3, 6 and 7, and none of the rest.
*Holds* means that it was counted or tested here, unless the row says otherwise.

| goal | verdict | what shows it |
| --- | --- | --- |
| 1. Links have their own handler, chosen once by the bucket | holds | `s3api/handler.go` asks once for a request's bucket, and once for a copy's source, where 25 places asked. `call` went from 292 methods to 81. The largest type is now `ownHandler`, with 101, which is still many. |
| 1. Access rules and KMS have their own packages | holds | `s3api/access` and `s3api/kms` |
| 1. Reading, writing and limits are separate | holds | [Four packages](../datapath-in-four-parts.md) replace `Tier` and its 76 methods. The largest type, `Reader`, has 43. |
| 1. The agent's protocol lies below both its users | holds | `internal/protocol`. `test/imports` keeps gateways and agents from importing each other. |
| 2. `metadata` has a few folders whose names say what they own | holds | It has 7, where it had 13. |
| 2. Nothing else knows `migration` | holds | Only two commands and the export call it, and `test/imports` keeps it from all that serves a store. |
| 2. Everything that only opens older data is in `migration` | **holds for formats 1 to 6, and not for format 7** | 3,098 lines are there, and 820 are in six files elsewhere, beside single branches in the records' coding. Running nodes call those, so they [cannot move and stay unknown](../format-8.md#older-data) without about a dozen hooks and 50 public names. That could be built, and was declined. |
| 3. What only lets nodes of 505ead59 and b4d63ebe run is deleted | holds | [Four files went](../format-8.md) with format 8, and two searches found no more. Seven lines remain for agents of 45033b0 and earlier, to which promise 40 applies. |
| 3. An older node gets one clear refusal | holds | Members and gateways of both releases [name both formats](../format-8.md#older-nodes-are-refused-and-older-agents-are-served). |
| 3. An older agent gets one clear refusal | **not done, on purpose** | It is served, and a test holds that. To refuse it would break promise 40, which goal 5 forbids. |
| 3. Older data still opens | holds | `test/upgrade_test.go` opens a stored bucket of each format from 2 to 7, and `test/identity_test.go` the oldest. All of them passed at 09917aaa. |
| 3. No more than 101,000 lines | **out of reach** | There are 119,859. Without every new feature and all older data there would be [104,500](../one-of-each.md#a-fourth-pass-and-where-19000-lines-went). |
| 4. The README | holds | It says what Mayfly does, when it pays and when not, and has two commands, a picture, figures in seconds and dollars, and a sentence for each known loss. |
| 5. About forty promises, under the assumptions | holds | There are 44 under three assumptions. Most have several sentences, and the page has 4,900 words. |
| 5. No promise is weakened | **holds for the rewrite, but five changed with the product** | The 182 of 505ead59 were read once beside today's page, but not beside the guides that hold their details. The five are listed below. |
| 5. Guides in whole sentences; five jobs by the manual alone | holds, by [its record](five-jobs-by-the-manual.md) | A model that had not seen the code did all five, and mended where it stopped. No second reader has tried the mended pages. |
| 5. The comments of a GET and a PUT | holds, by [its record](a-get-and-a-put-by-their-comments.md) | About 220 comments in 55 files were rewritten. |
| 6. The journal's first lines, `runs/`, its index, and nothing deleted | holds | `test/docs` now checks the first line and the index of every decision and run. No file has gone since b4d63ebe. Bugs have a line with their state instead. |
| 7. What can be moved to `synctest` is moved | **missed in part** | 46 tests moved, and [85 files still sleep](../test-suite.md#which-tests-still-sleep-on-the-real-clock) of 103. Of those, 62 need sockets, disks or processes. Many tests of the other 23 could move if the product took a dialler, which was not tried. |
| 7. `make quick` takes three minutes | holds | It took 132 s at e5706160, on 32 cores beside a little other work, with compiled packages but no cached test. [Its slowest packages](../test-suite.md#make-quick-has-a-package-for-each-two-cores) take one to two minutes, and sixteen run at once on 32 cores. |
| 7. `make test` takes under twenty minutes | **just missed** | It took 1,231 s on a fresh clone of b9d0d759, on 32 idle cores. |
| 7. A Makefile that a newcomer can follow | holds, by reading | [Its lists of slow packages and four stages went](../test-suite.md#a-process-for-each-test). It still orders its stages so that clusters are not starved, and says why. |

## Promises that changed with the product

None of these came from the rewrite. Each has its own entry, and the first four are in the changelog.

- A key's `Last-Modified` [can go back](../one-rule-for-dates.md), as on S3.
- The start of an upload [can be answered before it is in the bucket](../create-without-a-trip.md), and so can a part with `--early-parts`.
- An overwrite of more than 4 KiB [waits for two trips](../one-trip-for-new-keys.md), as it already did in b4d63ebe, where 505ead59 promised one.
- On a server other than S3, writes stop [while one member is down and another has lost the bucket](../majority-of-witnesses.md).
- A signature's date [no longer refuses the fourth attempt](../slow-clocks.md) of a client whose clock seems slow.

## Four known issues that no simple rule ends

| issue | why it stays |
| --- | --- |
| [A heading and a stray `[]`](../bugs/heading-passes-for-a-lists-name.md) | `// Our users:` and `// disabled:` differ only in their words, and the second must end the keys. |
| [Copies in the logs of 505ead59](../bugs/usage-bills-copies-as-storage.md) | Following keys through such a log would bill too little, since it lacks what lifecycle rules delete. |
| [An entry that rots under its ETag](../bugs/damaged-entry-waits-minutes-for-repair.md) | Only reading finds it, for up to 12,500 GETs every ten seconds. Its second copy keeps it safe meanwhile. |
| [A link dropped in the upgrade from 11bfd11](../bugs/linked-name-outlasts-an-upgrade.md) | The log is the same if its gateways have merely not started yet, and freeing the name would then tell clients that their objects do not exist. |
