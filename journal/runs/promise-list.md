Record

The manual had this list until its 148 rows became [44 promises in whole sentences](../../docs/design/promises.md). It is kept as it last stood, with only its links changed,
because the recorder and the journal cite its numbers. [The table at the end](#where-each-promise-is-now) says where each row went.

# What Mayfly promises

All this holds while any node crashes, pauses, is cut off, or returns with an old or empty disk.
Exceptions are italic, or in [the limits](../../docs/limits.md) and [the known issues](../../docs/known-issues.md). An exception to [the five promises](../../docs/design/promises.md#the-five) is a gap to close, and no part of the promise.
[The recorder](../../test/recorder/README.md) and [its runs](promise-checks.md) cite these numbers, so never reuse one. P137 was reused once: in early runs it was about moving a link.

## The job

- **P173** Reads run at memory speed.
- **P174** It serves 400 concurrent pipelines that share objects of 10 MB to 2 GB, reading 25 GB/s and writing 6 at the peak.
- **P175** Of a daily 60 TB, about 3 are hot, across up to 5,000 instances of 1.5 GB, though idle ones are reclaimed after about 10 minutes, 2 to 5 % are killed hourly, and some run twice.
- **P176** Each object is split into data and parity chunks, held by distinct instances.
- **P177** Cold data leaves memory for the bucket, and many instances rebuild lost chunks in parallel.
- **P178** The system is written in Go.

## Durability and order

- **P1/P2/P152** A write is acknowledged only once durable in the bucket, whether direct or witnessed, and survives the loss of every node and disk.
- **P3/P5/P15** Reads, listings, buckets, tags and ACLs are linearizable per key. Acknowledged deletes never reappear.
- **P4/P102** A response is one version, with its own length, ETag, metadata and checksum, or breaks its connection. *Ranges without `If-Match` may mix versions.*
- **P6/P7/P8** A failed write takes effect whole or not at all, once at most, and undoes no later call. A refusal, or a wrong signature, checksum or length, changes nothing. *As on S3, it can undo one if [nothing tells it from a new request](../../docs/design/promises.md#a-write-that-its-client-gave-up).*
- **P9** Conditions on writes, copies and deletes are atomic, also for each key of DeleteObjects.
- **P10/P11** A copy, also in parts, is of one whole version, and outlives its source. One onto itself undoes nothing, and none cuts its source short. *Parts that name their source's ETag, or take all of it, get that.*
- **P213** With `--early-parts`, a part's 200 is no acknowledgement, but its Complete and ListParts through that agent wait until it is durable. Only the agent's death, a refusal or an outage of a minute loses it, and the Complete then fails.
- **P12/P13** Acknowledged parts stay until replaced or closed. Complete takes exactly the named parts, and can be repeated. No upload outlives its end or its bucket.
- **P252** An upload whose start has been answered outlives every node, and never comes back after its end. *[Listings can lack it for a while](../../docs/limits.md#a-new-upload-on-s3), and it can begin in an outage's first second.*
- **P253** An append stores only its new bytes, and changes no copy of its object.
- **P230** Through a mount, an open finds what any machine has closed, and keeps that version. *A replaced version gives ESTALE on a link, or after a separate agent's restart.*
- **P231** A mount's close or fsync returns once the file is durable, or fails. Others see only published states, and a file that was replaced since its open is not overwritten.
- **P254** A mount's call that cannot be answered fails with an errno. It never gives a short file, or a short listing.
- **P240** A page can read an answer, also an error, only as its bucket's CORS rules allow. A change of rules holds at once. *On a link, within 5 s. Not an agent's own errors.*
- **P241** A storage class that can be read at once is told back by reads and listings, and changes nothing else.
- **P14** A listing's pages ascend, name keys rightly, and miss none.
- **P16/P121** No order of writes rests on a clock. *Expiry, dates and linked writes do.* `Last-Modified` is the bucket's clock, at the start of an upload in parts, and is never moved. Expiry counts from the Complete. No condition by date takes one version for another.
- **P17/P105** No instance, even a hostile, revived or duplicate one, and no size of stripes, caches or fleet changes an answer.
- **P18/P151** A node with an old, empty or damaged disk catches up before it votes or answers.
- **P103** Objects in the store's bucket never change, and versions name only durable segments.
- **P104** A command takes effect once, and keeps its outcome through rebuilds.
- **P123** No write is acknowledged beyond a gap in the log, without its bytes, or into a copy of the bucket, unless its gateway and a majority of the members are all led there. No user's setting changes that.
- **P129** A write is refused as late only behind a later attempt, or one that its key signed 2 s later, or 1 s if it is 4 s late. A slow clock costs one attempt on a connection. *Or 22 s, after a jump.*
- **P154** Nobody sees a staged write before it is durable. A rebuild keeps each that was acknowledged or seen, and reports those that it cancels.
- **P179** A write waits for one trip to the bucket, or two if witnessed, and never for instances. An overwrite of over 4 KiB is always witnessed.

## Under faults

- **P19/P111** No fault of instances or Lambda fails a request. Duplicates, rate limits and former owners cost no instance.
- **P255** A host that dies, pauses, is cut off or lies fails no request, and changes no answer.
- **P20/P112** Hot data outlives idle reclaim and losses within its parity, is repaired unread, and returns within 20 s of a read. `--min-instances` stay warm, and used functions active.
- **P113** Recovery writes nothing to the bucket, keeps to its budget, and yields to users.
- **P21/P25/P156** Under the fault of one gateway, member or zone of three, the others serve within 3 s. The victim may fail, but never lies.
- **P22** Through an agent, every read then succeeds, also in mid-stream. *Not after 7 days, nor for a linked file without an ETag.*
- **P23** So does every write, once. *The victim's may get 503 if over 64 MiB, beyond the agent's room, linked, or no longer allowed.*
- **P24** If one node loses the bucket, others serve within 3 s, and agents' writes move within 10 s, or 3 if they can be repeated and it gets no answer at all.
- **P26/P27/P163** Without a catalog majority, answers are 503. With its disks lost, the catalog rebuilds itself, answers within about 10 s at any size, and refuses what it cannot yet answer.
- **P106/P135** One member's fault, or hung disk, costs about a second, and no rebuild. A disk that hangs counts as silent after 3 s. A damaged scratch disk breaks no download. History cannot fill the catalog for good.
- **P28/P29** Without the bucket, writes get 503 within 10 s, and what is in memory is read.
- **P30/P31** With a slow bucket, reads succeed. Writers share it, then get SlowDown, and 70 % of its bandwidth becomes acknowledged writes. *Less beside cold reads or a linked bucket.*
- **P32/P33/P38** Gateways serve within 20 s of a fault's end, and no request hangs for 30 s, at any number of objects.
- **P34/P157** No request or other node's fault crashes a node. Under steady load, no node's memory, descriptors or disk keep growing.
- **P35/P36** An agent's fault harms only its clients. It follows the gateways, and answers 503 within 10 s without any.
- **P37/P96/P110** Draining, joining and rolling upgrades fail no request, and keep memory warm. SIGTERM gives requests 30 s after `--drain-delay`. *Not across formats.*
- **P109** Nodes start in any order. Changing `--max-instances`, the secret or the bucket's name as documented loses nothing.
- **P149** Another agent that dies, stalls or lies costs a read 100 ms at most. Blocks pass encrypted, between one user's agents.
- **P153** A slow node or slow invocations fail no request. After 10 s nobody behind an agent waits for them.
- **P180** New data reaches instances within 2 s (4 with a large cache), and stays for `--window` after its last use.
- **P181** A full fleet shares its memory by weight, and a repeated scan evicts no hot data.
- **P182** An agent leaves a killed gateway at once, a paused one within about 2 s, one without the bucket after 1.5 s for reads, and a slow one after 4 s.
- **P183** An agent's default memory allows about 1,000 connections and 500 downloads, with request heads of 16 KiB and 256 lines.
- **P184** An agent spreads a download over all gateways, shares it between tasks, relays it, and reads ahead. *Not ahead for htslib, or under about 70 MB/s.*
- **P185** Each zone has an equal part of the instances, and agents keep to theirs while it has a ready gateway.
- **P186** Each zone loads the others' new stripes at once, and soon stops if nobody reads there. *With a large cache, bytes beyond 192 MiB wait only 30 s.*
- **P187** With `--spot-notices`, a gateway drains on EC2's notice.

## The catalog, the bucket and garbage

- **P39/P108/P126** A node with the wrong bucket, catalog or number of servers changes nothing, and exits. One wrong catalog address is skipped. A bucket without an id takes no writes.
- **P40/P107** A second catalog never serves beside the first. Members with other names, addresses or another secret need `--old-catalog-stopped`, and are refused even with it while the first lives and reaches the bucket. A replaced catalog cannot append.
- **P41/P42/P125** One lost or damaged object of the log or a checkpoint costs nothing, and is repaired in about 10 s. After more, answers are right or 503, nothing is swept, and putting them back loses nothing. *Not an entry of the last second before a crash, if no member's note has it.*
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
- **P188** Only disk limits the number of objects, at 200 bytes each, plus inline data and 16 bytes for each part. Memory does not grow with it.
- **P189** A directory bucket, and versitygw with `--sidecar`, are refused.

## Linked buckets

- **P51/P52/P122** Reads and copies are never stale or mixed, even beside direct writers. No request waits for a date. Overwrites fail no download. *The files' clock may be 15 minutes behind at most.*
- **P114** Under an immutable prefix, warm reads need no bucket, and new objects are seen at once. *The prefix is declared for tags, storage class and lifecycle too.*
- **P53/P115** Writes become plain objects, with their conditions, checksums, metadata, tags and encryption, before the answer. Wrong bodies never do.
- **P54** Mayfly deletes nothing unasked, leaves nothing of its own, and changes no bucket's settings.
- **P55** Without that bucket, reads get 503 within 10 s, and writes within 8.
- **P56/P131** Only a link's users reach it, and its readers cannot write. No request leaves the bucket, or changes an immutable prefix.
- **P57/P130** A name is never both a link and a bucket, and the store's own cannot be linked. Changed prefixes make no read stale.
- **P101** A write of unknown fate holds up its key's changes for 60 s at most, and a rebuild all changes. Reads go on.
- **P137** Servers other than S3 are only read, under immutable prefixes. Every write has a condition and a short signature.
- **P190** A change that loses a race is sent again.
- **P191** Links change within seconds, without a restart. A broken file grants nothing, and still revokes.
- **P192** Requester Pays and anonymous links work. Versions, Object Lock, SSE-C and DeleteBucket are refused.

## S3, and bounds

- **P58/P59/P60** Listed operations and clients work as on S3, with MD5 ETags and verified checksums. Anything else gets 501 or 400.
- **P61/P62** PUTs of 5 GiB, 10,000 parts and keys of 1,024 bytes work, and refusals reach their clients. Long copies are kept alive. Keys are never paths.
- **P63/P64** Beside 1,000 slow, stalled or vanishing clients, others succeed within 3 s. Nobody fails for being slow. Who stalls is dropped.
- **P250** A read through an agent that finds its gateway full takes the same version's bytes from the bucket.
- **P251** An agent's cache on disk is never stale, lends no rights, and outlasts any damage to its files.
- **P160/P161** Users share a full gateway by weight. Only those who flood it get SlowDown, and begun answers finish.
- **P164** Accounts are exact, and no write passes a quota. Reads and deletes go on.
- **P65/P66/P68** Gateways and agents keep to their memory limits, whatever clients or the bucket do. A gateway never holds an object whole. It takes 16,384 connections, and idle ones and strangers make room.
- **P67/P118** Scratch files keep to `--scratch-limit`, and end with their process. Their disk's faults refuse only slow writers.
- **P69** An idle fleet costs nothing within 90 minutes, and grows back.
- **P159** Instances cost within a tenth of `--function-budget`, at twice that load, and nothing fails.
- **P70** With `--gateway-cache 0`, bytes are kept only on their way, for 2 s at most, unless an agent has a cache on disk.
- **P193** Hadoop and Spark work through an agent with `--trust-local`.
- **P194** A copy moves no bytes, keeps its ETag and parts, and may exceed 5 GiB. *Not with a new checksum, an encryption or a link.* A copy in parts of a whole object stores none either. A rename changes both keys at once, and once for each client token.
- **P195** Headers over 8 KiB, metadata over 2 KiB, XML over 6 MiB and lengthless uploads over 1 MiB get their named errors.

## Access

- **P71/P72** There is no default key. A key reaches its own buckets and what ACLs grant, within `buckets` and `read_only`. Changed ACLs hold at once, and public ones need `--allow-public-acls`.
- **P73/P144** Nothing signed can be altered. Presigned URLs expire, and those of Version 2 list no bucket.
- **P74/P75/P147** Expiring keys need no catalog or bucket, work everywhere at once, issue none, and never exceed their policies or parents. Policies are enforced whole, salvaged candidates included, or refused.
- **P76** Expired, forged and revoked keys never succeed. Roles go only to their keys and tokens.
- **P77/P132** A changed users file holds within seconds, also for issued keys. Writes are judged again at their commit. *A begun answer may finish.*
- **P78** A broken users or links file is reported, and grants nothing. A right ends unless a readable entry still gives it, and untouched entries go on. Five minutes without the file end all its rights.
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

- **P87/P88** The bounded access log has one true line a request, and delays none. Lost lines are counted. `usage` and `/metrics/users` add up, to within 5 % of the bill. *A killed gateway loses its last lines, and the line of an early part tells how its first try ended.*
- **P89/P119** `status`, the dashboard, logs, metrics and alerts report each listed problem, such as a slow node or an unreachable bucket, just while it lasts. Failed requests are logged with their id and reason.
- **P256** `mayfly report` counts a run's bytes, waits and costs, estimates those of plain S3, and names what it has missed.
- **P90** `/healthz` and `/metrics` always answer. `/readyz` fails as listed, and not for an outage of the bucket or Lambda.
- **P91/P92** Beside traffic, `doctor` finds the listed mistakes, and `fsck` finds missing data and proves that a rebuild equals the catalog. `--repair` mends the log.
- **P93/P133** `salvage` needs `--accept-loss`, and takes effect whole or not at all. It changes only what was lost, and guesses nothing. Keys in doubt keep every candidate, and get 403.
- **P142** `restore` needs it too, and accepts an earlier bucket once.
- **P170/P171** A finished backup opens whole, under a new id, as of one moment of its run. An unfinished one spoils none, and delays garbage ten minutes at most. It resumes, sends only what is new, verifies that and every older byte in turn, and refuses stores, foreign contents and backups of another history.
- **P172** `export` only reads the store, of any format. Each key is written whole, with a version that it had, or reported. Nothing leaves the folder.
- **P196** `export` resumes, deletes nothing, and keeps headers, metadata and tags. *Not ACLs.*
- **P212** An opened backup, or an accepted restore, runs no lifecycle rule until `mayfly lifecycle resume`, and `status` says so. No command erases or overwrites what it did not make.
- **P197** A backup refuses weaker encryption, or a store that has lost bytes, and needs 2 GB of memory at most.
- **P94/P136** `warm`, `stat` and `evict` do as they say, and end. A pin outlasts pressure, age and restarts.
- **P95** `provision` can be interrupted and repeated, and deletes only its own functions.
- **P97** Flags win over the environment, and that over the file. Unknown keys are errors.
- **P98** The stack forms a cluster, keeps DNS, passes on users, and drains. The image runs, and `make dist` is reproducible.
- **P99/P120** `make up` and `make test` work on a fresh machine. `cluster.json` appears whole and private once the cluster serves. Objects outlive `mayfly up`, and processes do not.
- **P100** The lab's faults bite, and its counters are true. `mayfly check` fails just for broken promises or too little evidence.

## Deployment, and the lab

- **P198** `gateways_wanted` gateways stay under 55 % utilisation, even when one dies.
- **P199** 24 gateways of 8 cores, 16 GB and 25 Gbit/s (30 in three zones) carry the peak, and 5,000 instances hold 5.4 TB.
- **P200** At a fifth of the peak, it is as fast as [the README](../../README.md#how-fast) says.
- **P201** The peak costs about $100 an hour, up to half more in three zones, and an idle store $48 a day.
- **P202** The Helm chart places a member in each zone and an agent on every node, replaces pods in turn, and keeps plain HTTP on the node.
- **P203** Its Secrets outlast the release, and changed users apply in a minute or two.
- **P204** Nextflow runs with the given settings on AWS Batch and Kubernetes. A Batch machine whose agent finds no gateway powers off. *Not Fargate.*
- **P205** Five steps set up a cluster on one's own machines.
- **P206** The lab's names are never renamed or dropped.
- **P207** Its object server syncs, waits 30 to 80 ms, and takes 3,500 writes and 5,500 reads a second per prefix.
- **P208** Its instances are frozen between calls, reclaimed after 8 to 12 idle minutes, killed at 3.5 % and duplicated at 2 % an hour, wake in 13 ms, and send 75 MB/s.
- **P209** `make planted` fails unless each planted bug is caught, and the commit protocol passes 10,000 simulated seeds.
- **P210** Benchmarks check every byte, fail for a wrong answer or a failed operation, and touch only keys that they made.
- **P211** The example pipeline calls the same variants on Mayfly as on local files, while instances are killed.

## Where each promise is now

A plain number is one of [today's promises](../../docs/design/promises.md). Rows that were only a description, a price or a fact of the lab are in the page that is linked.
For a Q-number, [the list of 505ead59](all-promises-at-505ead59.md) gives the P-number or the guide.

| old | now |
| --- | --- |
| P1/P2/P152 | 1 |
| P3/P5/P15 | 2 and 3 |
| P4/P102 | 2 |
| P6/P7/P8 | 3 and 6 |
| P9 | 7 |
| P10/P11 | 8 |
| P12/P13 | 9 |
| P14 | 10 |
| P16/P121 | 7, and [answers that need a clock](../../docs/design/promises.md#answers-that-need-a-clock) |
| P17/P105 | 4 |
| P18/P151 | 13 |
| P19/P111 | 4 and 12 |
| P20/P112 | 12 and 24 |
| P21/P25/P156 | 13 |
| P22 | 14 |
| P23 | 14, and [the agent](../../docs/guide/agent.md#what-a-client-sees-when-something-fails) for the writes that it cannot repeat |
| P24 | 15 |
| P26/P27/P163 | 20 |
| P28/P29 | 5 and 21 |
| P30/P31 | 21 |
| P32/P33/P38 | 22 |
| P34/P157 | 22 and 25 |
| P35/P36 | 17 |
| P37/P96/P110 | 40 |
| P39/P108/P126 | 27 |
| P40/P107 | 27 |
| P41/P42/P125 | 28 |
| P43 | 28 |
| P44 | 25 |
| P45/P50 | 27 |
| P46/P128 | 30 |
| P47/P134 | 30 |
| P48/P158 | 31 |
| P49/P155 | 40 |
| P51/P52/P122 | 32 |
| P53/P115 | 33 |
| P54 | 34 |
| P55 | 32 and 33 |
| P56/P131 | 34 |
| P57/P130 | 32 and 34 |
| P58/P59/P60 | 10 |
| P61/P62 | 10, and [the differences](../../docs/guide/s3-compatibility.md#differences) for long copies |
| P63/P64 | 18 |
| P65/P66/P68 | 25 |
| P67/P118 | 25 |
| P69 | 26 |
| P70 | 25 |
| P71/P72 | 35 and 36 |
| P73/P144 | 35 |
| P74/P75/P147 | 35 |
| P76 | 35 |
| P77/P132 | 36 |
| P78 | 36 |
| P79/P81/P148 | 37 |
| P80 | 37 |
| P82/P84 | 38 |
| P83/P85 | 38 |
| P86/P138 | 39 |
| P87/P88 | 43, and [the access log](../../docs/guide/audit.md#the-access-log) and [early parts](../../docs/guide/agent.md#early-parts) for the exceptions |
| P89/P119 | 43 |
| P90 | 43 |
| P91/P92 | 43 |
| P93/P133 | 42 |
| P94/P136 | 42 |
| P95 | 42 |
| P97 | [every flag](../../docs/guide/configure.md) |
| P98 | 44 |
| P99/P120 | 44, and [the lab](../../docs/testing/lab.md#mayfly-up) |
| P100 | [the lab](../../docs/testing/lab.md#the-lab-api) and [the checker](../../docs/design/promises.md#the-checker) |
| P101 | 33 |
| P103 | 28 |
| P104 | 3 |
| P106/P135 | 13 and 25 |
| P109 | 40 |
| P113 | 12 |
| P114 | 32 |
| P116 | 37 |
| P117/P150 | 39 |
| P123 | 29 |
| P124/P140/P141 | 29 |
| P127/P139 | 40 |
| P129 | [a write that its client gave up](../../docs/design/promises.md#a-write-that-its-client-gave-up), under 6 |
| P137 | 33, and the sentence before 32 |
| P142 | 42 |
| P143 | 29 |
| P145 | 39 |
| P146 | 38 |
| P149 | 17 and 37 |
| P153 | 16 |
| P154 | 1 and 20 |
| P159 | 26 |
| P160/P161 | 19 |
| P162 | 40 |
| P164 | 26 |
| P170/P171 | 41 |
| P172 | 41 |
| P173 | 23 |
| P174 | 23 |
| P175 | 23 |
| P176 | 24 |
| P177 | 24 |
| P178 | a description, in [the architecture](../../docs/architecture.md) |
| P179 | 23 |
| P180 | 24 |
| P181 | 24 |
| P182 | 14 to 16 |
| P183 | [running an agent](../../docs/guide/agent.md#running-an-agent) |
| P184 | 23 |
| P185 | 24 |
| P186 | 24, and [zones](../../docs/guide/scaling.md#zones) |
| P187 | 40 |
| P188 | 25, and [the catalog](../../docs/guide/catalog.md#disk-and-memory) for the sizes |
| P189 | 27 |
| P190 | 33 |
| P191 | 34 and 36 |
| P192 | [linked buckets](../../docs/guide/linked-buckets.md) |
| P193 | 10 |
| P194 | 7 and 8, and [the differences](../../docs/guide/s3-compatibility.md#differences) |
| P195 | [the limits of requests](../../docs/guide/s3-compatibility.md#limits), under 10 |
| P196 | 41, and [export](../../docs/guide/export.md) |
| P197 | 41, and [backups](../../docs/guide/backup.md) for the memory |
| P198 | [scaling the gateways](../../docs/guide/deploy.md#7-scaling-the-gateways) |
| P199 | [scaling](../../docs/guide/scaling.md) |
| P200 | [the results](../../docs/results.md), under 23 |
| P201 | [cost](../../docs/guide/cost.md) |
| P202 | [Kubernetes](../../docs/guide/kubernetes.md), under 44 |
| P203 | [its Secrets](../../docs/guide/kubernetes.md#secrets), under 44 |
| P204 | [Nextflow](../../docs/guide/nextflow.md), under 44 |
| P205 | [stand-ins](../../docs/guide/stand-ins.md) and [hosts](../../docs/guide/hosts.md), under 44 |
| P206 | [the lab](../../docs/testing/lab.md) |
| P207 | [the stand-ins](../../docs/testing/lab.md#the-stand-ins) |
| P208 | [the stand-ins](../../docs/testing/lab.md#the-stand-ins) and [the scheduler](../../lab/fakelambda/README.md) |
| P209 | [the checker](../../docs/design/promises.md#the-checker) |
| P210 | [the benchmarks](../../docs/testing/benchmarks.md) |
| P211 | [the example](../../examples/variant-calling/README.md) |
| P212 | 31 and 42 |
| P213 | 1, and [early parts](../../docs/guide/agent.md#early-parts) |
| P230 | 11, and [the mount](../../docs/guide/mount.md) for ESTALE |
| P231 | 11 |
| P240 | 10, and [CORS](../../docs/guide/s3-compatibility.md#cors) |
| P241 | [storage classes](../../docs/guide/s3-compatibility.md#storage-classes), under 10 |
| P250 | 19 |
| P251 | 37 |
| P252 | 5 and 9 |
| P253 | 8 |
| P254 | 11 |
| P255 | 4 and 12 |
| P256 | 43 |
