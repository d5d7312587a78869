# In a linked bucket, a write that failed undid a later, acknowledged one

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A gateway was paused just before its last bytes, or the network held a request. The client got 503, repeated the write, and went on to delete or replace the key. The first request then landed. PUT, DELETE and Complete all did it, also through an agent.

**Cause.** Nothing ordered the changes of a key. They never enter the log, and the bucket takes whatever arrives.

**Fix.** Three things together (`internal/linked/order.go`), since each alone leaves a case open.

1. A lock for each key or part (`keylock`), taken before the last byte. Under it the change is committed to the log as an op that does nothing, so the fence, the question to the client, the SDK's attempt and the signed date judge it as they do any write.
   A holder sends only within 15 s of its last renewal, and a lock lapses 45 s after it. Gateways time that themselves, because an election begins etcd's leases anew. A rebuilt catalog begins with a lock on everything.
2. A signature that ends after 20 s, by the bucket's own clock.
3. `If-Match` or `If-None-Match` for what the key held. When that fails, the body is sent again from the scratch disk, so racing writers do not see it.

A second try with the same effect shares the lock, and so succeeds at once. [One case remains](linked-write-held-for-minutes.md), on a server that never ends a silent upload.

**Test.** `linked_order_test.go` in `internal/s3api`, the tests of `internal/linked/keylock`, and `TestLinkedBucketsOnAThirdPartyServer` in `test`. The checker's `--retries --linked` judges linked keys.

**Cost.** A change costs a HEAD, two writes to etcd and an entry of the log, and a PUT of up to 256 MiB a copy on the scratch disk. It needs a catalog majority and the store's own bucket. Changes of one key [take turns](faulty-node-holds-linked-keys.md), and of racing PUTs above 256 MiB the losers get SlowDown. After a change of unknown fate its key is refused for about 45 s, and after a rebuild every key is. Format 3 has a new kind, 50. The bucket must take a signature that is almost 15 minutes old, as S3 does.

| median of 15, in ms | ced245f | with these fixes |
| --- | --- | --- |
| a linked PUT of 1 kB | 50, 52 | 226, 247 |
| a linked PUT of 10 MB | 187, 185 | 282, 290 |
| a warm read of 10 MB | 63, 63 | 70, 56 |
| a cold read of 10 MB, which now has [a spare GET](linked-overwrite-breaks-download.md) | 157, 151 | 221, 221 |

Each build ran twice, in turn: `mayfly up --linked-bucket` with the `aws` profile and 20 instances, on four cores of a busy machine, and one boto3 client. In a third run a PUT of 1 kB to an own bucket took 121 ms,
and a linked HEAD 65 ms, which is what the linked PUT has gained. After a gateway's death, `TestLinkedBucketsOnAThirdPartyServer` saw its two keys refused for 46 and 47 s. At ced245f they were not refused.
