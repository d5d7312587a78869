Stands

# Format 8 stops all nodes, and rewrites nothing

**The problem.** One round needed new stored fields (dates, and what a write of one trip leaves behind), and a changed protocol between gateways and members.
Format 7 could change by *levels*: a build used something new only once every node had known it for an hour. So each new field needed a branch on the level,
both ways to write had to live side by side for a release, and a new store spent its first hour on code that no old store ran.

**The options.**

| option | cost | verdict |
| --- | --- | --- |
| level 2, by a rolling upgrade | two write protocols at once, in the code that once lost a write; every new field checks the level | no |
| a migration that rewrites the catalog, as for formats 1 to 6 | a full scan and a new checkpoint before the store serves, and the same for each old backup | no: nothing in format 7 is wrong |
| a new first byte for records, and both layouts read | one line in a record's function for each new field; the store stops for one rebuild | chosen |

**Two marks.** The epoch record has the format, and is the first thing that new members write. A backup has no epoch record, so the level in its manifest marks it.
The manifest's own `format` stays 7, and so does an entry's layout. I first meant to raise both. But b4d63ebe takes a manifest that it cannot parse for a damaged one,
and advises `salvage`, whereas a level that it does not know makes it exit with "needs a later version".

A checkpoint also holds the head of the catalog that saved it, which the members compare with their notes. My first version could not read that of format 7, and no upgrade test noticed, since only notes of 505ead59 lead there. I found it by reading.

**Level 0 moved into the rebuild.** A checkpoint of 505ead59 can hold a write that the counts lack. b4d63ebe mended that beside the running store: a recount by each leader,
a collector that scanned the catalog before each round, a gateway that searched the log, and a level that waited for all three. With all nodes stopped, the rebuild
counts once before it serves, and takes the blobs that a copy still names out of the releases. That removed four files. The price is a full scan of the catalog at the
upgrade of a store that never reached level 1, where a rebuild otherwise serves before it has downloaded its tables.

**What is given up.** There is no way back to b4d63ebe, and this build cannot save a write that only the running members of 505ead59 hold. The upgrade's step sends such a store through b4d63ebe first.

## Older data

The migration of formats 1 to 6 is `internal/migration`, which nothing that serves a store may import. That is a move of 3,100 lines, and no saving. Its judge stays a frozen copy, since a replay must reach the very state
that clients were told of. Only its coding of fields, which no format has changed, is now the catalog's, and that saved 240 lines.
What format 7 needs stays beside the records that it reads: `catalog/nameless.go`, `catalog/recount.go`, `rebuild/nameless.go`, and a `former.go` in each of `identity` and `lineage`, about 730 lines in all.
Moving those would make the judge's state and the records' keys public, and add lines. I found no further call or branch that only lets an older program run: those that are left refuse one, or read what it has stored.

**Looked at again, with counts.** With `uploadnotes/earlier.go` those files have 820 lines, against 3,098 in `migration`. They cannot both move there and stay unknown to the rest, because format 8 rewrites nothing, and so it is running nodes that meet the older data.

| files | lines | who calls them | what a move would take |
| --- | --- | --- | --- |
| `catalog/nameless.go`, `catalog/recount.go`, `rebuild/nameless.go` | 518 | each replay, by a rebuild or an export | About 45 private names of the catalog made public, among them the judge's state and most keys. A hook in each replay, which loses acknowledged writes if a caller leaves it out. |
| `identity/former.go` | 138 | each reading and writing of the epochs, and the check of the servers | Seven names made public, and three hooks. |
| `lineage/former.go` | 78 | a member's comparison of its note with the bucket | Four hooks in the checks that refuse a copy of the bucket. |
| `uploadnotes/earlier.go` | 86 | each copied part and Complete of a linked upload | A hook in each gateway. The old notes cannot be converted once, since their names lack the key. |

`store/earlier.go` is about earlier requests, and has nothing to do with earlier releases.

## Older nodes are refused, and older agents are served

The aim was that an older node or agent gets one clear refusal. It was tried with the real programs of b4d63ebe and 505ead59.

| the older program | what happens | test |
| --- | --- | --- |
| a member | It logs `has format 8`, and writes no epoch record. | `TestAnInterruptedUpgradeFromTheLastReleaseLosesNothing`, and that for the release before |
| a gateway | It logs `the store has format 8, and this version of Mayfly reads up to format 7`, and answers 503 to `/readyz`, reads and writes. Its own advice speaks of an unreachable catalog, which no later release can change. | `TestAnOlderGatewayNamesBothFormatsAndServesNothing` |
| an agent | It is served: uploads in parts, downloads in blocks, and a download across a gateway's death. | `TestAnOlderAgentIsServedInBlocksAndOutlastsAGateway` |

**Agents are not refused, on purpose.** Promise 40 says that they keep working through an upgrade, and so did b4d63ebe's guide. A refusal would break that, and have users replace the agent on every machine while the store is stopped.
It would also delete next to nothing. No branch exists for the agents of those two releases, and one of seven lines, in `s3api/waiting.go`, asks an agent of 45033b0 or earlier by a byte in the body.

An older agent does lose one thing. The header by which it offered to go elsewhere for a crowded block has been renamed, so its reads stay at that block's home. That was read in the code, and not timed.
