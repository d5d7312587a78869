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
| How does a sync keep the file's other parts? | At the first write, the upload [borrows all published parts](appends.md) with one request for each 256, and lists them to check their sizes and learn their ETags | [A short last part](#continuing-a-file) needed an extension. Remembering ETags would save the listing, but would not serve a file that is opened anew |

[The books of a file](../internal/mount/draft/draft.go) are a range and a state for each part, and a list of inherited ranges, and a model plays 80,000 steps on them in under a second.

## Continuing a file

Parts first lay at fixed offsets, so each sync sent the last part again: a quarter more bytes for htslib's syncs. A file that another client had cut otherwise was stored anew.

| option | verdict |
| --- | --- |
| End a part at a sync only if it has S3's 5 MiB | It works in any bucket, but still sends up to 5 MiB again |
| Merge a short last part with the one before it, by a copy | No new feature, but the gateway hashes the merged part, which grows with each small sync |
| A PUT that appends | One request and two trips, where a sync takes three. It needs a new command in the log, and cannot send bytes early. Not built |
| **A Complete may ask for parts of 1 MiB, and the mount goes on from the version's own parts** | Chosen. It learns them by one GetObjectAttributes. A linked bucket does not offer it, and keeps the fixed offsets |

A last part of under 1 MiB is still sent again. The store would otherwise store the file anew once its blobs average less, which costs each append the same MiB.
So is a file of up to 8 MiB: replacing it takes two trips (162 ms for 20 kB), and continuing it four (85 ms to borrow, and 285 to sync). The gain is in bytes alone, and the sort's time did not move.

The guide said that an encrypted file is stored anew at each sync. That was wrong. The mount asks for no encryption, so the bucket's default applies, and a file is stored anew only once if its first writer had asked.
Three appends of 2 MiB to such a file of 30 MiB stored 33.6, 2.1 and 2.1 MB. A linked bucket is S3 itself, which has no other way than to copy each part. Those bytes do not cross the mount's link.

## Measurements

