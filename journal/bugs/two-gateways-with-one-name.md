# Two gateways with one name both served, and bytes were collected under one's downloads

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A gateway's environment was copied with its name. Both were ready, `status` found nothing, and downloads of deleted keys broke off.

**Cause.** They overwrote each other's entry in the roster, so the collector asked only one.

**Fix.** A gateway does not register over a live one at another address. It stays unready, and exits once that has lasted 8 s. It waits for one that is draining.

**Test.** `TestTheLaterOfTwoGatewaysWithOneNameExits` in `internal/cluster/membership`, which fails without the fix.

**Cost.** A gateway that restarts at another address waits up to 2 s for its old entry to expire.
