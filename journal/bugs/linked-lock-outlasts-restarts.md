# Restarting the gateways began a linked lock's 45 s anew

**State:** fixed. **Found by:** a tester, in the check against the promises.

**How it showed.** The gateways were restarted 30 s after a rebuild, all at once or in turn. Every linked change was refused for 77 s, where 60 s are promised.

**Cause.** Only gateways timed the locks, each in its own memory.

**Fix.** The catalog's members time them too, by the same code. So a lock lapses in time if any one node lives through it.

**Test.** `TestLinkedBucketsOnAThirdPartyServer` in `test` ("that ends though the gateways restart"), which fails without the fix.

**Cost.** Each member reads the locks' keys every 2 s.