[The results](runs/results-of-earlier-builds.md#the-mount) have the figures against the goals. These are the same runs of `lab/bench/mount.sh`, in turn with `f7dd1c64`, in ms. The host was noisy: the runs waited for their cores for 1, 213 and 44 s before, and for 131, 33 and 14 s after.

| | before | its ceiling | after | its ceiling |
| --- | --- | --- | --- | --- |
| `dd`, not cached: the BAM | 424, 1,227, 531 | 239, 699, 280 | 401, 450, 414 | 257, 282, 289 |
| 1 GiB | 1,172, 3,726, 1,289 | 718, 2,119, 818 | 1,058, 1,145, 1,190 | 787, 832, 829 |
| through a separate agent | 1,270, 3,509, 1,321 | | 1,042, 1,164, 1,111 | |
| from the agent's disk: the BAM | 312, 748, 457 | | 335, 326, 310 | |
| 1 GiB | 912, 2,670, 1,029 | | 898, 932, 855 | |
| the sort; beside it, onto a local disk | 13,082 | 7,589 | 19,061, 14,146, 13,746 | 11,264, 8,216, 7,951 |

### Where a sort's time goes

htslib's threaded writer calls `fdatasync` 21 times for this output, and compresses nothing meanwhile. The sort takes 5.8 s longer than the local 8.0, which is 276 ms for each sync. So all of the loss is waiting for the bucket.
A sync takes 285 ms, and the slowest 306: 110 to store the last part, 90 for the Complete's look for its segments, and 80 for its entry.

| if a sync took | ms, measured for | the sort, over the local one, by arithmetic |
| --- | --- | --- |
| three trips, as now | 285 | 1.73 |
| two, as does any write that replaces a version | 162, an overwrite of 20 kB | 1.40 |
| one, as does a write to a new key | 110, the last part alone | 1.27 |

**So 1.3 is out of reach.** It needs a sync in one trip, and an overwrite in one trip [can lose an acknowledged write](bugs/one-trip-trusts-the-bucket.md). Ignoring the call would meet the goal and break the third tenet. Through a pipe, which htslib does not sync, the sort took 1.04 times.

### Where a read's time goes

The ceiling is `lab/bench/fuseceiling`, which answers from its memory. It is bound by the reader's own thread, which allocates each page, and by the kernel's two requests of 128 KiB at a time.
For 1 GiB it takes 816 ms on average, a read from the agent's disk 80 more, and an uncached one 315 more.

The lab's gateways and instances share the reader's machine, which the ceiling has to itself. So it was timed again while curl read 1 GB/s through an agent. These are the means of four reads on a quiet machine, in ms, by a Python reader.

| | the mount, not cached | the ceiling | the ceiling beside that traffic |
| --- | --- | --- | --- |
| the open | 7 | 1 | 1 |
| until the first MiB | 31 | 3 | 3 |
| until 32 MiB | 116 | 46 | 50 |
| until 318 MiB, the BAM's size | 464 | 337 | 377 |
| until 1 GiB | 1,310 | 990 | 1,211 |
| each later MiB: the median, and the slowest 1 % | 1.17, 1.96 | 0.92, 1.58 | 1.15, 1.93 |
| the reader's own core | 1,034 | 926 | 1,030 |

After its first 32 MiB the mount never waits for the store, and is as quick as the ceiling beside the same traffic. **Against that ceiling it reaches 92 % for 1 GiB, and 81 % for the BAM's size.** Against the idle one it misses the goal, and no mount could do much better here, since the busy ceiling is itself at 82 %.
What remains is the start: two ranges in a row wait for instances, since a file's first read does not show whether its header or all of it is wanted. A run with the store on other machines was not made, and [one with separate cores](#a-later-look) was no better.

The task misses half of staging's time by up to 0.4 s. [Its steps](#a-later-look) were timed later.

Pushing pages ahead with `FUSE_NOTIFY_STORE` could pass the ceiling, and was not built: such a call waits for the lock of a page that the mount itself must fill, so a killed mount might never end.

### What each change gained

| change | with it | without |
| --- | --- | --- |
| a run from a file's start asks for all the rest after 1 MiB, and not after 16: `dd`, ms | 403 to 433 | 495 to 653 |
| reading from the table, and not over loopback: `dd`, ms | 403 to 433 | 428 to 599 |
| early parts: `cp` of the BAM and its index, s | 1.19 to 1.33 | 1.26 to 2.34, which is no clear gain in time |
| syncs keep the published parts: the sort, over a local disk's | 2.0 to 2.1 | 3.8 |
| a continued file's parts are not answered early, and so get two segments: a sync after 16 MB, on four shared cores, ms | 290 | 340, with a slightly quicker writer |
| a long range is buffered ahead of the kernel, together with huge pages in the table and Reno on the agent's sockets: 1 GiB uncached; through a separate agent; from the disk, medians in ms | 1,063; 1,086; 836 | 1,184; 1,318; 907 |
| the kernel copies straight from those buffers: 1 GiB uncached; from the disk, three reads each | 1,107, 1,060, 1,012; 864, 814, 946 | 1,271, 1,241, 1,162; 1,040, 936, 969 |
| a window of 32 MiB for bytes on the disk: the first 32 MiB of a read, on three cores | 54 to 74 | 103 to 129 |
| *not kept:* a run from the start asks at once for 32 MiB more: the BAM; 1 GiB | 423, 400, 431; 1,043, 1,020, 1,014 | 484, 424, 412; 1,107, 1,060, 1,012 |

The last row gains about 3 %, and would make each reader of a header fetch nine times as much. On four cores the buffers alone gained nothing. Reno was not kept, since it had [gained nothing by itself](agents-disk-cache.md#measured).

### A later look

These runs were on 32 quiet cores of an EPYC, with the same reads and writes as above. In the second and third the cluster had 20 cores, and the mount and its reader the other 12. Times are in ms.

| | sharing all cores | on cores of their own | the same, on another machine |
| --- | --- | --- | --- |
| `dd` of the BAM: the ceiling; the mount; through a separate agent | 239; 385; 386 | 205, 209; 324, 324; 318, 322 | 176; 287; 276 |
| of 1 GiB, likewise; and from the agent's disk | | 659; 805; 857; 1,405 | 597; 823; 806; 685 |
| curl through the agent: the BAM; 1 GiB | 221 | 197, 222; 436 | 201; 422 |

**I had hoped that cores of its own would close the gap, and they did not.** A second `long` row in the third run is void, since it read the kernel's pages.

| the task's steps | the opens | copying | 30 seeks | the close | the rename | in all | copying in and out |
| --- | --- | --- | --- | --- | --- | --- | --- |
| with its own agent | 11, 14, 8 | 823, 927, 679 | 1 | 270, 230, 254 | 183, 182, 180 | 1,336, 1,390, 1,156 | 2,705, 3,622, 2,640 |
| through a separate one | 17, 10, 15 | 869, 1,243, 1,425 | 1 | 234, 230, 197 | 187, 230, 182 | 1,356, 1,767, 1,854 | |

No step has a wait that the mount could drop. The close stores the last part and the mended first one, and then completes.
The rename takes two trips, since the store looks for the file's segments before it logs the change. The 89 ms in the next table are of a file that lies in its record.
Copying is the read's 290 to 385 ms, and then the write's, in one thread. On a local disk both take 120 to 134.

Two ways to a quicker write were weighed on paper. Direct I/O would save the kernel's copy into its pages, but older kernels then keep stale pages for other readers.
Answering before the scratch file has the bytes would save under 100 ms, and a full disk would no longer fail the write that met it.

### `ls -l`

`ls -l` looks each name up twice, the second time for its ACL, and each lookup is a HEAD.

| option | verdict |
| --- | --- |
| READDIRPLUS, from the listing | A listing has no mode, time or kind of ours. And the kernel would use its answers only if it might remember names |
| [HEADs ahead of a thread that goes through its own listing in order](trials/lookups-ahead-of-a-walk.patch) | Built, landed, and **taken out again**. 3,000 files took 2.9 s on two cores, for 21.4, and 10,000 took 3.5 s on 32. Opens and changes asked again, but a `stat` could be 250 ms old |
| Refusing the ACL's name with EOPNOTSUPP, which `ls` remembers | Not built. It would halve the time, but the kernel then asks about capabilities before each write |

An answer that was asked for before its call cannot be exact without leases on keys, which the store does not have. A program that lists a folder, and then checks whether another machine has replaced a file, would get the old size. So each `stat` still asks.
The trial's first version gained nothing, since it served only the first of the two lookups.

## At its limits

[The trial](trials/mount-limits.py) checks every byte. These are single runs on three cores of a busy machine, which the cluster shared, so the rates of bytes are low.

| case | outcome | what bounds it |
| --- | --- | --- |
| single calls, median ms | `stat` 3, a small read 5, a create 90, an overwrite or `chmod` 162, a rename 89, `unlink` 83, `mkdir` 89 | One trip to the bucket, or two. With less load a `stat` took 2.0, and a HEAD at a gateway 1.5 |
| 300 tasks, each with its own folder, read 3 MB, write it, rename it and read it back | 3.6 s for all, on 32 cores beside two other cases | |
| the same in one folder, with 20 kB | 47 s | Linux locks a folder throughout a rename, `unlink` or `mkdir`, so each waits for the last one's trip |
| 100,000 files in one folder | 500 threads create them in 796 s. `ls` takes 3.5 s, `ls -l` 428 s, and `rm` 83 ms a file | A create's lookup holds the same lock. `ls -l` sends a HEAD for each file in turn. The machine's load was up to 260 |
| a tree of 33 files | `tar x` 4.6 s, `git commit` 20, `git clone` with `fsck` 31, `mv` of the clone 45, `rm -r` of both 30 | A trip for each call |
| a file of 8 GiB | written in 39 s and read in 10. A sync of 16 MiB more takes 296 ms, and 50 edits 2.9 s, also through `mmap` | Each sync looks for all the file's segments, here with about 1,000 HEADs |
| a file of 20 GiB | written in 108 s and read in 24, with 0.9 GB of memory. A sync takes 523 ms, and 50 edits 5 s | The same, so a sync grows with the file. A first try filled the scratch disk, and its write got ENOSPC |
| 2,000 writes of 4 KiB at random into 512 MiB | 0.2 s, and 4.5 s to close | Every part is fetched and sent |
| `mmap` of a file that is not cached | a random page takes 25 ms, and the slowest 1 % 87 | Waking instances |
| 1,500 files of 2 MiB open at once | fine with the mount's own agent. **Through a separate one, the 1,274th open got EIO, and that agent served nobody** | [Fixed](bugs/open-files-shut-an-agent.md) |

Answering `unlink` or a rename early would lift the folder's limit, and fetching attributes ahead that of `ls -l`. Both would show a name as it no longer is, against the tenets, so the mount does neither.

**A folder's rename stays EXDEV.** `mv` copies and deletes, and the trees were equal afterwards. Snakemake's `shadow` and `directory()` work, as `test/mount` shows. Nextflow's `publishDir` with `move` fails for a folder:
its `FileHelper.movePath` calls Java's move, which does not copy a folder's contents. That is by reading its source, since no registry here has Nextflow.

**A key that may only read now fails at `open`.** S3 has no call that tells a right. A Create would need an Abort and two entries of the log, so the mount sends a part to an upload that does not exist, and remembers a yes for the folder for a minute.

## Failures and wrong guesses

- **go-fuse calls a result's `Done` before it sends the bytes**, unless the result has `Slices`. Lent buffers would have been used again too soon. Reading the library showed it before it was committed.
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
- `copy_file_range` could make `mv` of a folder move no bytes.
