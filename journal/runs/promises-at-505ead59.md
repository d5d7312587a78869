Record

# The list of promises at 505ead59

This is that release's list, with only its links changed, so that [the later one](promise-list.md) can be compared with it.

All this holds while any node crashes, pauses, is cut off, or returns with an old or empty disk.
Exceptions are italic, or in [the limits](../../docs/limits.md) and [the known issues](../../docs/known-issues.md).
[The recorder](../../test/recorder/README.md) and [its runs](promise-checks.md) cite these numbers, so never reuse one.

## Durability and order

- **P1/P2/P152** A write is acknowledged only once durable in the bucket, whether direct or witnessed, and survives the loss of every node and disk.
- **P3/P5/P15** Reads, listings, buckets, tags and ACLs are linearizable per key. Acknowledged deletes never reappear.
- **P4/P102** A response is one version, with its own length, ETag, metadata and checksum, or breaks its connection. *Ranges without `If-Match` may mix versions.*
- **P6/P7/P8** A failed write takes effect whole or not at all, once at most, and undoes no later call. A refusal, or a wrong signature, checksum or length, changes nothing.
- **P9** Conditions on writes, copies and deletes are atomic, also for each key of DeleteObjects.
- **P10/P11** A copy, also in parts, is of one whole version, and outlives its source. One onto itself undoes nothing. *Parts that name their source's ETag, or take all of it, get that.*
- **P12/P13** Acknowledged parts stay until replaced or closed. Complete takes exactly the named parts, and can be repeated. No upload outlives its end or its bucket.
- **P14** A listing's pages ascend, name keys rightly, and miss none.
- **P16/P121** Only expiry depends on a clock. `Last-Modified` never goes back. No condition by date takes one version for another, or refuses for good.
- **P17/P105** No instance, even a hostile one, and no size of stripes, caches or fleet changes an answer.
- **P18/P151** A node with an old, empty or damaged disk catches up before it votes or answers.
- **P103** Objects in the store's bucket never change, and versions name only durable segments.
- **P104** A command takes effect once, and keeps its outcome through rebuilds.
- **P123** No write is acknowledged beyond a gap in the log, without its bytes, or while its gateway or the leader is led to a copy of the bucket.
- **P129** A write is refused as late only behind a later attempt, or one that its key signed 2 s later. A slow clock costs one attempt on a connection. *Or 22 s, after a jump.*
- **P154** Nobody sees a staged write before it is durable. A rebuild keeps each that was acknowledged or seen, and reports those that it cancels.

## Under faults

- **P19/P111** No fault of instances or Lambda fails a request. Duplicates, rate limits and former owners cost no instance.
- **P20/P112** Hot data outlives idle reclaim and losses within its parity, is repaired unread, and returns within 20 s of a read. `--min-instances` stay warm, and used functions active.
- **P113** Recovery writes nothing to the bucket, keeps to its budget, and yields to users.
- **P21/P25/P156** Under the fault of one gateway, member or zone of three, the others serve within 3 s. The victim may fail, but never lies.
- **P22** Through an agent, every read then succeeds, also in mid-stream. *Not after 7 days, nor for a linked file without an ETag.*
- **P23** So does every write, once. *The victim's may get 503 if over 64 MiB, beyond the agent's room, linked, or no longer allowed.*
- **P24** If one node loses the bucket, others serve within 3 s, and agents' writes move within 10 s.
- **P26/P27/P163** Without a catalog majority, answers are 503. With its disks lost, the catalog rebuilds itself, and refuses what it cannot yet answer.
- **P106/P135** One member's fault, or hung disk, costs no rebuild. History cannot fill the catalog for good.
- **P28/P29** Without the bucket, writes get 503 within 10 s, and what is in memory is read.
- **P30/P31** With a slow bucket, reads succeed. Writers share it, then get SlowDown, and 70 % of its bandwidth becomes acknowledged writes. *Less beside cold reads or a linked bucket.*
- **P32/P33/P38** Gateways serve within 20 s of a fault's end, and no request hangs for 30 s, at any number of objects.
- **P34/P157** No request or other node's fault crashes a node. Under steady load, no node's memory, descriptors or disk keep growing.
- **P35/P36** An agent's fault harms only its clients. It follows the gateways, and answers 503 within 10 s without any.
- **P37/P96/P110** Draining, joining and rolling upgrades fail no request, and keep memory warm. SIGTERM gives requests 30 s after `--drain-delay`. *Not across formats.*
- **P109** Nodes start in any order. Changing `--max-instances`, the secret or the bucket's name as documented loses nothing.
- **P149** Another agent that dies, stalls or lies costs a read 100 ms at most. Blocks pass encrypted, between one user's agents.
- **P153** A slow node or slow invocations fail no request. After 10 s nobody behind an agent waits for them.

