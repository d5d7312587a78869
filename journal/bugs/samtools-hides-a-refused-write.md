# samtools exited 0 when its last part or its Complete was refused

**State:** fixed, as far as a server can. **Found by:** a tester of clients, who did not write the code.

**How it showed.** Over a quota, or in an outage of the bucket, `samtools view` and `sort` wrote no object and reported nothing.

**Cause.** htslib 1.16 returns `errno` from a failed close, and an HTTP error sets none. That is inferred from the trials below.

**Fix.** Such an answer to htslib closes its connection, so the Abort that follows connects again. Against a mock, both commands exit 0 after a plain refusal, and 1 after one with `Connection: close`. To cut the connection without an answer did no better.
A tester of this fix found that samtools still exited 0 if the Abort failed too, unless that answer had neither a length nor chunks. It now has neither.
bcftools exits 0 in all three ways, and so does samtools behind an HTTP proxy that keeps its own connection. The guide warns of both.

**Test.** `TestHtslibMustConnectAgainAfterARefusedPartOrComplete` in `internal/agent`, which fails without the fix.

**Cost.** None: htslib is done with the connection after a Complete.
