# A burst of large settings can fill a catalog with a very small `--quota`

**State:** open. **Found by:** a tester.

**How it showed.** With a quota of 32 MiB, a user sent long lifecycle rules for many buckets at once. Afterwards deletes got 503, also after the members had restarted.

**Cause.** Each gateway measures the catalog once a second, and the room above the limit for writes is a fifth of the quota. There that is 6.4 MiB, less than one second admits. By arithmetic the default of 8 GiB has room enough.

**What is left to try.** Give etcd a gigabyte more than `--quota`, and go on judging fullness by `--quota`. That has not been tried. Counting what one gateway admits between two measurements would not do, since there are several.

**What a user can do.** Keep `--quota` at some gigabytes. If it has happened, restart the members with a higher one.

**Test.** `TestABurstOfRulesDoesNotPassASmallQuota` in `internal/store`, which is expected to fail.