## The catalog, the bucket and garbage

- **P39/P108/P126** A node with the wrong bucket, catalog or number of servers changes nothing, and exits. One wrong catalog address is skipped. A bucket without an id takes no writes.
- **P40/P107** A second catalog never serves beside the first. New members need `--old-catalog-stopped`.
- **P41/P42/P125** One lost or damaged object of the log or a checkpoint costs nothing, and is repaired in about 10 s. After more, answers are right or 503, and putting them back loses nothing. *Not an entry of the last second before a crash.*
- **P43** The log stays short, and always replays to the same state.
- **P44** A full catalog refuses new objects with 507. Reads and deletes go on, and make room.
- **P45/P50** Other S3 servers work, unless they ignore conditions or checksums: those get no commit. A garbled body is never acknowledged.
- **P46/P128** No pause or restart lets garbage be taken from under a read, copy or write. *A long-silent writer is refused instead.*
- **P47/P134** Garbage leaves by itself. The sweep stops and alerts if too much looks unreferenced, or the catalog lacks a record. A silent gateway holds up only older garbage.
- **P48/P158** A lifecycle rule, in days or hours, removes only what it selects, never early, and not after a rewrite or its own change. `expire` sets just the rule that it previews.
- **P49/P155** Earlier formats open whole, even if the migration is killed. An unknown one is refused by name.
- **P127/P139** Formats never mix, and no earlier release serves or changes an upgraded store. An impossible upgrade changes nothing. Agents from ced245f on keep working. *An old gateway may still use a linked bucket.*
- **P162** Builds of two levels work together, until an hour after the last upgrade. Earlier ones then refuse to serve.
- **P124/P140/P141** A bucket that was emptied, put back or half copied is neither served nor collected, if one gateway or one member's note remembers more. Old or damaged notes raise no alarm.
- **P143** While a lifecycle rule threatens the store's bucket, only reads go on. *Noticed within 10 s; if rules are unreadable, only expiry is, within three minutes.*

## Linked buckets

- **P51/P52/P122** Reads and copies are never stale or mixed, even beside direct writers. A date names one version. Overwrites fail no download. *The files' clock may be 15 minutes behind at most.*
- **P114** Under an immutable prefix, warm reads need no bucket, and new objects are seen at once.
- **P53/P115** Writes become plain objects, with their conditions, checksums, metadata, tags and encryption, before the answer. Wrong bodies never do.
- **P54** Mayfly deletes nothing unasked, leaves nothing of its own, and changes no bucket's settings.
- **P55** Without that bucket, reads get 503 within 10 s, and writes within 8.
- **P56/P131** Only a link's users reach it, and its readers cannot write. No request leaves the bucket, or changes an immutable prefix.
- **P57/P130** A name is never both a link and a bucket, and the store's own cannot be linked. Changed prefixes make no read stale.
- **P101** A write of unknown fate holds up its key's changes for 60 s at most, and a rebuild all changes. Reads go on.
- **P137** Servers other than S3 are only read, under immutable prefixes. Every write has a condition and a short signature.

## S3, and bounds

- **P58/P59/P60** Listed operations and clients work as on S3, with MD5 ETags and verified checksums. Anything else gets 501 or 400.
- **P61/P62** PUTs of 5 GiB, 10,000 parts and keys of 1,024 bytes work, and refusals reach their clients. Long copies are kept alive. Keys are never paths.
- **P63/P64** Beside 1,000 slow, stalled or vanishing clients, others succeed within 3 s. Nobody fails for being slow. Who stalls is dropped.
- **P160/P161** Users share a full gateway by weight. Only those who flood it get SlowDown, and begun answers finish.
- **P164** Accounts are exact, and no write passes a quota. Reads and deletes go on.
- **P65/P66/P68** Gateways and agents always keep to their memory limits. Idle connections and strangers make room.
- **P67/P118** Scratch files keep to `--scratch-limit`, and end with their process. Their disk's faults refuse only slow writers.
- **P69** An idle fleet costs nothing within 90 minutes, and grows back.
- **P159** Instances cost within a tenth of `--function-budget`, at twice that load, and nothing fails.
- **P70** With `--gateway-cache 0`, bytes are kept only on their way, for 2 s at most.

