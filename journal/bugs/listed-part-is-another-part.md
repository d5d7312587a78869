# GetObjectAttributes listed a part under a number that read another

**State:** fixed. **Found by:** a tester of the S3 protocol, who did not write the code.

**How it showed.** With parts 2, 3 and 7, `partNumber=2` sent the part that was listed as 3.

**Cause.** The listing gave the uploaded numbers, and a read counted places.

**Fix.** Both count places, as a client that asks for parts 1 to `x-amz-mp-parts-count` needs. S3 refuses such a Complete if it has checksums, but that would not mend the objects that are stored.

**Test.** `TestAListedPartIsTheOneThatItsNumberReads` in `internal/s3api`, which fails without the fix.

**Cost.** None.
