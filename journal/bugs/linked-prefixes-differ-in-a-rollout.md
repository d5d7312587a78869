# While a change of immutable prefixes was rolled out, a gateway served an object that another had replaced

**State:** fixed. **Found by:** a tester.

**How it showed.** A prefix was added to the file of links, and the gateways were restarted one at a time. A PUT under it through a gateway with the old file got 200. One with the new file went on serving
the old version, also after the rollout. The same happened the other way round, for as long as the rollout lasted, when a prefix was removed.

**Cause.** Each gateway judged by its own file which keys never change.

**Fix.** A gateway declares its prefixes in the catalog before it opens a link, in place of any others (`linked/prefixes.go`). Under its lock, a change is refused if the declaration freezes its key. An object is remembered only if
both the declaration and the gateway's own file cover it, and only while that very declaration stands. If it has replaced another, a gateway first waits six minutes, for changes that were on their way, and remembers no key with [a join that may be at work](linked-join-outlasts-its-lock.md).
A tester showed with a Complete of 80 s that one minute was too little (`TestAKeyIsNotRememberedWhileAnEarlierCompleteMayBeAtWork`).
A full catalog takes a declaration all the same. A tester showed that the link otherwise stayed closed (`TestALinkOpensThoughTheCatalogIsFull`).

**Test.** `TestAGatewayForgetsAnImmutablePrefixThatAnotherHasDropped` and `TestAGatewayChangesNothingUnderAnImmutablePrefixThatAnotherHasAdded` in `internal/s3api`, which fail without the fix.

**Cost.** The declaration is part of format 5. One more read of the catalog for each change of a key, and for each read under an immutable prefix. Once a link's prefixes have been changed, such reads need the bucket in a gateway's first six minutes.
A gateway that starts with an outdated file freezes its prefixes on all, until another starts.