## Access

- **P71/P72** There is no default key. A key reaches its own buckets and what ACLs grant, within `buckets` and `read_only`. Changed ACLs hold at once, and public ones need `--allow-public-acls`.
- **P73/P144** Nothing signed can be altered. Presigned URLs expire, and those of Version 2 list no bucket.
- **P74/P75/P147** Expiring keys need no catalog or bucket, work everywhere at once, issue none, and never exceed their policies or parents. Policies are enforced whole, salvaged candidates included, or refused.
- **P76** Expired, forged and revoked keys never succeed. Roles go only to their keys and tokens.
- **P77/P132** A changed users file holds within seconds, also for issued keys. Writes are judged again at their commit. *A begun answer may finish. Issued keys outlast new `roles`.*
- **P78** A broken users file is reported, grants nothing, and revokes only what it lacks. Five minutes without any end all keys.
- **P79/P81/P148** An agent lends no rights, hides no write, and uses only proven gateways of its first store. `--trust-local` signs only on loopback, and never for web pages.
- **P80** A ticket gives one key one read's bytes, while its rights last, and 7 days at most.
- **P116** Agents renew keys unnoticed, and answer 503 once revoked.
- **P82/P84** Off loopback, plain links and unprotected admin ports are refused. `--internal-tls` admits no stranger. The admin port refuses other sites, gives no object's bytes, and no names without a login.
- **P83/P85** Instances have no credentials, learn no names, and cannot change the bucket. Logs hold no secrets or presigned URLs.
- **P86/P138** Answers claim only encryption that the bucket has just confirmed.
- **P145** Two minutes after a KMS key is disabled, its objects cannot be read or copied. *Four for a copy made in between.*
- **P117/P150** After `evict`, no gateway or instance serves the object from memory, nor any agent after 4 s. Objects that ask for encryption stay out of the log and catalog.
- **P146** The stack speaks only HTTPS, and only its nodes may change its bucket.

## The operator's tools

- **P87/P88** The bounded access log has one true line a request, and delays none. Lost lines are counted. `usage` and `/metrics/users` add up, to within 5 % of the bill. *A killed gateway loses its last lines.*
- **P89/P119** `status`, the dashboard, logs, metrics and alerts report each listed problem, such as a slow node or an unreachable bucket, just while it lasts. Failed requests are logged with their id and reason.
- **P90** `/healthz` and `/metrics` always answer. `/readyz` fails as listed, and not for an outage of the bucket or Lambda.
- **P91/P92** Beside traffic, `doctor` finds the listed mistakes, and `fsck` finds missing data and proves that a rebuild equals the catalog. `--repair` mends the log.
- **P93/P133** `salvage` needs `--accept-loss`, and takes effect whole or not at all. It changes only what was lost, and guesses nothing. Keys in doubt keep every candidate, and get 403.
- **P142** `restore` needs it too, and accepts an earlier bucket once.
- **P170/P171** A finished backup opens whole, under a new id, as of one moment of its run. An unfinished one spoils none, and delays garbage ten minutes at most. It sends only what is new, and refuses stores, foreign contents and backups of another history.
- **P172** `export` only reads the store, of any format. Each key is written whole, with a version that it had, or reported. Nothing leaves the folder.
- **P94/P136** `warm`, `stat` and `evict` do as they say, and end. A pin outlasts pressure, age and restarts.
- **P95** `provision` can be interrupted and repeated, and deletes only its own functions.
- **P97** Flags win over the environment, and that over the file. Unknown keys are errors.
- **P98** The stack forms a cluster, keeps DNS, passes on users, and drains. The image runs, and `make dist` is reproducible.
- **P99/P120** `make up` and `make test` work on a fresh machine. `cluster.json` appears whole and private once the cluster serves. Objects outlive `mayfly up`, and processes do not.
- **P100** The lab's faults bite, and its counters are true. `mayfly check` fails just for broken promises or too little evidence.
