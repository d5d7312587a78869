# When a link was pointed at a copy of its bucket in a rolling restart, writes through the old gateways stayed behind

**State:** fixed. **Found by:** a tester.

**How it showed.** The bucket had been copied to another server, and one gateway restarted with that `endpoint`. A PUT and a DELETE through the other gateway were acknowledged. After the rollout the key had its
old bytes, and the deleted one was back. `status` showed nothing.

**Cause.** Each gateway went by its own file. They agreed on [a link's prefixes](linked-prefixes-differ-in-a-rollout.md), but not on its endpoint.

**Fix.** The catalog has the addresses at which a link is served (`linked/address.go`). A gateway that starts with another is taken for a move, unless it shows that it reaches the same bucket. Gateways at the older addresses then
answer 503, and `status` shows `linked-bucket-unusable`. Every request looks at that note, and a change of a key looks again under its lock. An address that has been left never takes the link back, so an outdated file closes it on its own gateway alone.

No read can show that two addresses are one bucket: a copy may keep its dates, and both may be empty. So the gateway begins an upload at its own address, looks for it at the other, and aborts it (`linked/mark.go`).
If that cannot be done, it is a move. A gateway that was left behind tries the same from its side, and serves again if it succeeds.
A link without users makes no mark, so each new address of it is a move. At first such a link noted nothing, and a tester showed that its old gateways served stale objects (`TestALinkThatHasNoUsersOrManyAddressesGetsNoMark`).

An earlier fix had added a count, `moves`, which helped only an operator who raised it. It stays, for a move back.

On real processes the case above gave 503 for the PUT and the DELETE, and so did a copy of versitygw's folder that kept its dates. Three gateways that started together, each with a proxy of its own, failed no write and left no upload.

**What no gateway can know.** A change that gets its lock between the copy and the first restart stays behind.
A move [behind the same host name](linked-move-behind-one-address.md) still needs the count, and so does [a second one](linked-outdated-spelling-takes-the-link.md).

**Test.** In `internal/s3api`, `TestAWriteIsNotUndoneByTheRolloutOfAnotherEndpoint`, `TestAnAddressThatALinkHasLeftComesBackOnlyByACountedMove` and `TestAnAddressThatCouldNotBeComparedIsServedAgainOnceItCanBe`
fail without the fix. `TestAGatewayServesNoLinkThatHasMoved` and `TestAChangeThatWaitedForItsLockIsRefusedOnceItsLinkHasMoved` are for the count.

**Cost.**

- Two more reads of the catalog for each linked request, and four for a change of a key, half of them for the count. It was not measured. The note of the count is part of format 5, and that of the addresses of format 6.
- While addresses differ, an empty upload appears in the bucket for a moment, though no client asked for it. A crash in that moment leaves it, until the next comparison from that address.
- Gateways that reach one bucket by addresses which they cannot compare, as for a link without users, need `many_addresses`. Otherwise only one address is served.
- A move back needs a higher `moves`, even if all gateways are stopped first.
- If the old address hangs, the first gateway opens the link 4.5 s later.
