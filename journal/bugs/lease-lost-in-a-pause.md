# The download of a deleted key broke off if its gateways restarted while its agent was paused

**State:** open, but only if every gateway that has the lease dies before it is saved. No byte is wrong. **Found by:** review of the fixes.

**How it showed.** It took all three: the key is deleted or replaced, the agent is paused or cut off, and both gateways that hold its lease restart meanwhile. The download failed, and never yielded other bytes.
A tester found a twin that needs no pause: both gateways die between two renewals and stay dead, and a third collects. The same fix ends it.

**Cause.** Leases lived only in the gateways' memory, and a paused agent cannot renew them.

**Fix.** Each gateway writes its leases to `leases/<boot>` in the bucket when they change, and as it stops. Before it deletes anything, the collector takes over those of a process that has ended, and saves them as its own (`gc/leases.go`).

No read waits for that write, since reads from memory must succeed without the bucket. So a lease is still lost if every gateway that has it dies before it could be written, which is within about a second of the GET
unless the bucket is away, and the agent is paused too.

For that no fix is left that keeps the promises. The lease was only in memory that is gone, and the agent is silent. So the collector sees just what it would if no download had begun, and it must either always wait or sometimes be wrong. None of these was built:

| way | why not |
| --- | --- |
| The read waits until its lease is saved. | Reads from memory would fail without the bucket. |
| It waits for a record in the catalog. | That goes when the members restart too, and each download would cost a write there. |
| After any gateway's death, all that existed stays for as long as a ticket may last. | Deleted bytes would stay for six hours after every crash, where seconds are promised. |
| The same, only if that gateway had recorded an agent that is now silent. | An agent that has ended looks the same. And that record too is unsaved for a second, or for a whole outage of the bucket, so the bug would remain. |

**What a user can do.** Nothing is needed. The key was deleted or replaced, so a new download gets what it holds now.

**Test.** `TestALeaseThatWasNeverSavedOutlastsItsGateway` in `internal/metadata/gc` is expected to fail. `TestALeaseOutlastsARestartWhileItsAgentIsPaused` in `internal/metadata/gc`, which fails without the fix, and `TestAnInheritedLeaseRunsOutLikeAnyOther` in `internal/store`.

**Cost.** Up to one PUT a second for each gateway while agents begin downloads of other objects, and one more listing in each collection. What an agent read in its last 30 s now stays uncollected
until its tickets end even if all gateways restart. Nothing was measured.
