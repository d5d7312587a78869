Record

# Do the agent's disk cache and the mount meet their goals?

**What they must do holds, but for a mount without root, which could not be tried. Of the speeds, two are out of reach, and the uncached `dd` is missed.**

The named tests passed at `f71f957a`, or for the mount on the same code before it was committed. That build also had [lookups ahead](../mount.md#ls--l), which have since been taken out.
Figures with a star are of that day, on 32 quiet cores with under 0.1 % withheld, and [the mount's entry](../mount.md#a-later-look) has their runs. The others are of `3ead8562` for the cache, and of `a9f48b72` for the mount.
*Out of reach* means that the measured floor is beyond the goal. *Missed* means that the floor allows it.

| point | figure | goal | floor | verdict |
| --- | --- | --- | --- | --- |
| The cache is never stale, also for a link that is written directly | | | | **Holds.** `TestTheDiskDecidesNeitherTheVersionNorTheRights`, `TestALinkedObjectComesFromTheDiskUntilItIsReplacedDirectly`, and [576 recorded reads](promises-at-61f89ed2.md) |
| bytes for 300 tasks and a restart, over the reference | 1.00 | 1.1 | 1 | **Holds** for curl. A task of htslib that meets a cold file costs 10 MB more, which made 1.25 for twelve at once |
| a repeated read in one stream, over a tuned client's time | 0.49 to 0.56 | 0.33 | 0.43 from a sender that does nothing, and 0.52 from one that reads a file | **Out of reach.** [The client's own core](../agents-disk-cache.md#measured) is the limit |
| in four streams | 0.28 to 0.33 | 0.33 | | **Holds**, with no margin |
| a first read | 0.79 to 0.82 | 1 | | **Holds** |
| Files that are read once push no reference out | | | | **Holds.** `TestFilesThatAreReadOncePushNoReferenceOut` |
| A damaged, cut or half-written file is never served | | | | **Holds.** `TestASpoiltFileIsNeverServed`, and [2,087 reads beside spoilt files](aimed-faults-of-format-8.md). A loss of power was only imitated in that way |
| A full, slow or hung disk only turns the cache off | | | | **Holds.** `TestABadDiskOnlyTurnsTheCacheOff` |
| Its files are private, KMS stays off it, and `evict` reaches it | | | | **Holds.** `TestItsFilesArePrivateAndOthersAreLeftAlone`, `TestObjectsUnderKMSStayOffTheDiskUnlessAllowed`, `TestAnAgentsDiskKeepsAReferenceUntilItIsEvicted`. `evict` does not wait for agents to confirm |
| The unit, the stack and the chart turn it on, and `warm` fills it | | | | **Holds** for the unit, the chart and `warm --agent`. The stack starts no worker and so no agent; workers install that unit |
| The mount's semantics are on one page | | | | **Holds.** [The guide](../../docs/guide/mount.md) has four tenets |
| An open finds the latest version, and keeps it; a deleted name does not open | | | | **Holds.** `TestMount`, as for the next four rows. The guide names three cases in which an open file that has been replaced gets ESTALE |
| A close or `fsync` publishes, is durable and reports failures; the upload runs meanwhile; no byte is sent again | | | | **Holds**, but a file of up to 8 MiB, and a last part of under 1 MiB, [are sent again](../mount.md#continuing-a-file) |
| A change is conditional, and gets ESTALE | | | | **Holds** |
| Seeks, `mmap`, appends, truncation, folders, symbolic links, modes, times, renames, errnos, links | | | | **Holds.** On a link a rename is a copy and a delete. A folder's rename gets EXDEV |
| It survives a gateway's death in mid-file, and unmounts cleanly | | | | **Holds** |
| It needs no root | | | | **Not shown.** Every machine that we had gives `/dev/fuse` to root alone. Another user's mount reaches `fusermount3`, and reports its refusal |
| `dd` of 334 MB, not cached, in % of FUSE's ceiling | 61 to 65\* | 80 | about 85, from the 34 ms until the first byte | **Missed.** It loses 111 to 146 ms, mostly while two ranges in a row wait for instances, and the goal allows 44 to 60. Asking for 32 MiB at once won back 22 to 34 |
| of 1 GiB | 73 and 82\*; 74 and 77\* through a separate agent | 80 | about 95, likewise | **Just missed**, in three runs of four |
| from the agent's disk | 77 to 97; 87 and 47\* | 80 | | **Holds** in six runs of eight. The 47 was not traced |
| from the kernel's pages, in % of a local file | 73 to 76 | 50 | | **Holds** |
| a task, over copying in and out | 0.49, 0.38, 0.44\*; earlier 0.50 to 0.63 | 0.5 | about 0.3: four trips, FUSE's ceiling and a local write | **Holds** on the later machines, narrowly, and was missed on the earlier. The mount did not change in between |
| the same through a separate agent | 0.50, 0.49, 0.70\* | 0.5 | | **Just missed.** Its copying varies from 0.9 to 1.4 s |
| over rclone's mount, and s3fs's | 0.18 to 0.27\*, and 0.21 to 0.39\* | 0.5 | | **Holds** |
| MB for 30 region queries | 26 | 100 | | **Holds** |
| `samtools sort` onto it, over a local disk | 1.69 to 1.73 | 1.3 | 1.40, if each of its 21 syncs took only the two trips of an overwrite | **Out of reach.** [A sync in one trip can lose a write](../mount.md#where-a-sorts-time-goes). Through a pipe it is 1.04 |
| A seeded test against a local folder; samtools, bwa and Snakemake; a skip says why | | | | **Holds.** `TestMount` |
| A recorded run of two mounts under faults | 284 published states | | | **Holds**, [at `a975bb06`](promises-under-load.md) |
| Recipes for Nextflow and Kubernetes, and three lines in the README | | | | **Holds.** The recipes were played with a shell, Java and namespaces. Neither program has run on a mount |

`ls -l` has no goal, and [stays slow](../mount.md#ls--l).
