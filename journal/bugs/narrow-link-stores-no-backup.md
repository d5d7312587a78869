# Over a narrow link, a backup or an export to a bucket stored nothing

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** Through a proxy of 2 MB/s, a backup of 252 MB had sent 578 MB after 282 s, and the target had none. At 3 MB/s an export left out all eight objects of 80 MiB. The backup of 505ead59 does the same.

**Cause.** Both began over a hundred uploads at once. They shared the link, so each was given up after 28 s without an answer, and all were sent again together.

**Fix.** Each try waits for room in an [`Uplink`](../../internal/backing/uplink.go). That begins with 16 MiB, doubles while uploads take under 9 s, grows slowly up to 18 s, and shrinks when they stall.

**Options.** To shrink whenever uploads are slow would leave one connection where each has a limit of its own. To grow until uploads stall was tried, and in the test one then stalled twice and failed.
The gateways' window refuses what has waited for seconds, which suits a client and not a backup.

**Cost.** A fast link is full only after about five rounds of uploads. That was not measured.

**Test.** `TestAnUplinkFillsALinkOfAnyWidthWithoutChokingIt` in `internal/backing`.
