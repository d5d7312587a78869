# A listing waits behind a crowd that lists the same prefix

**State:** open. **Found by:** a tester.

**How it showed.** Of 400 clients that listed one prefix at once, a fifth got SlowDown after 20 s.

**Cause.** A gateway makes [six listings at a time](bug-listings-exhaust-memory.md), to bound its memory. Those of one prefix go in order of arrival. So do those of prefixes that fall in the same one of 64 classes.

**What was tried.** [Prefixes take turns](bug-listings-wait-behind-a-crowd.md), which spares most other listings, and not these. Letting like listings share one scan was not tried.

**What a user can do.** Repeat the listing after SlowDown. List narrower prefixes, or spread the crowd over more gateways.

**Test.** `TestAListingDoesNotWaitBehindACrowdThatListsTheSamePrefix` in `internal/s3api`, which is expected to fail. It drives the line alone, with scans of a fixed length on a fake clock.
