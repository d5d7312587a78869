# In a link's outage, pages' warm reads got 503 or stalled

**State:** fixed. **Found by:** a tester.

**How it showed.** With an `Origin` header, a warm object under an immutable prefix got 503 at a gateway that had served no page before the outage. At another, reads stalled for 3 s in every 8.

**Cause.** The bucket's CORS rules were asked for only by pages' requests, and under a lock that all of them waited for.

**Fix** (`linked/cors.go`). A gateway asks for the rules when it remembers an object, once a minute at most. A request waits 1 s for newer rules, and not at all once a question has failed. To serve the object without CORS headers was rejected, since the page could not read it.

**What is left.** A gateway that has remembered no object of the link before the outage has no rules, and answers pages with 503.

**Cost.** One request a minute for each gateway and link whose immutable objects are being read. If a bucket takes over 1 s to answer, one request can get the earlier rules.

**Test.** `TestAPageReadsAWarmObjectAtOnceInALinksOutage` in `internal/s3api`.
