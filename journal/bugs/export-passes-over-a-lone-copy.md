# An export passed over an entry that had only its copy, and exited with 0

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code. It came with [an earlier fix](backup-holds-writes-that-never-happened.md), and 505ead59 did not have it.

**How it showed.** A tiny PUT got 200, and the members died before a mark named its entry. One gateway ran on. The bucket then lost that entry's first object. After about 100 s the export wrote the version before, and exited with 0.

**Cause.** While a store shows life, a view does not take a lone copy, since a rival may still win its number. When it gave up waiting, it reported the undecided intents, and forgot that entry.

**Fix.** The view fails instead (`rebuild.ErrUndecidedEntry`), before anything is written. Once the members run, or no node does, the export has the new version.

| option | why not |
| --- | --- |
| take the copy, as 505ead59 did | That is the earlier bug: the export could hold a write that never happens. |
| export the rest, and fail at the end | The older version could replace the newer one that an earlier export wrote. |
| leave out only that entry's keys | They would have to be worked out from its writes, its cleared ranges and its intents, and those of each entry behind it. Stopping the gateways gives all keys. |

**Test.** `TestAnExportPassesOverNoEntryThatHasOnlyItsCopy` in `internal/export`, which fails without the fix.

**Cost.** In that state no key can be exported until the members start or the gateways stop.
