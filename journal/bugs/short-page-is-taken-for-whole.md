# A short page of a listing was taken for the whole

**State:** fixed. **Found by:** a tester who compared the lab's server with S3's reference, and did not write the code, at 505ead59.

**How it showed.** With pages of one key, which S3 may send, no rebuild started and a gateway exited. `export` could take a store's own bucket for a plain one.

**Cause.** `ListEpochs`, `CheckVacant`, `CheckServers`, `CountListed` and the migration read one page, and assumed that it held a thousand keys or all. [An empty answer](empty-200-passes-for-success.md) also counted as a last page.

**Fix.** All listings go through `backing.Pages`, and a caller says how many keys it needs. `CheckVacant` also begins after the marks, a thousand of which could hide every segment.

**Options.** `S3.List` could have filled each page. Then a caller that needs one key, such as the newest mark, would pay for a thousand short pages.

**Tests.** `TestShortPagesHideNothingOfAStore` and `TestShortPagesHideNoPartOfAStore` in `internal/metadata/identity`, which fail without the fix. A test in `test/imports` refuses new callers of a single page.

**Cost.** None with full pages.
