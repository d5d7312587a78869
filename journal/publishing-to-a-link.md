Stands

# Publishing to a link sends from memory, and checks against the bucket

## The problem

A pipeline publishes its results by copying them from its work bucket to a linked one. The goal is 1.3 times a copy within that bucket. **It is missed.**

## Where the time goes

boto3 sent one request at a time through an agent, to the stand-in bucket, on four busy cores. These are medians of nine in ms, after the first two changes below.

| request | the bucket | Mayfly | with the source read from memory | what it waits for besides its own PUT or POST |
| --- | --- | --- | --- | --- |
| a copy of 20 kB | 53 | 210 | 162 | the source, its record in the log, and a HEAD for its date |
| a Create | 59 | 113 | 114 | a look at the key |
| a part of 8 MiB, after its gateway's first | 153 | 250 | 164 | the source |
| a Complete | 62 | 230 | 215 | an entry for its note before, and one to remove that after |

## What each change gains

These are ratios to the bucket's time, ten requests at a time, in two or three runs each.

| change | 100 files of 20 kB | 351 MB in parts | verdict |
| --- | --- | --- | --- |
| none | 3.98, 3.75 | 2.06, 2.16 | |
| a small copy first tries as if its key were new, without a HEAD | 3.21, 3.36 | | kept; a copy over a key now sends its bytes twice |
| a gateway remembers an upload's algorithm | | 2.04, 2.09, 1.94 | kept; it saves a request for each part |
| [the source is read from memory](trials/publish-from-memory.patch), besides | 2.37, 2.47 | 1.48, 1.41, 1.51 | not taken |

The last gives up a protection: bytes that will be stored come from the bucket alone, so that no instance can spoil them. That rule is older than the cells' tags, on which every GET now rests.
With tags of 96 bits it could go, but that is a decision about trust, and two tests demand it. Even then a small copy waits for an entry in the log, which alone takes 1.4 times the bucket's copy.

## Keeping the protection

A part now leaves from memory while the same bytes are read from the bucket, and its last byte waits until both have the same SHA-256 (`s3api/linkedpublish.go`). If they differ, it is sent again from the bucket alone.
So what is stored is still the bucket's. A small copy opens its source only once its record is on the way to the log, and a part's first note is committed beside its body.

These are medians in ms of three runs of `mayfly bench reads --rows publish,move`, on 32 quiet cores.

| | the bucket | f7dd1c64 | now | times the bucket's | what is left |
| --- | --- | --- | --- | --- | --- |
| 20 kB | 57 | 199 | 177 | 3.1 | three trips in a row: the source, the PUT, and a HEAD for the date |
| 6 MB | 122 | 336 | 266 | 2.2 | a HEAD before the PUT, and one after it |
| 350 MB in parts | 868 | 1,645 | 1,371 | 1.6 | a look before the Create, two entries at the Complete, and about 40 ms a part |
| the same, if the parts do not name their source's ETag | 870 | 2,544 | 1,838 | 2.1 | an entry after each part, besides |
| 2 GB in parts | 3,844 | | 5,388 | 1.4 | the same, and the time of a part |

**Cost.** Each byte is read from instances too, and hashed twice more. On three full cores the change gained nothing: 2,989 ms where it had been 2,817. An object that is over 30 minutes old is read from the bucket alone, as before.

**A small copy cannot reach 1.3.** While the protection stands, its source's GET and its PUT are two trips where the bucket makes one. Without the protection, its record alone takes 1.4 times the bucket's copy.
The HEAD could go if the answer's `Date` were taken for the object's, but nothing says that S3 rounds both alike.

**A move of 2 GB** within an own bucket takes 2,440 to 2,480 ms on those cores, and the bare bucket 3,780, so 0.65. Its 24 rounds of parts [each wait for an entry](copies-in-parts.md#measurements), and half would need a part in under 70 ms.
