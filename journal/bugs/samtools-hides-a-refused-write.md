# samtools and bcftools exited 0 when their last part or their Complete was refused

**State:** fixed for samtools and most of bcftools. No server can mend it for `bcftools view` and `annotate` 1.16, or for a proxy's own refusals, so [the guide to clients](../../docs/guide/s3-compatibility.md#clients) warns of those. **Found by:** a tester of clients, who did not write the code.

**How it showed.** Over a quota, or in an outage of the bucket, they wrote no object and exited with 0.

**Cause.** htslib sends the last part and the Complete when the file is closed, and an Abort if either fails. Its `hclose` reports that only if `errno` is then set, and in 1.16 an HTTP error sets none. libcurl clears it whenever it reads a length.

**Fix.** A refusal to htslib closes its connection, so the Abort connects again, which sets `errno`. A proxy undoes that. So the Abort's answer also has a `Retry-After` that is too large for 64 bits: libcurl ignores it, but leaves `ERANGE`.
These are the exit codes against a mock that refuses the only part:

| answer | `samtools view`, `sort` | `bcftools norm`, `sort`, `filter`, `concat` | `bcftools view`, `annotate` |
| --- | --- | --- | --- |
| a plain refusal, as a proxy passes it on | 0 | 0 | 0 |
| with `Connection: close` | 1 | 255 | 0 |
| none: the connection is cut | 1 | 255 | 0 |
| that `Retry-After`, whether the Abort works or fails | 1 | 255 | 0 |

An earlier trial of `view` alone led to the wrong guess that all of bcftools was beyond help. The answer to a failed Abort used to have no length, but a proxy then adds chunks, whose sizes clear `errno`.

**Why the rest cannot be fixed.**

1. `main_vcfview` ends by calling `hts_close`, drops its result, and returns the error of its *input*. That is so in earlier sources of `vcfview.c`, and in Debian's program, where `objdump -d` shows the result overwritten unread. Later sources check it. `annotate` was only tried.
2. So no answer to a request of that close reaches the exit code. For an output under 5 MiB, the only earlier request is CreateMultipartUpload. That tells no size, and may precede the outage. It is already refused if the quota is full.
3. The server could only accept the write, against a quota or without a bucket, or never answer. Each breaks a promise (P164, P1, P28).

A tester of this fix found that samtools also exits with 0 behind nginx if the gateway dies. Both the part and the Abort then get nginx's own 502, in which no node has a say.

**Tests.** `TestClients/htslib-refused` in `test/clients` runs the real programs behind a proxy, and fails without the fix. It also shows that `bcftools view` exits with 0 on `/dev/full`, and fails if that or samtools behind a dead gateway stops hiding the refusal, so that the guide's warning stays true. `TestHtslibMustConnectAgainAfterARefusedPartOrComplete` is in `internal/agent`.

**Cost.** None: htslib is done with the connection after a Complete.

**Checked** by a tester of the S3 interface, who wrote none of this. No server can mend either remainder, given that those commands drop the result of their close. The disassembly was not repeated.
