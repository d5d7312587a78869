# Strangers took a gateway past its memory limit through STS

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** 16,000 unfinished forms, or 6,000 false tokens with large headers, took it over 2 GB.

**Cause.** Only the limit on connections bounded such requests, and the library built a tree from each token's header.

**Fix.** At most 1,024 dismissed requests are kept, and the oldest makes room. A token reaches the library only if its header has 4 KiB at most, and
it names a trusted issuer and audience.

**Test.** `TestDismissedRequestsAreFewerThanTheLimit` in `internal/cluster/network/connlimit` fails without the fix.

**Cost.** Of more than 1,024 calls to STS at once on one gateway, the oldest are cut off, and their SDKs repeat them.
