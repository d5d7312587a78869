# A linked read that loses a race with an overwrite can stall for over 3 s

**State:** fixed. No answer was wrong. **Found by:** the checker, in [seed 243299635](../runs/promise-checks.md), for 2 of 285,428 reads.

**How it showed.** Two GETs, of objects of 6 and 24 MB that were replaced just as they began, got a later version after 3.3 and 3.5 s. No fault was active, and the cores were full.
In [recorded run 59](../runs/promise-checks.md) a GET through an agent took 3.1 s in the same way: 1 s on a gateway that was then killed, and 2 s on the next, while the key was being rewritten. The test has no such change of gateways.

**Cause.** Known in part. Such a read first tries the old version through the data path. When that has failed it is passed on, and waits up to 1.2 s for the new version's second to end. The two times add up.
By the versions that they got, the first try took at least 1.3 s in one case and 2.6 s in the other. Why it took so long is not known.
It is not [the further second for a key that is written again](linked-etag-of-another-version.md): that is only for servers that keep files, and this one called itself S3.

**Fix.** A download that has no byte after 0.7 s, and again after 1.4 s, looks whether its key has been replaced. If so it is passed on at once (`giveUpIfReplaced`).
Without the wait, [a date could name two versions](linked-unmodified-since.md). A plain time limit on the first try would send cold reads past memory whenever the bucket is slow.
A first try that is slow for longer than that before any overwrite is [a stall of its own](full-cores-stall-requests.md). The checker's seed was not run again.

**Test.** `TestALinkedReadThatLosesToAnOverwriteIsAnsweredWithin3Seconds` in `internal/s3api` fails without the fix.

**Cost.** Up to two HEADs for a slow read outside immutable prefixes.
