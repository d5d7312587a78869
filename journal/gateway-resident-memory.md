Stands

# A gateway's resident memory

A gateway that moves 2 GB with its cache off must stay under 512 MB resident. `go test ./test -run TestMainJob -v`
writes 10 MB, 200 MB and 2 GB with the AWS CLI through one gateway, reads them through the other, kills every instance,
reads them again, and then looks at each gateway's high-water mark. Its first run failed.

| the heap may grow past what is live by | writing gateway | reading gateway |
| --- | --- | --- |
| 100 % (Go's default) | 324 MB | **518 MB** |
| 33 % (`GOGC=33`) | 231 MB | 399 MB |

One run each, on a busy 32-core machine. Reading the code, the reader's peak should be the second read: beside the
client's ten ranges it restores up to twelve stripes at once, each with its data, its chunks and their parity.

The gateway now sets 33 % itself, unless `GOGC` is set. Restoring fewer stripes at once would also lower the peak, but
would slow the return of hot data to memory; it was not tried. The price is more frequent collections while the heap is
small, as with many HEADs and no large objects. That has not been measured.
