# A DELETE that had been given up could remove a key in doubt

**State:** fixed. **Found by:** a tester who read the code, and did not write it.

**How it showed.** In a test of the catalog, the delete passed a later write's fence, and removed the placeholder that stood for that write.

**Cause.** A late delete is let through if it can change nothing. That was asked with the lookup that refuses a placeholder, and any refusal counted as "nothing there".

**Fix.** It is harmless only if the key has no record.

**Test.** `TestALateDeleteDoesNotTakeAKeyThatALaterWriteLeftInDoubt` in `internal/metadata/catalog`, which fails without the fix.

**Cost.** None.
