# A killed leader that restarted at once with another bucket made writes fail

**State:** fixed. **Found by:** `mayfly check --slips`, in one run of two.

**How it showed.** The leader was killed and started with the wrong bucket, and exited after 0.1 s as it should. Meanwhile four PUTs got 503, though one member's fault may fail none.
By reading, a gateway whose periodic proof fell into that moment would have exited. And a process that was given a copy of the bucket could vouch for segments that were only there.

**Cause.** [The leader must find a write's segments](gateway-led-to-a-copy.md), and followers pass that question to its address. Until the next election that is still the killed one's, and
whatever process listened there answered from its own bucket.

**Fix.** A question that is passed on has its own call, which a member answers only while it leads (`etcdnode/witness.go`). The gateway asks again after an error.
A member of the catalog that knows of no leader still answers itself.

**Test.** `TestAProcessAtTheLastLeadersAddressIsNoWitness` in `internal/metadata/etcdnode`, which failed six times of six without the fix.

**Cost.** One more kind of call between members. Such a write waits for the election, as its commit would have.
