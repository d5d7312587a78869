# Checks that can fail

[Several checks had been loosened](test-changes.md#loosened-before-505ead59), and planted bugs escaped. This has what was mended, and every run.

## Why planted bugs escaped

The bugs and the rules that must catch them are unchanged.

| bug | why it escaped | what catches it now |
| --- | --- | --- |
| a stale catalog read, from a cache of 50 ms | One gateway had to read a key twice in 50 ms, once on each side of a write's answer. Racing clients seldom do | `chased-writes` reads each key without a break across that answer |
| a rebuild that cancels acknowledged intents | The next entry settles an intent, so under load the window is milliseconds, and a contested key's next write hides the loss | `wipe-behind-a-write` writes a key once, under little load, and loses the catalog on its answer |
| an expiry that deletes a later version | The chores' later versions were staged. A delete that meets an intent cancels it, and the write then comes after the delete | `outrun-expiry` replaces objects by tiny ones, which are not staged |
| an intent that is resolved although a segment was refused | The parts were acknowledged and lost. But a part cannot be read, and an upload that could never be completed counted only as failed writes | Such an upload is now lost data to the audit |
| a completed upload that stays open | It was caught, but by two chance listings | Its client lists each upload that it has completed, and a lower rate lets more get that far |

Three fixed losses are planted too, in `TestTheScriptsCatch`: [an entry without its judge](bugs/late-entry-cancels-an-acknowledged-write.md), [a backup that decides intents](bugs/backup-holds-writes-that-never-happened.md),
and [a copy onto itself that misses a staged write](bugs/self-copy-in-parts-undoes-a-change.md). The simulation's seeds catch the first, and scripted tests the others. `mayfly check` was not taught them.
