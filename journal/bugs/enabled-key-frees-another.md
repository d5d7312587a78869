# A part was served under a disabled KMS key once another key was enabled again

**State:** fixed. **Found by:** a tester of [an earlier fix](middle-part-outlasts-its-key.md), who did not write it.

**How it showed.** Both keys of an object were disabled, and a read was refused. The key of its ends was enabled again. The next read got the middle part from memory.

**Cause.** The survey was skipped while the object counted as refused, and the same read then lifted the refusal.

**Fix.** A read whose survey a refusal has cut short, and which is then allowed, surveys and checks again.

**Cost.** None for other reads.

**Test.** `TestAKeyThatIsEnabledAgainFreesNoBytesOfAnother` in `internal/s3api` fails without the fix.
