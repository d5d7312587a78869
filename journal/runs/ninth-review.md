Record

# What was wrong with 32b5cf1, with format 6, and with the last fixes?

Testers who had written none of it attacked 32b5cf1 on the real programs, and then the fixes. Each find has [its own entry](../README.md#bugs-that-are-open), which says whether it is fixed.
The verdicts on changed tests are in [test-changes.md](../test-changes.md), and the recorded runs in [promise-checks.md](promise-checks.md).
**Testers were still finding bugs when this review ended.** The losses took a linked bucket on versitygw, the move of a link, a proxy that holds writes, or `salvage`.

## Clients

| attack | result |
| --- | --- |
| 20,072 random requests, compared with bare versitygw. About 25,000 racing reads, 1,868 copies, 600 listings, and 56 chains of clients beside 19 faults. | Nothing was lost or mixed. Some answers of linked buckets were wrong, and have their entries. |
| About 1,770 calls of both AWS CLIs, rclone, s3cmd, htslib and the SDKs for Go and JavaScript, beside 29 faults. 1,187 downloads of keys that were being overwritten. 72 uploads cut short. | No false success, and no wrong byte. |
| versitygw with `--sidecar`. | **A linked read had [another version's ETag](../bugs/linked-sidecar-etag-before-bytes.md).** As the store's own bucket, [a kill stopped the log](../bugs/key-taken-but-absent.md). |
| A folder that is a symbolic link. | **A move [lost its file](../bugs/linked-move-through-a-symbolic-link.md).** |
| A bucket that is deleted and made anew through another gateway. | **[All listings were refused](../bugs/listing-keeps-its-turn.md)** after the sixth. |

## The operator's tools

| attack | result |
| --- | --- |
| Chains of upgrades through six releases. Moves, moves back and restores with `aws s3 sync` and rclone. New secrets and certificates, and revoked keys. | Held, but for [claims of encryption](../bugs/move-keeps-a-claim-of-encryption.md). |
| 56 random salvages, and salvages that were paused, killed or run twice. | **Broke:** [a refused creation](../bugs/salvage-of-a-part-replaces-a-bucket.md), [a former owner](../bugs/salvage-admits-a-former-owner.md), and in a trial of its own [a refused Complete](../bugs/salvage-carries-out-a-refused-complete.md). |
| One backup synced over the history of another. | **Salvage [threw away the log before it](../bugs/salvage-drops-the-log-before-a-foreign-entry.md).** |

One `fsck --read` of a sound store ran out of time on an overloaded machine. The cause was not found.

## The fixes

| fix | attack | result |
| --- | --- | --- |
| format 6 | Upgrades under load, a mistaken rolling one, old releases on the new store, and moves. | Held. |
| a link's new address | Two names for one server, outdated files, rotations of keys, restarts and rebuilds. | **Broke twice**, and held once that was mended. |
| large versions | A copy of 94 s under each kind of change, with kills and a rebuild. | Held for that key. **A PUT of another key waited behind it, and revived a delete.** That fix held, and [some of it is left](../bugs/linked-server-applies-a-change-late.md). |
| locks, batches and a Complete's padding | Clients that hang up, a refused gateway, overlapping batches, and 16 kinds of list. | Held. |
| symbolic links | Twin files, folder markers, and ETags that are no MD5. | **[A copy in a large folder was refused](../bugs/linked-twin-in-a-large-folder.md).** |
| a Complete's checksum, and `If-Match` on a plain file | Five clients at their defaults. 50 races. | Held. |
| late writes | Fifteen patterns of delay, direct and through agents, over HTTP and HTTPS. | **[Two got through](../bugs/late-write-behind-a-growing-queue.md).** That fix held. |
| a resumed member, agents' names, and the agent's hedge | 25 episodes with 8,423 writes. 13,000 reads beside 15 faults. | Held. The slowest read took 2.6 s. |
| salvage after a foreign entry | Several of them, with gaps, and with the marks of both histories. | **Broke twice**, and [is open in part](../bugs/salvage-mixes-two-histories.md). |
| the repair of a lost entry | Four lost entries under load, three of them beside a kill. | Repaired in 5 to 16 s. The later sifting by pages was only read. |

The samples of encryptions, the signature of text that ends in a no-break space, and a delayed change's shorter wait were read, but attacked by nobody except their authors.

## Leads that nobody followed

- After the loss of a checkpoint's part, a bucket that held only an open upload vanished in two salvages. Once only the `Lost` line told of it.
- Stamps are lower after a salvage, so a copy onto itself in parts that is open across it might match a later version.
- A kill of a linked versitygw with `--sidecar` may leave a wrong ETag for good.
- Two of 415 linked PUTs got `ExistingObjectIsDirectory` while their siblings were being deleted. That is probably the server's own race.
- A backup that is taken from a running store. Linked credentials that are limited to a prefix, and suspended versioning.
