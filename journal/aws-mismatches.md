Stands

# Where AWS differed from what the code assumed

Nothing has run on AWS. A reading of its documents, and of published measurements, found six places where the code assumed otherwise.

| what AWS does | what happened | what was done |
| --- | --- | --- |
| Amazon Linux has kernel 6.18, for which the CDK has no constant | Every stack booted 6.1, which has [a known stall](bugs/old-kernel-stalls-a-reader.md) | The stack names the image's SSM parameter |
| Time on arm64 costs a fifth less | The stack's `Provision` named the amd64 zip | It names the arm64 one, and so does the guide |
| Invoke can answer 502 `ENINotReadyException` for one function, and 429 `CallerRateLimitExceeded` | Both counted as an outage of the platform | The first is about that function, and the second about the account's rate |
| Each setting of a bucket has a right of its own | The stack's role could read two of a linked bucket's settings | It has the right for each setting that a link passes on. A wildcard would also have granted whatever AWS adds later |
| A function's first 300 MiB are a burst | `doctor` reported the burst as its bandwidth | It lets half a second pass on one connection, and times the next half |
| Users report that S3 closes a connection after 100 requests, or 5 idle seconds | The client left after 15 s, and a close made the guard distrust new connections | Every client leaves after 4 s, and the lab's profile `rough` closes connections so |

## The burst

My first version repeated the old measurement until a second had passed. But each repeat woke the instance anew, and the rests between
wake-ups refill the allowance. So one wake-up now serves both halves. Counting 300 MiB in place of a time was rejected, since that takes
four seconds for each instance where there is no burst.

## Idle connections

Leaving after 4 s was one constant, which three packages had. But the guard's trust in a new connection went back half of that lifetime, because before that there may have been no open connection on which to notice a break.
A write after two idle seconds would then have waited for a further trip. The guard now counts its open connections, so it knows when there was none. Its bound of 7.5 s stays, so it trusts nothing that it did not trust before.

A server that announces a close, as after the hundredth request, breaks nothing: `net/http` then closes the connection itself.
Only `rough` has those limits, since they are users' reports and not AWS's word. The cost of the further handshakes was not measured.
