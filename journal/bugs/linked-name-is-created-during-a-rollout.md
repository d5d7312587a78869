# While a link was rolled out, a gateway that lacked it created a bucket of that name

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** The new bucket's objects were hidden on the gateways that had the link, and those could not restart.

**Cause.** Only a gateway's own file reserved the name.

**Fix.** A gateway reserves the name in the log before it serves the link, and the log refuses whichever of that and CreateBucket comes second. It is freed [when the last gateway that linked it starts without the link](linked-name-is-freed-too-soon.md).

**Test.** `TestANameIsEitherLinkedOrABuckets` in `internal/store`, and `TestALinkedNameIsReservedOnEveryGateway` in `test`, which fail without the fix.

**Cost.** A link's first use needs one commit. Each gateway reads one record a second for each link. Two new kinds of op, in format 3.
