# A burst of large settings could fill a catalog with a very small `--quota`

**State:** fixed. **Found by:** a tester.

**How it showed.** With a quota of 32 MiB, a user sent long lifecycle rules for many buckets at once. Afterwards deletes got 503, also after the members had restarted.

**Cause.** Each gateway measures the catalog once a second, and the room above the limit for writes was a fifth of the quota. There that is 6.4 MiB, less than one second admits.

**Fix.** That room is now at least 1 GiB: etcd is given the difference on top of `--quota`, and gateways go on judging fullness by `--quota`. Nothing changes from 5 GiB on, so not for the default.

**Test.** `TestABurstOfRulesDoesNotStopASmallCatalog` in `test`, which fails without the fix.

**Cost.** A member with a small quota may need up to 1 GiB more of its disk.
