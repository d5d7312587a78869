Stands

# A stand-in for S3 that is slow only on purpose

Every ratio against direct reads rests on the object server. It must never be kinder than S3, and its own cost must
hide inside the delays that it imitates. The S3 fakes that we know either skip signatures or have no such delays, so
it is our own, on `net/http`, with the AWS SDK's signer to verify requests and bbolt for the index.

- **Bodies are files, sent with sendfile; the index is bbolt.** A transaction makes conditional writes atomic, and a
  restart reads nothing: 28 ms from start to listening, after SIGKILL with 31,000 objects. Completing a multipart
  upload copies nothing.
- **A request takes effect halfway through its wait.** So a write can be visible before its answer, and a read can be
  old when it arrives, as over a real network. The syncs overlap the wait instead of adding to it.
- **Counters and faults are a memory-mapped file**, not an API, so they work while the server is paused or dead.
- **Where S3 is vague we took the less kind reading.** Keys without a slash share one prefix, a prefix may burst by
  only a tenth of a second's requests, and a multi-delete costs one write per key.
- **A body over 1 MiB that its client did not hash gets a random ETag**, shaped like a multipart one. MD5 would cap a
  connection at 0.56 GB/s in the `brief` profile. S3 does not promise an MD5 either.

## Two hidden bottlenecks

Measured with `mayfly bench --endpoint URL --streams 1 --mix SIZE --read-rate R --write-rate W`, on a busy 32-core
machine. Each write also causes a delete. An unloaded server would show a p50 of 55 ms and a p99 of 80 for small objects.

| version | 20 kB writes, 3,000 a second: p50, p99 (ms) | 1 kB writes, 3,400 a second |
| --- | --- | --- |
| a new file for each body, bbolt's `Batch` | 785, 1,166 (a second run: 1,493, 2,752) | |
| emptied files used again (5b1e0b4) | 347, 609 | 326, 399 |
| our own group commit (6c338ee) | 64, 113 | 57, 83 |

Our first guess, threads spinning on the folder's lock, was not the cause: taking turns at it left the server as
overloaded. `perf` then showed a sixth of the time in ext4's `recently_deleted`, which steps over freshly freed inodes
at every create; hence the reuse. But 1 kB bodies have no file and were as slow. `Batch` closes a batch on a timer,
so when a commit outlasts the timer, small batches queue up. Now each commit takes all that waits.

Other loads: 5,000 reads a second of 10 kB, p50 57 and p99 84 to 142 ms, for about 0.45 ms of CPU each; 5 GB/s of
10 MB reads, p99 193 ms where 191 is due; 1 GB/s of 4 MB writes, p99 131 ms where 124 is due.

Not there: CopyObject, listing of uploads and parts, signed trailers, and the 409 that S3 may give a conditional
write. A cut server still completes TCP handshakes, because the kernel does that; it then answers nothing.

## Current clients

The server checked a signature by signing the request again with the Go SDK. That signer never signs an empty `Content-Length`, `User-Agent`, `Expect` or `Transfer-Encoding`,
so pyarrow and the Common Runtime got `SignatureDoesNotMatch`. It now builds the canonical request itself. It also hung boto3, because net/http sends no `100 Continue` for an empty body.

A copy had to be given a speed, and AWS documents none. At the speed of the disk it would be kinder than S3, where tools copy in parallel parts for a reason. It moves at one connection's
90 MB/s after the usual wait. That is an assumption, and Mayfly's CopyObject moves no bytes, so a comparison of large copies rests on it.
