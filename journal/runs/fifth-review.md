Record

# The fifth review

Each part was written by somebody who wrote none of the code that it is about.

## Expiring keys, the access log and encryption

The reviewer read all of [expiring keys](../expiring-keys.md) and of [the access log and encryption](../audit-and-encryption.md), and tried them on a lab cluster with boto3.
**No way was found to widen a key's rights, or to reach outside its policy.** The defects were around that.

### Mended

Each test was seen to fail before its fix, except for the users file's problem, which was known.

| what was wrong | now | test |
| --- | --- | --- |
| The guide says to encrypt an object by copying it onto itself. That read the bytes and wrote them back without a condition, so it **undid a write, or brought back a deleted object**, if either was acknowledged meanwhile. A copy for a new checksum had always done the same. | It commits only over the version that it read. | `EncryptingAnObjectInPlaceUndoesNoWrite` |
| A stranger's query of 7,750 tiny parameters held **959 kB** for each connection, which would be nearly 16 GB at the limit on connections. A call to STS holds that for as long as its body trickles. | A query may have 256 parameters, which is far more than any operation understands. With 255 long ones, a connection held 77 kB. Both figures are the mean of 200 connections, in one run. | `AStrangersManyParametersAreRefusedUnparsed` |
| With `--access-log -`, the gateway **died of SIGPIPE** when the log's reader did. | The lines are counted as lost. | `AGatewayOutlivesTheReaderOfItsAccessLog` |
| An issuer's keys were fetched over **plain HTTP**, if its discovery document named such an address. | Every fetch is held to the issuer's own rule, after a redirect too. | `KeysDoNotComeOverPlainHTTP` |
| Strangers who had hung up went on waiting for a slow issuer, for up to 5 s, outside the limit on connections. | They leave. | `NobodyWaitsForTheIssuerAfterHangingUp` |
| A broken users file stopped all revocation, and only the log said so. | It is a problem in `status`, with a metric and an alert. | `ExpiringKeys`, `ABrokenUsersFileChangesNothing` |
| In the users file, a second `read_only` or `buckets` silently replaced the first. | The file is read by the policies' strict parser. Names must now be in lower case, as the guides have them. | `ALimitCannotBeLostToASecondMemberOfItsName` |
| A trusting agent took a DeleteObjects for `BUCKET.localhost` for a call to STS, and left it unsigned. That had worked before. | It signs it. | `ATrustingAgentSignsADeleteObjectsForAVirtualHost` |
| The log had no source for a refused copy, and no key for a refused delete. A DeleteObjects that failed as a whole named no key, although one whose client hangs up may be committed. | `copy_source` is recorded first, and `attempted` is new. | `TheLogNamesWhatAKeyTriedToReach` |
| No line said which expiring key had been issued, so an `agent_key` or an expired key could not be traced to anybody. | The call that issues it has `issued_key`. | `TheLogSaysWhoGotEachExpiringKey` |
| Strangers could fill the log's memory, so that users' lines were dropped. | They get half of it. | `StrangersCannotCrowdUsersOutOfTheLog` |
| Given a folder as `--access-log`, the gateway renamed it. Rotation would do the same to a pipe or to `/dev/stdout`. | It does not start. | `TheAccessLogMustBeAFile` |
| A limit under 200 MiB on the log was not kept. Rotation had no test. | Files are half the limit at most. | `TheAccessLogIsRotatedWithinItsLimit` |

The warning of a refused web identity could quote a stranger's token at length, and is now cut at 300 characters. That has no test.
The pacing of fetches and the end of a withdrawn key had no test, and passed their new ones.

The first fix for the users file failed `TestUsersFile`: told to ignore case, the library also took `readonly` for `read_only`. The option went, and the test is unchanged.

### The stored format

