# samtools and bcftools exit with 0 though their write was refused

**State:** open. Mayfly acknowledges nothing, but the user loses the output. **Found by:** a tester of clients, who did not write the code.

**How it shows.** A quota refuses the last part, which is the only one of an output under 5 MB. `samtools view`, `samtools sort` and `bcftools view` exit with 0, print nothing, and leave no object.
A 503 at the last part or at Complete did the same in 11 tries of 12. An earlier part's refusal is reported.

**Cause.** When it closes a file, htslib 1.16 ignores the HTTP status, and notices only a failed connection.

**What was tried.** A proxy closed the connection in place of the refusal. samtools then exits with 1, so gateways and agents could do that for htslib. That was not built.
bcftools exits with 0 even if its Complete is cut off, so no server can mend that case.

**Test.** None yet.
