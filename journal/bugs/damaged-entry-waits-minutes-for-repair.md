# A damaged entry waited minutes for its repair

**State:** fixed for damage that a listing shows, and otherwise open. **Found by:** a tester of the members, who did not write the code.

**How it showed.** In a log of 600 entries, one that was overwritten with a flipped bit was not repaired after 45 s. About 10 s are promised.

**Cause.** Each check reads 32 entries, in rotation.

**Fix.** The check lists the log anyway. It now also reads each object whose ETag has changed, or differs from its copy's.

**What is left.** Bytes that rot under an unchanged ETag still wait for their turn: ten seconds for every 32 entries. Reading the whole log at each check would end that, for up to 12,500 GETs every ten seconds, even on an idle store. The copy keeps the entry safe meanwhile.

**Cost.** No request where equal bytes have equal ETags. Under a KMS key, each entry is read once, and at most 512 in a check.

**Tests.** `TestAnEntryThatIsOverwrittenInALongLogIsRepairedAtTheNextCheck` in `internal/metadata/commitlog`, and `TestAnEntryThatRotsInALongLogIsFoundAtTheNextCheck`, which is expected to fail.
