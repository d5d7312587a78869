# While a link was rolled out, a gateway that lacked it created a bucket of that name

**State:** fixed, but for [a name that is freed too soon](bug-linked-name-is-freed-too-soon.md). **Found by:** review of ced245f.

**How it showed.** The new bucket's objects were hidden on the gateways that had the link, and those could not restart.

**Cause.** Only a gateway's own file reserved the name.

**Fix.** A gateway reserves the name in the log before it serves the link, and the log refuses whichever of that and CreateBucket comes second. A gateway that starts frees the names that no live gateway links.
If all that link a name are down or paused just then, it is freed too soon. Each reserves it again within a second of coming back, and exits if a bucket has taken it meanwhile.

**Test.** `TestANameIsEitherLinkedOrABuckets` in `internal/store`, and `TestALinkedNameIsReservedOnEveryGateway` in `test`, which fail without the fix.

**Cost.** A link's first use needs one commit. Each gateway reads one record a second for each link. Two new kinds of op, in format 3.
