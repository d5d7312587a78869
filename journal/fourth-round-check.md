# The check of the fourth round

A reviewer who wrote none of the store listed its promises afresh, extended the checker, and made trial runs. This entry has that preparation.
**The final runs have not been made yet.**

## What the checker lacked

The list came from the customer's requirements, the README and `docs/`. [The list of promises](../docs/design/promises.md) now has the new ones, and says which have no test under faults.

| what was missing | now |
| --- | --- |
| Linked buckets | `--linked` |
| Expiring keys | `--expiring-keys` |
| Parts sent at the same time. Every client sent its parts one after another, and none gave up a part | `--parts` |
| On separate machines: agents, linked buckets, and every rule but those of safety. Earlier runs read their times from the histories by hand | `--agents`, `--linked-buckets` and `--faults` |
| Most of a crowd of slow clients could not reach a gateway over HTTPS | They trust the lab's authority |

Clients that retry as SDKs do (`--retries`), HTTPS and agents were covered already. No existing client's draws have changed.

**Linked clients reuse the racing clients.** The key's name decides the bucket, and some clients are pointed at the object server. So one history holds the writes of both kinds, and the model that judges it is unchanged.

**A refused key is an answer that changes nothing.** The model ignores such a write, so one that took effect leaves a version that nobody wrote.

Seven bugs were planted for the new rules, and all seven were caught in their first run. The read that goes on in a new version was caught only twice in 20 s, so the linked runs now last 50 s.

## What the trials found

No run found a wrong, stale, lost or revived answer. Two promises about linked buckets were broken in every tour.

1. **Through an agent, a linked read was not refused within 10 s while the bucket was cut off.** It was still waiting when the cut ended, after 11 s. Direct reads were refused in time.
2. **With no fault, a copy got 503 if its linked source was replaced meanwhile.** A GET in the same spot looks the key up again.

**A wrong guess.** The checker's first draft expected every ETag in a linked bucket to be an MD5, and reported over a thousand violations. The lab's object server draws a random ETag for a body of over 1 MiB that
comes with no hash. Linked writes now send their MD5, so every ETag is still worked out by the checker.
