# One 403 from the bucket failed every write that was waiting

**State:** fixed. **Found by:** a tester of the core, who did not write the code. 505ead59 has it too.

**How it showed.** Thirty PUTs of 10 MiB waited at one gateway, and the bucket answered one segment with 403. Up to 11 of them got 503, and 35 of 40 with less memory. One 500 failed none.

**Cause.** `write.upload` took a rejection for a sign that the bucket was gone, and turned away all that waited.

**Fix.** A rejection fails only its own write. Turning the others away is for faults that take seconds to show, and a rejection comes at once.

**Test.** `TestOneRejectedSegmentFailsNoOtherWrite` in `internal/datapath`, which fails without the fix.

**Cost.** If the bucket rejects everything, each waiting write sends one stripe before it is refused.
