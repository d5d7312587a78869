# When the second of two servers came back on an empty disk, nothing said why writes failed

**State:** fixed. **Found by:** a tester.

**How it showed.** Half of all PUTs got 503. `status` said only that some requests were failing.

**Cause.** A gateway's probe goes to one server, and any answered request counted as proof that all was well.

**Fix.** Each check also looks at the label of every further server. If one is wrong, the gateway reports that it cannot use the bucket, and names the
server. One that is merely silent is still not named.

**Test.** `TestTheBucketIsLostIfOneOfItsServersDoesNotHoldTheStore` in `internal/gateway`, which fails without the look.

**Cost.** With several servers, one request a second from each gateway to each further one.
