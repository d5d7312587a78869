# The fifth review

Each part was written by somebody who wrote none of the code that it is about.

## Expiring keys, the access log and encryption

The reviewer read all of [expiring keys](expiring-keys.md) and of [the access log and encryption](audit-and-encryption.md), and tried them on a lab cluster with boto3.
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
and their objects were read, encrypted in place and read again. No older member could be made to apply a new entry: 662a557 refuses any entry with a fence, encrypted or not. It reports that as lost history, and [the guide](../docs/guide/deploy.md#upgrades) now says what to do.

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
