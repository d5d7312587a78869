Stands

# Telling whether a run has paid

A platform team could not tell whether Mayfly pays. The dashboard opened empty, its bill was the functions' alone, and nothing gave the time saved or what S3 would have cost.

## Where it is counted

| option | outcome |
| --- | --- |
| Read the access logs, as `mayfly usage` does | Not chosen. They are off by default and lie on many machines, and a gateway's line says nothing of how long an agent's client waited |
| Rebuild each download from its blocks, on the gateways | Not chosen. It misses every byte that an agent had on disk or got from another, which is where the gain is largest |
| The node that faces the client times the request, and agents post their timings once a second | Chosen. A request adds one line to a list. With the work that follows once a second, a range costs 2.4 µs (`BenchmarkARange`, on a busy machine) |

A run's prefix is not known beforehand, so sums are kept by whole name, and joined under common prefixes when an hour has too many.
Cutting all names to one length would be simpler, but one run of hashed folders would then cost every other run its detail. So each branch of the names gets an equal share.

## The estimate

Fixed figures for S3 would have matched the lab exactly, and claimed a gain on any quicker server. The gateway's own requests to the bucket are hedged, rationed and opened early, so they measure the gateway.
So the bucket is measured when a report is asked for, by reads alone, and the book keeps only the shape of the work.

[A script](trials/report-against-the-bucket.py) runs real clients on Mayfly and on the bare bucket. These are the estimate's errors in %, through a gateway and through an agent, on four busy cores. The real time includes the client's own, so the estimate tends to be low.

| how the lanes are found | ten ranges of 10 MB | of 100 MB | boto3, 40 MB |
| --- | --- | --- | --- |
| requests that overlap | +220, +195 | +26, +45 | +46, +18 |
| connections that overlap, and ten unless the client often used them all | -17, -17 | +5, -7 | +44, +3 |
| and a connection is in use until its buffers are drained | -17, -17 | -13, -13 | -18, -18 |
| and lanes begin at the client's own pace | -4, -3 | +9, +22 | -7, -6 |

The first guess was wrong because Mayfly answers a range before a Python client has sent the next, so ten parallel ranges looked like ten in a row.
The first measure of speed read 98 MB/s for 90, since it stopped its clock in the middle of what had already arrived. It now starts at the end of a read.

What is left is mostly clients that are bound by their own cores, which they shared with the store here. A gateway cannot see how long a client takes over bytes that fit into its socket.

[The results](runs/results-of-earlier-builds.md#the-reports-estimate) have all clients.

## On quiet cores

The model was not changed. The first two rows had 32 cores to themselves. For the others, four clusters ran side by side on eight cores each, and that run was stopped before s5cmd's second way. Errors are in %, through a gateway and through an agent.

| client | error | its seconds on the bucket, and on Mayfly |
| --- | --- | --- |
| curl, 10 and 100 MB | -10, -10; -4, -4 | |
| ten ranges, 10 and 100 MB | +1, 0; 0, -1 | |
| ranges of 64 KiB in a row | +8, +8 | |
| a task's small files | -4, -4 | |
| s5cmd, 300 MB | -17 | |
| boto3's download, 40 MB | -2, -1 | |
| 300 MB, twice | **-28, -36; -28, -35** | 2.4 and 2.1; 1.4 to 1.9 |
| boto3's upload, 40 MB | **-45, -52** | 3.1; 2.5 and 2.1 |
| 300 MB | -1, +8 | 8.1; 8.3 and 9.0 |

So the +22 of ten ranges came from busy cores. **boto3's long download is a fault of the model.** That client is bound by its own core, so the estimate is about its time on Mayfly, and yet it took a quarter to a half longer on the bucket.
Python probably does more work for bytes that arrive slowly, which no gateway can see. A factor for it would be fitted to one client on the lab's bucket, so none was added.

The uploads ran at 65 to 75 MB/s on the bucket too, far below what its connections allow. So something else bounded them there, perhaps these machines' dear page faults, and the same case had -8 and -13 before. That was not traced.
All of these large errors are too low, so they understate what Mayfly saves.