An encryption is two more entries in a table that the catalog treats as opaque, so it needs no new version. Stores that e720583 and 662a557 had written were opened, with their own users files,
and their objects were read, encrypted in place and read again. No older member could be made to apply a new entry: 662a557 refuses any entry with a fence, encrypted or not. It reports that as lost history, and [the guide](../../docs/guide/deploy.md#upgrades) now says what to do.

### Not mended

- **An agent that no gateway answers sends its web identity's token to its `--gateway`**, even while its key is valid. A revoked key gets no proof either, so it cannot know better. HTTPS prevents it. The guide said less, and now says this.
- **A contrived policy is dear.** With three patterns of 500 characters, one DeleteObjects of 1,000 long keys took 6 s, in one run. It needs a key, and tenants are not protected from each other's load.
- **Tickets outlast a narrowed policy**, and keys outlast their parent's first `roles`. Both were left out of the guide, and are in it now.

These were found by reading, and not tried:

- A copy onto itself in parts, as the AWS CLI makes of a large object, is several requests and can still undo a write. So can one in a linked bucket.
- A user who sends several of the largest DeleteObjects within a tenth of a second can fill the log's memory, and so lose lines. They are counted, and the alert fires.
- A gateway of 662a557 beside newer ones would not hold a part to its upload's encryption. Mixed versions are untested.
- A read of the users file that hangs, as on a dead network disk, is not reported.
- A stranger can tell which role names trust an issuer, from the code of the refusal.

### What was needless

Little could go without taking away something that the guides offer. Tickets had a layout of their own, with JSON inside it, and now use the CBOR that sessions use.
The users file's own warning and its check for trailing text went, and so did the policy that is nil, which nothing made. A search for twins found only lists of imports and of fields in the new code.
With the fixes, the product gained 165 lines and lost 109.

## Linked buckets

The reviewer read all of [linked buckets](../linked-buckets.md), and tried them on lab clusters and against versitygw. Nothing was found wrong with the rights of users and expiring keys, the headers that are passed on, tickets,
sharing between gateways, or the collector. Truncated bodies, early refusals of large bodies, empty objects and the longest key behaved rightly, directly or through an agent.

### What was mended

The tests are in `s3api`, in `linked_attack_test.go`, unless another is named. Each failed before its fix, except for the two marked as new, which use what the fix added.

| what was wrong | now | test |
| --- | --- | --- |
| A date in `If-Range` matched a version that had replaced another within the second, so **a resumed download mixed versions**. | A date gets the whole object. | `ADateInIfRangeIdentifiesNoLinkedVersion` |
| versitygw takes `/fixed/k` and `a/../fixed/k` for `fixed/k`, so **a client could replace an immutable object**, and `fixed/../k` was remembered as immutable. `../other/k` was sent with the link's credentials, although versitygw refuses it. | Each rule holds for a key both as it is and as a path. | `NoSpellingOfAKeyLeavesItsBucketOrReachesAnImmutableObject` |
| A copy onto itself **undid a write** that was made meanwhile. | It is sent with `If-Match`. | `CopyingALinkedObjectOntoItselfUndoesNoWrite` |
| After a 503, the gateway's kernel **went on delivering the write**. | Closing a socket discards what it holds. | `AChangeThatWasGivenUpIsNotDeliveredLaterByTheKernel` |
| DeleteObjects looked at its client once, and then deleted for seconds, also after its key was revoked. | It looks before every 32 keys. | `ABatchOfDeletesStopsOnceItIsNoLongerWanted` |
| Between the look at the client and the last byte lay a round trip to the agent, and perhaps a dial. | The gateway looks again before each write to the socket. | `AnAbandonedChangeIsNotSentEvenAfterItWasVouchedFor` (new) |
| AccessDenied, or a bucket that does not exist, passed the check that the link is not the store's own bucket. | The link stays closed. | `ALinkOpensOnlyIfItsBucketSaysThatItLacksTheStoresID` |
| `status` did not show an unusable link. | It is a problem, with an alert. | `TestLinkedBuckets` |
| A pinned version that was replaced, and then lost from memory, was rebuilt in vain until its pin ended, and `status` said "recovering" all that time. | It is evicted. | `TestLinkedBuckets` |
| The cap on requests that are passed on ignored `--memory-limit`. | It follows it. | `RequestsThatArePassedOnAreBoundedByTheMemoryLimit` (new) |
| An overwrite broke off a download even on a versioned bucket. | The old version is asked for by its id. | `AVersionedLinkedBucketLetsAReadFinishAfterAnOverwrite` |
| A copy got 503 if its source was replaced meanwhile, [as the checker found](fourth-round-check.md#what-the-trials-found). | It starts again, up to ten times. | `ACopyWhoseLinkedSourceIsReplacedStartsAgain` |
| Through an agent, a read took 10.1 s to be refused when the bucket was cut off: 2 s until a second gateway was asked, and 8 s there. The checker found that too. | A gateway gives up after 4.5 s, so even two in turn take under 10. The price is that a HEAD or a listing that the bucket needs over 3 s for fails, where it had 4 s. | `mayfly check --linked` |
| `warm` missed keys with a `+`, and failed on a `%`, if the server does not encode its listings. versitygw does not. | It decodes only what was encoded. | `WarmingFindsKeysThatAListingDoesNotEncode` |
| An empty `uploadId` was passed on. A server that takes it for none would turn an abort into a delete. Neither server that we tried does. | It is NoSuchUpload. | `AnEmptyUploadIDIsNotPassedOn` |

After the fixes, `mayfly check --linked --up=--agents=3 --duration=100s --clients=16 --rate=100` was run once, with only cuts and pauses of the bucket, pauses of gateways and kills of instances.
It passed, with seed 965933736 and 21,319 operations, of which 5,696 were for the linked bucket.

### An abandoned write can still undo a later one

Through an agent, 400 clients put and deleted fresh keys, and retried each error. Meanwhile the two gateways were paused 12 times, for 4 s each. Each run had about 400,000 requests, on a very busy machine.
**Before the second look, 3 deleted keys came back. With it, none did in one run and 1 in another.** Those numbers are too small to say how much narrower the gap is. They do show that it is open.

Nor does it take a pause. Ten PUTs got 503 during the lab's cut of the bucket, and were followed by other PUTs as soon as it ended. In 2 of 10 the first one won. We blamed the gateway's kernel, and that guess was wrong here:
after the fix, 7 of 30 still did. The lab's object server holds what it has received during a cut, and then applies it. Clients that used the object server directly lost 20 of 30 in the same way. No gateway can take such a request back.

| what might close it | why it does not |
| --- | --- |
| Send each write with `If-Match` or `If-None-Match` for what the key held before | The usual story ends where it began: PUT fails, PUT again, DELETE. The key is absent again, so the first PUT's condition holds. Each write would also cost a HEAD, and concurrent writers would fail. |
| A signature that expires soon | A bucket checks it when a request begins, and not when its last byte comes or it is applied. The agent would also have to hold back its answer until then, by a clock. |
| The agent answers only once it knows the outcome | A paused gateway never tells it, and the client's own timeout then does the same harm. |

These were rejected by reasoning. The guides and the list of promises now say plainly that the promise does not hold in a linked bucket.

### What was left as it is

- **On a bucket without versions, an overwrite breaks off a download** that memory cannot finish. Only one GET for the whole object would avoid it, and that could be neither shared nor resumed.
- A read of what memory lacks takes 16 s to be refused if it needs no HEAD, and 18 s through an agent. One from Mayfly's own buckets took 16 s too. The linked read [was mended later](#the-core).
- `If-Modified-Since` answers 304 after an overwrite within the same second.

These were found by reading, and not tried:

- An agent cannot resume a read that was passed on, such as one with `partNumber`.
- A server that joins an upload's parts in silence for 8 s gets the client a 503. An error that follows a 200 is passed on in the bucket's own words, and is logged as 200.
- An upload that sends less than 64 KiB in S3's idle time of about 20 s will be dropped by S3, because the gateway passes it on in steps of that size.
- After all gateways have restarted, a pinned object that memory has lost is not rebuilt until it is read.

### What could be removed

Very little. A second function that gathered metadata, two small wrappers of a cache, and the gateway's own warning for a link went. Every option in the file of links is used, and the framing of trailers is needed
because the SDKs send their checksums that way. The watchdog on an answer's body resembles that of `backing`, whose transport is too closely tied to its own detector of stalls to share.
The checks of a link, and the guard on its connections, now have a file each. With the fixes the code is longer than before.

## The core

The reviewer read the changes to the core since f312874, up to 7545967, and then the fence and an agent's blocks, tickets, resumes and sharing.
**No way was found to get a wrong answer from a running store.** Two of the defects arose where two changes met that were each right alone.

### What the review of the core mended

Each test was seen to fail before its fix.

| what was wrong | now | test |
| --- | --- | --- |
| A copy onto itself is now a Put that names a stamp, and salvage did not translate that. After a lost entry it could **apply a copy that had been refused, and so undo an acknowledged write**. It could also refuse one that had succeeded. Both were reported as doubts. | The stamp is translated, as those of other ops are. | two cases of `SalvageOfShortHistories` |
| The end of a linked PUT waited for a turn at the cores *after* the last look at its client. So a busy gateway could complete a write that had been given up. | The last byte goes by itself, and takes no turn. | `AChangeThatIsAbandonedWhileItWaitsForTheCoresIsNotCompleted` |
| A linked read that was past its HEAD took 16 s to be refused, where the guide had promised 10. The promise and the checker had then been relaxed. | A range is given up after 3 s of silence, in place of 4. It is still asked for twice, but the data path no longer repeats both attempts. | `TestLinkedBuckets` |
| With that mended, an agent still took 10.7 s, because it asked a third gateway when the first refused. | Once two have refused, it waits until 9.5 s at most. This holds for Mayfly's own buckets too. | `TwoRefusalsReachTheClientWithinTenSecondsThoughAThirdGatewayIsStillTrying` |

The price of the third is that a linked download may break off after 6 s of silence from its bucket, where it had 16. An agent still keeps trying in mid-body.

These are all the runs of the checker, with the rule of 10 s restored. A is `--linked --up=--agents=2 --only='^backing-cut$' --duration=100s --clients=32 --rate=300`.

| product | flags and seed | result |
| --- | --- | --- |
| before the last two fixes | A, 1 | **failed** twice; the read that it showed waited 11.1 s |
| with the third | A, 1 | **failed** twice; the read that it showed waited 10.7 s, through an agent |
| with the third | `--linked --expiring-keys --parts --up=--agents=2 --only='backing\|cut_bucket\|blink' --duration=150s --clients=16 --rate=100`, 2 | passed |
| with both | A, 1 and 3 | passed; the longest stall was 9.5 s |

### What held

These were judged by reading.

- **Condemning failed writes cannot take bytes that are needed.** Only a blob for which no commit was sent is condemned. A tombstone only refuses later commits, and the sweep still deletes nothing that a later snapshot names. The op is an old one, so no format changed.
- **Turns cannot deadlock.** No step takes a lock or a second turn, or waits for a socket, and steps run in order of arrival.
- **No LRU cache is relied on for safety.** They hold hints, or buckets whose incarnation the catalog checks. Commands are told apart by receipts in the catalog.
- **The doctor** is behind the admin port's login, only reads from instances, and writes only to a bucket of its own.
- A copy onto itself in parts can still replace a later write. Its Complete is an ordinary write, as on S3, so no promise is broken.

### What the review of the core left

These were found by reading, and not tried.

- Old tombstones are dropped only a day after a sweep has found orphans. Those of failed writes that left nothing in the bucket stay until then.
- A process follows its cores downwards only. If it is given more than it started with, it does not use them, and it no longer sees a container's limit change.
- Closing a socket waits until a write that is in line has had its turn. An agent also counts that wait as its client's slowness, so with full cores it may stop spreading a download.
- The MD5 pool sizes itself by `GOMAXPROCS`, and so may have two more workers than cores. They take turns, so the only cost is that fewer streams are hashed together.
