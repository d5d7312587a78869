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
| Renaming a folder | EXDEV. Moving keys one by one would show half a folder under the name that programs use to say that it is whole | A bare `rename` fails. Snakemake uses `shutil.move`, and Nextflow's tasks `mv`, which both copy. Nextflow's own mode `move` uses Java's `Files.move`, which fails for a folder |
| How does a sync keep the file's other parts? | At the first write, the upload [borrows all published parts](appends.md) with one request for each 256, and lists them to check their sizes and learn their ETags | The last part is sent again, since only a last part may be under 5 MiB. Remembering ETags would save the listing, but would not serve a file that is opened anew |

Parts lie at fixed offsets, so [the books of a file](../internal/mount/draft/draft.go) are one state for each part and a list of inherited ranges, and a model plays 80,000 steps on them in under a second.

## Measurements

`lab/bench/mount.sh` on a quiet machine of 32 cores, with a BAM of 334 MB, a file of 1 GiB, 28 instances and no gateway cache. *Own* has the agent in the mount's process, and *shared* uses a separate one. Every output was compared.
There are three runs of the build in the next table's last row, and two of the sort without that change. The figures for rclone, s3fs and region queries are from an earlier build.

| | own | shared | beside | goal | |
| --- | --- | --- | --- | --- | --- |
| `dd`, not cached: the BAM, ms | 341 to 386 | 364 to 410 | curl 177 to 186; FUSE's ceiling 224 to 278 | 80 % of the slower | **missed**: 62 to 72 % |
| 1 GiB | 1,040 to 1,384 | 1,077 to 1,377 | curl 426 to 649; the ceiling 720 to 896 | | **missed**: 65 to 69 % |
| from the agent's disk: the BAM | 260 to 288 | | that ceiling | 80 % | met in two runs of three: 78, 86 and 101 % |
| 1 GiB | 816 to 1,207 | | | | likewise: 87, 88 and 74 % |
| from the kernel's pages | 51 to 60 | | a local file 33 to 36 | half | met: 62 % |
| a task that reads, seeks, writes and renames, s | 1.22 to 1.27 | 1.21 to 1.26 | staged 2.33 to 2.38; rclone 5.2 to 6.8; s3fs 3.6 to 5.9 | half of each | **missed** for staging, at 0.51 to 0.54; met for the mounts |
| 30 region queries | 26 MB, 1.7 to 2.0 s | | rclone 3.2 to 3.4 GB, 2.3 to 2.4 s | 100 MB | met |
| `samtools sort -n -@4` onto it, s | 12.3 and 12.7 | | local 6.2 and 6.1; through a pipe onto the mount 6.3 and 6.5 | 1.3 times | **missed**: 2.0 times, and 1.04 through the pipe |

Three later runs of `a4adf2f3` had a slower machine of that kind, and the first of them waited for its cores. Uncached, `dd` of the BAM reached 51, 61 and 65 % of the ceiling, and from the disk 65, 83 and 90 %.
The task took 0.43, 0.52 and 0.48 of staging's time, and one sort 12.9 s, or 1.7 times the local one. So the task and the cached `dd` lie at their goals, and not safely within them.

**The sort is bound by its syncs.** htslib's threaded writer calls `fdatasync` 21 times for this output, and compresses nothing meanwhile. The goal leaves 90 ms for each beyond the local disk's.
Each takes about 290: 110 to store the last part, 90 for the Complete's look for its segments, and 80 for its entry. Even without the look it needs two trips to the bucket in a row, which would give 1.6 times. Ignoring the call would meet the goal and break the third tenet.

**An uncached `dd` pays two waits that FUSE's ceiling has not.** Its first range takes about 27 ms, and the range for all the rest 30 to 50 more, since a file's first read does not show whether its header or all of it is wanted. curl pays about 75 ms at its start too.
The ceiling is the reader's own thread, which allocates and clears the pages. Pushing pages ahead with `FUSE_NOTIFY_STORE` could pass it, and was not built: such a call waits for the lock of a page that the mount itself must fill, so a killed mount might never end.

| change | with it | without |
| --- | --- | --- |
| a run from a file's start asks for all the rest after 1 MiB, and not after 16: `dd`, ms | 403 to 433 | 495 to 653 |
| reading from the table, and not over loopback: `dd`, ms | 403 to 433 | 428 to 599 |
| early parts: `cp` of the BAM and its index, s | 1.19 to 1.33 | 1.26 to 2.34, which is no clear gain in time |
| syncs keep the published parts: the sort, over a local disk's | 2.0 to 2.1 | 3.8 |
| a continued file's parts are not answered early, and so get two segments: a sync after 16 MB, on four shared cores, ms | 290 | 340, with a slightly quicker writer |
| a long range is buffered ahead of the kernel, together with huge pages in the table and Reno on the agent's sockets: 1 GiB uncached; through a separate agent; from the disk, medians in ms | 1,063; 1,086; 836 | 1,184; 1,318; 907 |

On four cores the buffers alone gained nothing. Reno was not kept, since it had [gained nothing by itself](agents-disk-cache.md#measured).

## Failures and wrong guesses

- **A new run of reads could be joined by another read first**, and taken past its start. The test of concurrent reads failed in about one run of five under the race detector, and CI found it. The mount had hidden it by repeating the read.
- **The kernel ignores a short write of a mapping's pages.** Reading the code showed that a full scratch disk could have had a mixture published. Such a file is now never published again.
- **The first rename sent its source as `BUCKET/KEY`**, as a copy does. RenameObject reads that as a key. The tester found it by reading both sides.
- **"A continued file costs only its new bytes" first held for the mount's link alone.** The gateway stored the kept parts again at each Complete. We took that for a rare case until the sort was timed, which read 3.5 GB back.
- **[Every failed read looked like the end of the file](bugs/a-failed-read-ended-a-mounted-file.md).** The first recorded run of two mounts found it. With the fix, the same seed passed.
- **With `--allow-other`, another user's `cp -p` failed.** Linux refuses an ACL to all but the owner, before it asks the mount. [Playing the guides' recipes](trials/mount-recipes.sh) showed it, and each user now sees the files as their own.
- A linked bucket ignored the request to keep many parts, and copied the whole file as one. The check of their sizes kept the result right.
- A write that failed with EIO during an outage appeared when the bucket returned, as a PUT that got 503 may. The guide says so.
- With `--vfs-write-back 0s`, rclone left the task's output under its temporary name. The benchmark gives it 100 ms.

## Not done

- The kernel reads ahead by only 128 KiB, and raising that needs root. It was not tried.
- Only root has mounted it. This machine's `/dev/fuse` is root's alone, so for the user `nobody` the mount reaches `fusermount3` and reports its refusal.
- Neither Nextflow nor Kubernetes has run on it. The trial of the recipes imitates them with a shell, Java and mount namespaces.
- An encrypted or linked file is still stored anew at each sync.
