# A key that the server had taken, but did not have, stopped the log for good

**State:** open, for a server that passes the test at the start. None is known to do this: versitygw with `--sidecar`, where it showed, is now refused. Nothing is lost. **Found by:** a tester.

**How it showed.** The store's own bucket was on versitygw with `--sidecar`, and that server was killed again and again under small writes. In two runs of three, after 14 and 15 kills, no write succeeded any more.
After a restart of all nodes the store did not serve at all. Without `--sidecar`, 60 kills did no harm.

**Cause.** With `--sidecar` the server stores an object's ETag by path, before its bytes, and judges `If-None-Match` by the ETag alone. A kill in between leaves a key that gives 412 to every Create, and 404 to every read.
The log can neither take that number nor pass it.

**Fix, in part.** Every node tests at its start that an overwrite takes an object's metadata away (`internal/backing/onestep.go`). S3's does, and so does that of any server which stores both in one step. With `--sidecar` it stays, and the node exits and says why.
An upgrade stops before it changes the store. A member that meets such a key all the same logs it, with the words `refuses to create a key that it does not have`.
`mayfly status` names the entry while commits are stuck, but not the cause, and says neither during a rebuild: the note that it shows there also permits `salvage`, which is not the remedy.

**What was tried,** by hand, on such a key of versitygw 1.8.0:

| request | answer | why it is no fix |
| --- | --- | --- |
| DELETE | success | The key stays taken. |
| PUT with `If-Match` and the MD5 of the same bytes | success | A server that ignores `If-Match` would overwrite a rival's entry. And it needs the bytes: an appender gives them up after 9 s, so they are gone after a longer outage, unless the entry's other object has landed. |
| the same, with `If-None-Match: *` too | 501 | |
| PUT with `If-Match: *`, or another ETag | 412 | No request tells the ETag. |

A PUT without a condition could overwrite an entry that has been acknowledged, and so was not tried.

**What a user can do.** Stop all nodes, [copy the bucket](../../docs/guide/stand-ins.md#other-servers-and-faults) through the S3 API to a server that is fit, and start them there. Such a key is not listed, so it is left behind. A store of 32b5cf1 that had stuck after 39 kills was moved so, and served again.

**Test.** `TestAServerThatKeepsMetadataApartFromTheBytesIsRefused` in `internal/backing`, `TestAMemberExitsIfItsBucketIsOnVersitygwWithASidecar` in `test`, and `TestAKeyThatIsTakenButAbsentIsNamed` in `internal/metadata/commitlog` fail without the fix. `TestARebuildGetsPastAKeyThatIsTakenButAbsent` is expected to fail.

**Cost.** A store on versitygw with `--sidecar` must be copied to another server before this version serves it. Linked buckets are not tested so. Each node makes four more requests to each server at its start, beside the others.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. That no fix is possible is not shown. A new epoch could fence the old leader and go on under other names, as a migration does. Or a test at the start could show that the server honours `If-Match`. Neither is built.
