Stands

# A bucket as a folder

## The problem

Most tools open files. In a trial with real tools, s3fs and rclone lost two thirds of the agent's speed. Thirty region queries through rclone drew 5 GB from instances,
and rclone's `close` returns before the file is uploaded. FUSE itself carried 1.1 to 1.5 GB/s here, which is more than an agent gives one stream. So a mount of our own could gain.
[The guide](../docs/guide/mount.md) was written first, and the code follows its four tenets.

## Options

These were weighed on paper, and only the chosen ones were built.

| how an open file keeps its version | verdict |
| --- | --- |
| ranged GETs with `If-Match` | An overwrite or an unlink breaks every open file, and each range costs a lookup. It remains for what an agent will not hold |
| one GET that stays open | It cannot seek |
| a second reader of plans and tickets in the mount | It would repeat the table, the cache, relays and spilling |
| **the agent holds one GET's ticket, and serves cuts of its plan** | [About 130 lines](../internal/agent/hold.go). The disk cache, written in the same hour, needed one field. In the mount's own process, bytes go from the table to the kernel's buffer in one copy |

| where written bytes wait | verdict |
| --- | --- |
| in memory, until their part is sent | A part of an open upload cannot be read back. A tool that mends its header, or a lost part, would need bytes that are gone |
| in an object under a hidden key | S3 clients would see it, and a killed mount would leave it |
| **in a scratch file, until the last close** | It costs local room for the file. In return a part that is sent early is only a guess, and any failure is mended by sending again. A writer also reads its own file without asking the store |

Writes still cross a loopback socket to the agent, whose repeats rest on asking its client's TCP. A mount's own agent answers parts early, so they pass through its uploader and get large segments.

| question | choice | what it costs |
| --- | --- | --- |
| When does a new file appear? | At its first close, also with `O_EXCL` | `O_EXCL` is no lock between machines. But `cp` uses that flag, and a killed mount would otherwise leave an empty file that looks finished |
| How long may the kernel remember a name? | A file's not at all, and a folder's for a second | A HEAD for each `stat`, and a HEAD and a GET for each `open` |
| What if the key changes between that HEAD and that GET? | ESTALE, on which Linux looks again once. For a second, that key's lookups then open what they find, so the race cannot be lost twice | Nothing for other keys |
| A repeated write gets 412. Did its first try land? | Each write stores a random id in its metadata, and a HEAD tells | One entry of metadata |
| An upload's metadata is fixed at its start. What is a long file's time? | That start. A time or mode that a program sets later is a second request, which moves no bytes | The time can be earlier than the last write |
| Renaming a folder | EXDEV, on which `mv` and Python's `shutil.move` copy | A bare `rename` fails. Moving keys one by one would show half a folder |

Parts lie at fixed offsets, so [the books of a file](../internal/mount/draft/draft.go) are one state for each part and a list of inherited ranges, and a model plays 80,000 steps on them in under a second.

## Measurements

`lab/bench/mount.sh`, three runs on a quiet machine of 32 cores with under 1 % withheld, a BAM of 334 MB, 28 instances and no gateway cache. *Own* has the agent in the mount's process, and *shared* uses a separate one. Every output was compared.

| | own | shared | beside | goal | |
| --- | --- | --- | --- | --- | --- |
| `dd`, not cached, ms | 403 to 433 | 428 to 599 | curl 212 to 223; FUSE's ceiling 222 to 245 | 80 % of the lower | **missed**: 57 % |
| from the agent's disk | 308 to 363 | | that ceiling | 80 % | **missed**: 74 % |
| from the kernel's pages | 51 to 54 | | a local file 33 to 34 | half | met: 63 % |
| a task that reads, seeks, writes and renames, s | 1.37 to 1.42 | 1.43 to 2.10 | staged 2.4 to 3.8; rclone 5.2 to 6.8; s3fs 3.6 to 5.9 | half of each | **missed** for staging, at 0.54; met for the mounts, at 0.26 and 0.38 |
| 30 region queries | 26 MB, 1.7 to 2.0 s | | rclone 3.2 to 3.4 GB, 2.3 to 2.4 s | 100 MB | met |
| `samtools sort -n -@4` onto it, s | 27.5 | | local 7.0 to 7.3 | 1.3 times | **missed**: 3.8 times |

**The sort is slow because htslib's threaded writer calls `fdatasync` again and again.** Each call publishes the file, and the gateway stores all of it anew, so 3.5 GB were read back for an output of a tenth of that.
Ignoring the call would meet the goal and break the third tenet. The cure is a version that can keep its predecessor's blobs, and it is the mount's largest gap.

| change | with it | without |
| --- | --- | --- |
| a run from a file's start asks for all the rest after 1 MiB, and not after 16: `dd`, ms | 403 to 433 | 495 to 653 |
| reading from the table, and not over loopback: `dd`, ms | 403 to 433 | 428 to 599 |
| early parts: `cp` of the BAM and its index, s | 1.19 to 1.33 | 1.26 to 2.34, which is no clear gain in time |

An uncached `dd` takes about 100 ms more than one from the disk. The likely cause is that the open, the first range and the rest are asked for one after another, but that was not traced.

## Failures and wrong guesses

- **A new run of reads could be joined by another read first**, and taken past its start. The test of concurrent reads failed in about one run of five under the race detector, and CI found it. The mount had hidden it by repeating the read.
- **The kernel ignores a short write of a mapping's pages.** Reading the code showed that a full scratch disk could have had a mixture published. Such a file is now never published again.
- **The first rename sent its source as `BUCKET/KEY`**, as a copy does. RenameObject reads that as a key. The tester found it by reading both sides.
- **"A continued file costs only its new bytes" holds for the mount's link alone.** [A version has the blobs of one content](copies-in-parts.md), so the gateway stores the kept parts again at each Complete. A long file that is synced often costs the square of its size. We took that for a rare case until the sort was timed.
- A write that failed with EIO during an outage appeared when the bucket returned, as a PUT that got 503 may. The guide says so.
- With `--vfs-write-back 0s`, rclone left the task's output under its temporary name. The benchmark gives it 100 ms.

## Not done

- The kernel reads ahead by only 128 KiB, and raising that needs root. It was not tried.
- Only root has mounted it. The way through `fusermount3` was run with another effective user, since this machine's `/dev/fuse` is root's alone.
- The test of two mounts under faults kills gateways only, and judges each read as it returns. The recorder does not drive mounts.
