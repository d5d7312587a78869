# A right Complete got InvalidPart while a part was being sent again

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A retried part, with the same bytes, landed between a Complete's read of the parts and its commit. No SDK repeats a call after that
error.

**Cause.** The commit names the attempt that was read, and the log had replaced it.

**Fix.** `Store.Complete` reads the parts again, and gives `InvalidPart` only if they have not changed or no longer match. After eight replacements it
answers 503.

**Test.** `TestCompleteTakesAPartThatIsSentAgainWithTheSameBytes` in `internal/store` fails without the fix.

**Cost.** One more read of the catalog when the log refuses a part.
