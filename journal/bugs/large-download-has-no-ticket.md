# Through a crowded agent, a download of an object of many parts ended with its gateway

**State:** fixed. **Found by:** a tester. It came with [the bound on tickets](many-parts-exhaust-memory.md).

**How it showed.** Beside 950 stalled readers of 2 GB in 400 parts, a prompt download broke off after 11 MB when its gateway was killed. The client saw a broken connection, and no wrong byte.

**Cause.** A ticket took 47 bytes for each part. Those of over 16 KiB shared a sixteenth of the agent's memory, and a download that found no room went without one.

**Fix.** A ticket packs its blobs as the catalog does, in 7 bytes for each of equal parts. So no object of 2 GB needs the shared budget. Larger tickets may also take the memory of the read-ahead,
which stops meanwhile. With the default memory and plain HTTP, every connection can then hold a ticket of 10,000 equal parts. No download goes without a ticket any more: if even that memory is full, it gets SlowDown before its first byte.

**Test.** `TestADownloadKeepsItsTicketWhateverOthersHold` in `internal/agent`, which fails with the old packing or the old budget, and `TestADownloadKeepsNoTicketForWhichThereIsNoRoom`.

**Cost.** Tickets have a new layout, which agents never read. By arithmetic, SlowDown takes over 500 downloads at once on one agent, each of 10,000 unequal parts. Such a download used to be served, unprotected.
