# `status` missed functions of which only some were broken

**State:** fixed. **Found by:** the journal.

**How it showed.** This was an admitted gap: if only some functions crashed or could not connect, nothing was reported.

**Cause.** Any function's success ended the streak of failures.

**Fix.** The hub also follows each function. One that has failed three times in a row counts until it succeeds itself, or has not failed for 15 s.
Three such functions are a problem.

**Test.** `TestFunctionsThatKeepFailingAreNotHiddenByTheOthers` in `internal/fleet/link`, which fails without the fix.

**Cost.** A warning about functions can outlast its cause by 15 s, on a gateway that does not call them again.
