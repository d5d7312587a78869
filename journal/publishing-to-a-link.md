Stands

# Publishing to a link still reads its source from the bucket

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
