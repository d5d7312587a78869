# A rebuild believes a further server that has started on an empty folder

**State:** fixed. **Found by:** a tester of the core, who did not write the code.

**How it showed.** A store was spread over two servers, and all nodes were killed just after some writes. The second server started without its disk for 15 s, while the members rebuilt.
With the disk back, 3 of 5 acknowledged PUTs had their old version or were in doubt, and 4 of 5 acknowledged parts were gone.

**Cause.** Only gateways looked for a further server's label. The rebuild took that server's 404 for proof that the segments of unsettled writes were missing, and logged its verdicts for good.

**Fix.** A rebuild's looks at a further server pass a guard that wants the label, if the first server has one (`identity/rebuild.go`). Until then it waits, and says which disk is missing.
The guide's step for a server that has really lost its data, deleting the first one's label, lets it go on.

Guarding all of a member's requests was not done: a member with a wrong list of servers would then wait, where it now exits with the reason. A first draft checked every label as the rebuild began, so one hung server delayed a rebuild that never needed it.

**Cost.** None unless a rebuild meets unsettled writes on several servers.

**Test.** `TestARebuildBelievesNoServerThatLacksItsLabel`. The tester's script holds in both ways. Two runs of such scripts first failed to start their nodes, while the tester used the same 40 ports. They held on others.
