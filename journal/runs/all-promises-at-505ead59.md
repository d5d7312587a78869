Record

# What Mayfly promises at 505ead59

Each row is one promise of the brief, the documents or `--help`. A source is a path and its heading. *Italics* are exceptions that the documents state.
P-numbers are those of docs/testing/promise-list.md, which may lack a row's figures; "-" means that it lacks the promise.

## The brief

Q1 to Q6 hold "while instances crash, pause, restart or are cut off". The brief allows no exception. Those that the documents make are in the later tables.

|no.|promise|source|list|
|---|---|---|---|
|Q1|A write is acknowledged only after its chunks are durable in the object store.|brief, promise 1|P1|
|Q2|Acknowledged data survives the loss of every instance at once.|brief, promise 1|P2|
|Q3|Reads are linearizable per key: after a write is acknowledged, every read returns that version or a newer one, never a mix of versions.|brief, promise 2|P3/P4|
|Q4|An acknowledged delete never reappears.|brief, promise 3|P5|
|Q5|Losing instances may slow reads, which then fall back to the object store, but does not fail them.|brief, promise 4|P19|
|Q6|If the object store is unreachable, new writes are refused rather than acknowledged.|brief, promise 5|P28|
|Q7|Reads run at memory speed.|brief, opening|-|
|Q8|The store grows and shrinks with demand.|brief, opening|P69|
|Q9|It serves 400 concurrent pipelines that share objects of 10 MB to 2 GB, reading 25 GB/s and writing 6 GB/s at peak.|brief, customer|-|
|Q10|Of a daily 60 TB, about 3 TB is hot, across up to 5,000 instances of 1.5 GB, though idle ones are reclaimed after about 10 minutes, 2 to 5 % are killed hourly, and some run twice.|brief, platform|-|
|Q11|Each object is split into data and parity chunks, held by distinct instances.|brief, design|-|
|Q12|Generation numbers keep a revived or duplicate instance from serving stale chunks, also during churn.|brief, zombie duplicates|P17|
|Q13|A sliding window moves cold data to the object store, and many recovery instances rebuild lost chunks in parallel.|brief, design|-|
|Q14|The store withstands 400 instances vanishing within a minute after a lull, with 3,500 PUT/s per prefix.|brief, reclaim storms|P19/P113|
|Q15|It withstands writes that arrive faster than the object store drains them.|brief, spill backlog|P30/P31|
|Q16|The system itself is written in Go.|brief, closing|-|

## Durability and order

These hold while any node crashes, pauses, is cut off, or returns with an old or empty disk.

|no.|promise|source|list|
|---|---|---|---|
|Q17|A write is seen or acknowledged only once its bytes and log entry are durable in the bucket, and survives the loss of every node and disk. *Not after a restore under running nodes, on a server that does not sync, or if S3 loses a new segment and the catalog is lost within 0.2 s.*|docs/design/promises.md#the-five; docs/limits.md#the-bucket|P1/P2/P152/P154|
|Q18|Reads, HEAD, listings, buckets, tags, ACLs and "not found" are linearizable per key, on any gateway. *A catalog falsely declared stopped can serve stale reads.*|docs/design/promises.md#the-five; docs/limits.md#nodes-and-clients|P3/P15|
|Q19|A response is one version, with its own length, ETag, metadata and checksum, or breaks its connection. *Ranges without `If-Match` may mix versions.*|docs/guide/s3-compatibility.md#clients; docs/testing/promise-list.md#durability-and-order|P4/P102|
|Q20|An acknowledged delete never reappears. *Salvage, a restore, or a late write that nothing tells from a new one can revive it.*|docs/design/promises.md#the-five; docs/limits.md#the-bucket|P5|
|Q21|A failed write takes effect whole or not at all, and every command at most once, with the same outcome after a rebuild.|docs/design/promises.md#a-write-that-its-client-gave-up; docs/design/format.md#ordering-rules|P7/P104|
|Q22|A refusal, or a wrong signature, checksum or length, changes nothing.|docs/testing/promise-list.md#durability-and-order|P7/P8|
|Q23|An abandoned write never undoes a later acknowledged call if its client hung up or is unreachable, a later attempt reached the log (about 500,000 are remembered), or the same key signed that call 2 s later (Go SDK: 3 s). *Otherwise, as behind a proxy, it can; htslib's and presigned dates say nothing.*|docs/design/promises.md#a-write-that-its-client-gave-up|P6|
|Q24|A client with a slow clock and a shared key gets at most one 503 on a new connection. *22 s after a jump; behind a proxy it can stay refused.*|docs/design/promises.md#a-write-that-its-client-gave-up; docs/limits.md#nodes-and-clients|P129|
|Q25|Conditions on writes, copies, deletes and each key of DeleteObjects are atomic.|docs/testing/promise-list.md#durability-and-order|P9|
|Q26|A copy is of one whole version and outlives its source; one onto itself undoes nothing. *Parts that name their source's ETag, or take all of it, get that.*|docs/testing/promise-list.md#durability-and-order|P10/P11|
|Q27|Acknowledged parts stay until replaced or closed, Complete takes exactly those named and can be repeated, and no upload outlives its end or bucket.|docs/testing/promise-list.md#durability-and-order|P12/P13|
|Q28|A listing's pages ascend, name keys rightly, and miss none.|docs/testing/promise-list.md#durability-and-order|P14|
|Q29|No order of writes rests on a clock. *Expiry, dates and linked writes do.*|docs/design/promises.md#answers-that-need-a-clock|P16|
|Q30|No instance, even a hostile one, and no stripe, cache or fleet size changes an answer. *Tags have 96 bits, but 32 before format 4.*|docs/guide/security.md#inside-the-cluster|P17/P105|
|Q31|Stored bytes never change, and versions name only durable segments.|docs/design/format.md#ordering-rules|P103|
|Q32|No write is acknowledged beyond a gap in the log, or into a copy of the bucket. *Unless gateway and leader are both led there; with `--backing-is-s3`, one suffices.*|docs/limits.md#the-bucket; docs/testing/promise-list.md#durability-and-order|P123|
|Q33|A write waits for one trip to the bucket (two if witnessed), and never for instances.|docs/architecture.md#a-write|-|

## Under faults

Where faults overlap, the weaker row applies. *On overloaded cores, requests can fail or stall for over 3 s with no node at fault* (docs/known-issues.md).

|no.|promise|source|list|
|---|---|---|---|
|Q34|Under any faults of instances or Lambda, all reads and writes succeed, also in mid-stream.|docs/design/promises.md#what-holds-and-how-soon|P19/P111|
|Q35|Hot data is back in memory within 20 s of being read.|docs/design/promises.md#what-holds-and-how-soon|P20|
|Q36|New data reaches instances within 2 s (4 with a large cache), and stays for `--window`, 60 minutes, after its last use.|docs/architecture.md#a-write; docs/architecture.md#the-life-of-memory|-|
|Q37|Hot data outlives idle reclaim and four losses in a stripe (*two in an upload's later parts*), and is repaired unread; `--min-instances` stay warm.|docs/architecture.md#words; docs/testing/promise-list.md#under-faults|P20/P112|
|Q38|Recovery writes nothing to the bucket, keeps to `--recovery-reads` (3,000 a second), and yields to users.|docs/guide/configure.md#tuning|P113|
|Q39|Under one gateway's or member's fault, requests succeed elsewhere within 3 s, and the victim never lies. *Some linked requests stall longer.*|docs/design/promises.md#what-holds-and-how-soon; docs/known-issues.md#known-issues|P21/P25|
|Q40|If one node loses the bucket, others serve within 3 s, and agents move writes within 10 s.|docs/design/promises.md#what-holds-and-how-soon|P24|
|Q41|A slow gateway, member or Lambda fails no request; after 10 s nobody behind an agent waits for it, and `status` names it. *A contested linked copy can get 503.*|docs/design/promises.md#what-holds-and-how-soon; docs/limits.md#linked-buckets|P153|
|Q42|Beside 1,000 slow or vanishing clients on a gateway, others succeed within 3 s. *5 s before Linux 6.15; about 10 s without a scratch disk.*|docs/design/promises.md#what-holds-and-how-soon; docs/known-issues.md#known-issues|P63|
|Q43|A full gateway is shared by weight (0.01 to 1000), only requests beyond a share get SlowDown, and begun answers finish.|docs/design/promises.md#what-holds-and-how-soon|P160/P161|
|Q44|A full fleet shares its memory by weight, and a repeated scan evicts no hot data.|CHANGELOG.md#added|-|
|Q45|Without a catalog majority, every answer is 503, never stale.|docs/design/promises.md#what-holds-and-how-soon|P26|
|Q46|Without the bucket, writes get 503 within 10 s, and reads succeed for what is in memory, else get 503.|docs/design/promises.md#what-holds-and-how-soon|P28/P29|
|Q47|With a slow bucket, reads succeed. *Not if it cannot send each 160 kB within 28 s; over 50 stalled objects hold up others.*|docs/design/promises.md#what-holds-and-how-soon; docs/known-issues.md#known-issues|P30|
|Q48|Writers then slow down and get SlowDown, and 70 % of its bandwidth becomes acknowledged writes. *Less beside cold reads or linked buckets, or under about 4 MB/s per gateway.*|docs/design/promises.md#what-holds-and-how-soon; docs/known-issues.md#known-issues|P30/P31|
|Q49|Every gateway serves within 20 s of a fault's end, at any number of objects. *25 s for large writes after hung uploads.*|docs/design/promises.md#what-holds-and-how-soon; docs/known-issues.md#known-issues|P32/P38|
|Q50|No request hangs for 30 s without progress.|docs/design/promises.md#what-holds-and-how-soon|P33|
|Q51|Gateways (2 GB) and agents (256 MB, plus 512 MiB of blocks) keep to their memory limits throughout.|docs/design/promises.md#what-holds-and-how-soon; docs/guide/configure.md#mayfly-agent|P65/P66|
|Q52|No request or other node's fault crashes a node, and under steady load no memory, descriptors or disk keep growing.|docs/testing/promise-list.md#under-faults|P34/P157|
|Q53|Without traffic there is no instance and no bill for any within 90 minutes, and the fleet grows back.|docs/design/promises.md#what-holds-and-how-soon|P69|

## Catalog, bucket and garbage

|no.|promise|source|list|
|---|---|---|---|
|Q54|One member's fault or hung disk costs about a second and no rebuild; one with an old or damaged disk catches up before answering.|docs/guide/catalog.md#the-members|P18/P106/P135/P151|
|Q55|With two or all members' disks lost, the catalog rebuilds itself, loses nothing, and answers within about 10 s at any size. *Just after a return from a copy of the bucket, it waits for the operator.*|docs/guide/catalog.md#the-members; CHANGELOG.md#changed; docs/known-issues.md#known-issues|P27/P163|
|Q56|Only disk limits the number of objects, at 200 bytes each plus inline data up to 4 KiB; memory does not grow with it.|docs/guide/catalog.md#disk-and-memory|-|
|Q57|At 80 % of `--disk-limit`, or of free space less 1 GiB, new objects get 507, while reads and deletes go on. *Members crash if another program keeps their disks full.*|docs/guide/catalog.md#disk-and-memory|P44|
|Q58|A node with the wrong bucket, catalog or number of servers changes nothing and exits with the reason; one whose bucket turns up empty refuses writes.|docs/guide/catalog.md#the-wrong-bucket-or-a-second-catalog|P39/P108/P126|
|Q59|A second catalog is refused without `--old-catalog-stopped`, and a replaced one cannot append.|docs/guide/catalog.md#the-members; docs/design/format.md#a-catalog-that-was-replaced|P40/P107|
|Q60|One lost or damaged object of the log or a checkpoint costs nothing, and is repaired in about 10 s.|docs/testing/promise-list.md#the-catalog-the-bucket-and-garbage|P42/P125|
|Q61|With both copies lost, answers are right or 503, and putting one back loses nothing. *Not for an entry of the last second before a crash.*|docs/design/promises.md#what-holds-and-how-soon; docs/testing/promise-list.md#the-catalog-the-bucket-and-garbage|P41|
|Q62|The log stays short, with a checkpoint every 20,000 to 50,000 commands, and always replays to the same state.|docs/design/format.md#a-checkpoint|P43|
|Q63|A bucket that was emptied, put back or half copied is neither served nor collected, and gateways stop within about 10 s. *Unless no gateway or member's note remembers more.*|docs/limits.md#the-bucket|P124/P140/P141|
|Q64|Other S3 servers work, those that ignore conditions or checksums get no commit, and no garbled body is acknowledged. *One that refuses to create an absent key stops the log.*|docs/guide/deploy.md#1-the-bucket; docs/limits.md#the-bucket|P45/P50|
|Q65|A directory bucket, and versitygw with `--sidecar`, are refused.|CHANGELOG.md#fixed; docs/guide/stand-ins.md#other-servers-and-faults|-|
|Q66|Writes are refused within 10 s of a lifecycle rule that would expire or archive the store's objects. *If rules are unreadable, only expiry is noticed, within three minutes.*|docs/guide/deploy.md#1-the-bucket; docs/testing/promise-list.md#the-catalog-the-bucket-and-garbage|P143|
|Q67|Garbage is never taken from under a read, copy or write. *A long-silent writer is refused; a firewalled gateway may fail reads of replaced objects.*|docs/design/format.md#ordering-rules; docs/limits.md#nodes-and-clients|P46/P128|
|Q68|Replaced bytes leave the bucket within seconds of their last read, and crashed writes' in sweeps, five minutes to a day apart. *A silent gateway holds up older garbage for six hours.*|docs/guide/catalog.md#garbage-and-lifecycle-rules|P47/P134|
|Q69|The sweep stops and alerts if over a tenth of segments look unreferenced, or the catalog lacks objects.|docs/guide/catalog.md#garbage-and-lifecycle-rules|P47/P134|

## Agents and relays

|no.|promise|source|list|
|---|---|---|---|
|Q70|Through an agent every read survives a gateway's fault within 3 s, also in mid-stream, as one version. *Not after 7 days, for linked files without an ETag, or for a paused agent's deleted key if all gateways die in its first second.*|docs/design/promises.md#what-holds-and-how-soon; docs/known-issues.md#known-issues|P22|
|Q71|An agent repeats a write whose gateway fails, and it takes effect once. *503 if over 64 MiB, beyond half of `--block-memory`, linked, or no longer allowed.*|docs/guide/agent.md#what-a-client-sees-when-something-fails|P23|
|Q72|A write that an agent answered with 503 never takes effect after a later acknowledged change.|docs/guide/agent.md#what-a-client-sees-when-something-fails|P6|
|Q73|An agent leaves a killed gateway at once, a paused one within about 2 s, one without the bucket after 1.5 s for reads, and a slow one after 4 s.|docs/guide/agent.md#what-a-client-sees-when-something-fails|-|
|Q74|An agent follows the gateways; with none, requests get 503 within 10 s, its log says why, and begun downloads close after about 5 s.|docs/guide/agent.md#what-a-client-sees-when-something-fails|P36/P119|
|Q75|An agent keeps nothing on disk, and its fault breaks only its own running requests.|docs/guide/agent.md#running-an-agent|P35|
|Q76|Its default memory allows about 1,000 connections and 500 downloads, with request heads of 16 KiB and 256 lines.|docs/guide/agent.md#running-an-agent|-|
|Q77|An agent uses only proven gateways of one store, lends no rights, and hides no write.|docs/guide/agent.md#running-an-agent; docs/guide/security.md#agents|P79/P81/P148|
|Q78|An agent spreads a download over all gateways, shares it between tasks, relays it to other agents, and reads ahead. *No read-ahead for htslib, or under about 70 MB/s.*|docs/guide/agent.md#running-an-agent; docs/guide/agent.md#crowds|-|
|Q79|Relayed blocks pass encrypted between one user's agents, and are checked; another agent that dies, stalls or lies costs 100 ms at most.|docs/guide/agent.md#crowds; docs/design/promises.md#what-holds-and-how-soon|P149|
|Q80|`--trust-local` signs only on loopback, refuses web pages, keeps checksums, and never signs presigned, STS or expiring-key requests again.|docs/guide/agent.md#signing-for-local-callers|P79|
|Q81|A ticket gives one read's bytes for 15 minutes to 6 hours, prolonged to 7 days, and ends with either key or its right.|docs/guide/security.md#agents|P80|
|Q82|An agent renews expiring keys unnoticed, answers 503 once revoked, and sends tokens over plain HTTP only to loopback.|docs/guide/identities.md#the-agent|P116|

## Zones

|no.|promise|source|list|
|---|---|---|---|
|Q83|With one zone of three lost, the others serve within 3 s, and keep their memory.|docs/design/promises.md#what-holds-and-how-soon; docs/guide/scaling.md#zones|P156|
|Q84|Each zone has an equal part of the instances, and agents keep to their zone while it has a ready gateway.|docs/architecture.md#zones; docs/guide/scaling.md#zones|-|
|Q85|Each zone loads the others' new stripes from the bucket at once, and soon stops if nobody reads there. *With a large cache, bytes beyond 192 MiB wait only 30 s.*|docs/guide/scaling.md#zones|-|
|Q86|With `--spot-notices`, a gateway drains on EC2's notice.|docs/guide/configure.md#mayfly-gateway|-|

## Linked buckets

|no.|promise|source|list|
|---|---|---|---|
|Q87|A linked read or copy is never stale or mixed, even beside direct writers, and a date names one version. *A just-written object waits up to 1.2 s; the files' clock may lag 15 minutes at most.*|docs/guide/linked-buckets.md#reads|P51/P52/P122|
|Q88|A download finishes its version if the object is replaced. *Unless its gateway dies; a copy gets 503 after ten replacements or 10 s.*|docs/guide/linked-buckets.md#reads; docs/limits.md#linked-buckets|P52|
|Q89|Without the linked bucket, reads get 503 within 10 s, and writes within 8.|docs/testing/promise-list.md#linked-buckets|P55|
|Q90|Under an immutable prefix, writes are refused, new objects show at once, and warm reads outlast an outage. *Not for six minutes after prefixes change, or behind a Complete of unknown fate.*|docs/guide/linked-buckets.md#immutable-prefixes; docs/limits.md#linked-buckets|P114/P131|
|Q91|A write becomes a plain object, with its conditions, checksums, metadata, tags and encryption, before the answer; a wrong body never does.|docs/guide/linked-buckets.md#writes; docs/testing/promise-list.md#linked-buckets|P53/P115|
|Q92|A failed write undoes no later one: each has a lock, a condition and a signature of 20 s. *This rests on S3's own time limits.*|docs/guide/linked-buckets.md#a-write-that-failed-undoes-no-later-one|P6/P137|
|Q93|A write of unknown fate holds up only its key's changes, for 60 s at most, and a rebuild all changes. *So does a gateway that fails before freeing the key.*|docs/guide/linked-buckets.md#a-write-that-failed-undoes-no-later-one|P101|
|Q94|A change that loses a race is sent again. *A PUT over 256 MiB gets SlowDown, and a Complete may get 409.*|docs/guide/linked-buckets.md#a-write-that-failed-undoes-no-later-one|-|
|Q95|Mayfly deletes nothing unasked, leaves nothing of its own, and changes no setting or ACL.|docs/testing/promise-list.md#linked-buckets|P54|
|Q96|Only `users` write, `readers` only read, nobody else sees the bucket, and no key leads out of it.|docs/guide/linked-buckets.md#link-a-bucket|P56/P131|
|Q97|A name is never both link and bucket, the store's own cannot be linked, and changed prefixes make no read stale.|docs/testing/promise-list.md#linked-buckets|P57/P130|
|Q98|Servers other than Amazon S3 are only read, under immutable prefixes.|docs/guide/linked-buckets.md#link-a-bucket|P137|
|Q99|Links change within seconds without a restart, and a broken file grants nothing but still revokes. *A link dropped in the upgrade from 11bfd11 keeps its name.*|docs/guide/linked-buckets.md#link-a-bucket; docs/known-issues.md#known-issues|-|
|Q100|Requester Pays and anonymous links work; versions, Object Lock, SSE-C and DeleteBucket are refused.|docs/guide/linked-buckets.md#link-a-bucket; docs/guide/linked-buckets.md#writes|-|

## S3 protocol and bounds

|no.|promise|source|list|
|---|---|---|---|
|Q101|The listed operations behave as on Amazon S3, and everything else gets 501 and changes nothing. *See "Differences".*|docs/guide/s3-compatibility.md#operations|P58/P59|
|Q102|The AWS CLI 2.9 and 2.36, s5cmd, boto3, s3fs, zarr, pyarrow, the Go SDK, rclone, s3cmd, samtools, bcftools, tabix and snakemake work unmodified.|docs/guide/s3-compatibility.md#clients|P58|
|Q103|Hadoop and Spark work through an agent with `--trust-local`.|CHANGELOG.md#fixed|-|
|Q104|Nothing that could cost data or rights is ignored: unknown parameters and headers on a change get 501, and unreadable or doubled ones 400.|docs/guide/s3-compatibility.md#what-is-not-understood|P59|
|Q105|ETags are MD5s, and every checksum that is sent is verified.|docs/guide/s3-compatibility.md#operations|P60|
|Q106|`Last-Modified` follows the bucket's clock and never goes back, and a doubtful date gets the object, 412 or 501. *A client's own time can miss a write of that second.*|docs/guide/s3-compatibility.md#dates|P16/P121|
|Q107|A copy in parts gets 412 if it would join two versions, cut one short, or overwrite its own changed key. *Linked uploads get 501 beyond about 100 sources.*|docs/guide/s3-compatibility.md#copies-in-parts|P10/P11|
|Q108|A copy moves no bytes, keeps its ETag and parts, and may exceed 5 GiB. *Not with a new checksum, an encryption or a linked bucket.*|docs/guide/s3-compatibility.md#differences|-|
|Q109|PUTs of 5 GiB, 10,000 parts and keys of 1,024 bytes work, and keys are never paths.|docs/guide/s3-compatibility.md#limits|P61|
|Q110|Headers over 8 KiB, metadata over 2 KiB, XML over 6 MiB and lengthless uploads over 1 MiB get their named errors.|docs/guide/s3-compatibility.md#limits|-|
|Q111|A refused upload gets its answer, and a long copy is kept alive after 10 s.|docs/guide/s3-compatibility.md#limits|P62|
|Q112|Nobody fails for being slow who sends 4 KiB every 30 s, or reads something every 5 minutes.|docs/guide/s3-compatibility.md#limits|P64|
|Q113|A gateway takes 16,384 connections, idle ones make room, and callers without a key hold little.|docs/guide/s3-compatibility.md#limits; docs/guide/security.md#clients|P68|
|Q114|Scratch files keep to `--scratch-limit` (48 GB) and end with their process; their disk's faults refuse only slow writers.|docs/testing/promise-list.md#s3-and-bounds|P67/P118|
|Q115|With `--gateway-cache 0`, bytes are kept for 2 s at most.|docs/testing/promise-list.md#s3-and-bounds|P70|

## Access

|no.|promise|source|list|
|---|---|---|---|
|Q116|There is no default key or password; a key reaches only its account's buckets and ACL grants, and a `read_only` key only GET and HEAD. *A key with `buckets` reaches exactly those, whoever owns them.*|docs/guide/s3-compatibility.md#access|P71|
|Q117|An acknowledged ACL change holds on every gateway, and writes are judged again at commit; public ACLs need `--allow-public-acls`. *A begun read may finish.*|docs/guide/s3-compatibility.md#access|P72/P132|
|Q118|Nothing signed can be altered, and presigned URLs expire. *Version 2 has no longest lifetime, omits `If-*`, and cannot list.*|docs/guide/s3-compatibility.md#access|P73/P144|
|Q119|Expiring keys last up to 12 hours, work on every gateway at once, need no catalog or bucket, and issue no others.|docs/guide/identities.md#a-key-for-one-prefix|P74/P75|
|Q120|A policy (2,048 bytes for a session) only takes rights away, never sets bucket ACLs or lifecycle rules, and is enforced whole or refused. *An ACL grant outlasts the key.*|docs/guide/identities.md#what-a-policy-can-say|P75/P147|
|Q121|Expired, forged and revoked keys never succeed, and a role goes only to its key or a matching token.|docs/guide/identities.md#roles|P76|
|Q122|A changed users file holds within seconds, also for issued keys, URLs and tickets. *A single expiring key cannot be revoked; restoring an entry revives its keys.*|docs/guide/identities.md#revoking|P77/P132|
|Q123|A broken users file grants nothing new, still revokes, and is reported; a missing one gives 503 after five minutes.|docs/guide/identities.md#revoking|P78|
|Q124|Ports default to loopback; elsewhere plain links and a passwordless admin port are refused, and `--internal-tls` admits no stranger.|docs/guide/security.md#inside-the-cluster|P82|
|Q125|The admin port gives no object's bytes, refuses other sites, and names no bucket, key or user without a login.|docs/guide/security.md#the-admin-port|P84|
|Q126|An instance accepts no connections, has no credentials, learns no names, and gets only URLs for one stripe, good for 20 minutes.|docs/guide/security.md#inside-the-cluster|P83|
|Q127|Logs hold no secrets or presigned URLs.|docs/guide/security.md#the-admin-port|P85|
|Q128|A write that asks for encryption fails unless the bucket confirms it for each segment, and stays out of the log and catalog. *HEAD, GET and Complete name none.*|docs/guide/audit.md#encryption-at-rest|P86/P117/P138|
|Q129|Two minutes after a KMS key is disabled, its objects get 403, even from memory. *Four for a copy; not in outages or running downloads.*|docs/guide/audit.md#disabling-a-kms-key|P145|

## Backup, export, restore, salvage and upgrade

|no.|promise|source|list|
|---|---|---|---|
|Q130|A backup that exits with 0 holds one moment, with every write acknowledged before it began, and fails no request. *It lacks users, the secret and linked buckets.*|docs/guide/backup.md#backing-up; docs/design/promises.md#what-holds-and-how-soon|P170|
|Q131|A backup resumes, sends only what is lacking, verifies bytes, and leaves the last finished one whole; killed, it delays garbage ten minutes.|docs/guide/backup.md#backing-up|P171|
|Q132|A backup refuses a target that is a store, foreign, or of another history.|docs/guide/backup.md#backing-up; docs/testing/promise-list.md#the-operators-tools|P171|
|Q133|It also refuses weaker encryption or a store that has lost bytes, and needs 2 GB of memory at most.|docs/guide/backup.md#backing-up; `mayfly backup --help`|-|
|Q134|A backup opens as a store with a new id, under any secret, which no original node accepts.|docs/guide/backup.md#restoring|P170|
|Q135|`export` needs no cluster, secret or right to write, reads any format, checks every byte, and writes each key whole, in a version that it had meanwhile.|docs/guide/export.md#getting-the-files-out; `mayfly export --help`|P172|
|Q136|It names each key left out, exits with 1 for those, and writes nothing outside its folder.|docs/guide/export.md#getting-the-files-out|P172|
|Q137|It resumes, deletes nothing, and keeps headers, metadata and tags. *Not ACLs.*|docs/guide/export.md#getting-the-files-out|-|
|Q138|`restore` changes nothing without `--accept-loss`, and accepts an earlier or emptied bucket once.|docs/guide/catalog.md#restoring-from-a-backup; `mayfly restore --help`|P142|
|Q139|`salvage` needs `--accept-loss`, is atomic and never guesses: a key in doubt gets 403, with its candidates under `.salvaged/`. *Lost writes are gone, lost deletes undone, uploads ended and settings dropped.*|docs/guide/catalog.md#salvage|P93/P133|
|Q140|Stores of formats 1 to 6 open whole, even if the migration is killed; a damaged one stays unchanged. *All nodes must stop, and there is no way back.*|docs/guide/deploy.md#upgrades; docs/design/format.md#versions|P49/P155|
|Q141|No earlier release serves or changes an upgraded store, and old agents keep working. *Not agents of 662a557; the oldest gateways, left running, serve old data or write to links.*|docs/guide/deploy.md#upgrades|P127/P139|
|Q142|Within a format, rolling upgrades fail no request, and can be reversed until a higher level has been everywhere for an hour.|docs/guide/deploy.md#upgrades|P96/P162|

## Quotas, budgets and expiry

|no.|promise|source|list|
|---|---|---|---|
|Q143|A write that would pass a bucket's or user's quota gets 403 `QuotaExceeded`, from 1 MiB before its body is read; reads and deletes go on.|docs/guide/cost.md#quotas|P164|
|Q144|Accounts are exact, and count copies, open parts and running writes. *Not linked buckets.*|docs/guide/cost.md#quotas|P164|
|Q145|`--function-budget` caps the instances' hourly cost, and fails no request. *To within a tenth; keeping instances alive, and reads that the bucket fails, never stop.*|docs/guide/cost.md#a-cap-on-the-bill|P159|
|Q146|A lifecycle rule removes only what it selects, never early, and not after a rewrite; days end at midnight UTC. *Over 500,000 objects, once a day.*|docs/guide/catalog.md#garbage-and-lifecycle-rules|P48|
|Q147|`expire` previews, and only with `--set` sets, a rule of up to 720 whole hours. *Up to 15 minutes late; never run two at once.*|docs/guide/catalog.md#expiring-after-hours|P158|

## Other operator tools

|no.|promise|source|list|
|---|---|---|---|
|Q148|`status`, the dashboard, logs, metrics and alerts report each listed problem while it lasts, with what to do. *An idle store does not notice the functions' problems.*|docs/guide/operate.md#problems|P89|
|Q149|`/healthz` and `/metrics` always answer, and `/readyz` gives its reason, but passes in an outage that all gateways share.|docs/guide/operate.md#health-logs-and-stopping|P90|
|Q150|A failed request is logged with its id, and `--slow-read` logs where a GET's time went.|docs/guide/operate.md#health-logs-and-stopping|P119|
|Q151|On SIGTERM a gateway fails `/readyz`, waits out `--drain-delay`, and gives requests 30 s; draining and joining fail no request, and keep memory warm.|docs/guide/operate.md#health-logs-and-stopping|P37/P110|
|Q152|`doctor` is safe on a store in use, measures the platform, and exits with 1 if something needs fixing.|docs/guide/operate.md#checking-a-deployment|P91|
|Q153|Beside traffic, `fsck` fails for a missing segment or a rebuild that would differ; `--read` verifies every byte, and only `--repair` changes anything.|docs/guide/catalog.md#checking; `mayfly fsck --help`|P92|
|Q154|`stat` counts as no use, and `warm` fails unless everything reaches memory.|`mayfly stat --help`; `mayfly warm --help`|P94|
|Q155|Pins, up to half the memory, outlast pressure, age and restarts. *8,192 stripes a shard outlast a restart, and none the loss of gateway and catalog together.*|docs/guide/operate.md#commands; docs/known-issues.md#known-issues|P94/P136|
|Q156|After `evict`, no instance or gateway serves the object from memory, nor any agent after 4 s.|docs/guide/operate.md#commands|P117/P150|
|Q157|The access log has one true line a request, delays none, keeps to 10 GB, and counts lost lines. *A killed gateway loses 0.1 s uncounted.*|docs/guide/audit.md#the-access-log|P87|
|Q158|`usage` shares out the bill by user, bucket or prefix; the total is right within 5 %. *Shares are estimates, without machines, backups and linked requests.*|docs/guide/audit.md#bytes-and-dollars-for-each-user; docs/testing/promise-list.md#the-operators-tools|P88|
|Q159|Flags win over the environment, and that over the file; unknown or repeated keys are errors.|docs/guide/configure.md#every-flag|P97|

## Deployment

*Nothing has run on AWS, on Kubernetes, in a container engine or under Nextflow.*

|no.|promise|source|list|
|---|---|---|---|
|Q160|`provision` makes 5,000 functions in 28 minutes, succeeds only once all can run, can be interrupted and repeated, and deletes only its own.|docs/guide/deploy.md#5-the-functions; `mayfly provision --help`|P95|
|Q161|Nodes start in any order, and changing `--max-instances`, the secret or the bucket as documented loses nothing.|docs/guide/deploy.md#upgrades|P109|
|Q162|`gateways_wanted` gateways stay under 55 % utilisation, even when one dies.|docs/guide/deploy.md#7-scaling-the-gateways|-|
|Q163|24 gateways of 8 cores, 16 GB and 25 Gbit/s (30 in three zones) carry the peak, and 5,000 instances hold 5.4 TB.|docs/guide/scaling.md#sizing-for-larkspur|-|
|Q164|At a fifth of the peak, the slowest reads beat the bucket's 6 to 15 times in one stream, and 1.3 to 3 in ranges; uploads are up to a tenth slower, and hand-offs a third quicker. *Measured in slow motion; not on a starved host or without agents.*|README.md#how-fast|-|
|Q165|The peak costs about $100 an hour, up to half more in three zones, and an idle store $48 a day. *Never checked against a bill.*|docs/guide/cost.md#what-it-costs|-|
|Q166|The CDK stack forms a cluster, keeps ready gateways in DNS, scales from 2 to 32 a zone, and leaves bucket and logs when destroyed.|docs/guide/stack.md#the-cdk-stack-and-the-container-image|P98|
|Q167|The stack serves only HTTPS, and only its nodes may change its bucket.|docs/guide/stack.md#what-it-makes|P146|
|Q168|The image runs as user 65532 without a shell, and `make dist` is reproducible.|docs/guide/stack.md#the-container-image; docs/testing/promise-list.md#the-operators-tools|P98|
|Q169|The Helm chart places a member in each zone and an agent on every node, replaces pods in turn, and keeps plain HTTP on the node.|docs/guide/kubernetes.md#installing; docs/guide/kubernetes.md#using-it|-|
|Q170|Its Secrets outlast the release, and changed users apply in a minute or two.|docs/guide/kubernetes.md#secrets|-|
|Q171|Nextflow runs with the given settings on AWS Batch and Kubernetes, and a Batch machine whose agent finds no gateway powers off. *Not Fargate.*|docs/guide/nextflow.md#aws-batch; docs/guide/nextflow.md#kubernetes|-|
|Q172|Five steps set up a cluster on one's own machines.|docs/guide/stand-ins.md#setting-up-without-aws|-|

## The lab

|no.|promise|source|list|
|---|---|---|---|
|Q173|With Linux, Go 1.26 and `make`, `make up` runs a cluster, and `make test` every test, in about 15 minutes on 32 cores.|README.md#try-it|P120|
|Q174|However `mayfly up` ends, its processes end, and a restart serves the same objects; `cluster.json` appears whole once it is ready.|docs/testing/lab.md#mayfly-up|P99/P120|
|Q175|The lab's names are never renamed or dropped.|docs/testing/lab.md#the-lab|-|
|Q176|Each listed fault bites, `DELETE /faults` undoes all, and `/stats` is true and answers during every fault.|docs/testing/lab.md#the-lab-api|P100|
|Q177|The object server syncs, waits 30 to 80 ms, and takes 3,500 writes and 5,500 reads a second per prefix.|docs/testing/lab.md#the-stand-ins|-|
|Q178|Instances are frozen between calls, reclaimed after 8 to 12 idle minutes, killed at 3.5 % and duplicated at 2 % an hour, wake in 13 ms, and send 75 MB/s. *The page lists where that is kinder than Lambda.*|lab/fakelambda/README.md#the-function-scheduler|-|
|Q179|`mayfly check` tours the faults in about four minutes, checks every byte, and fails just for broken promises or too little evidence.|docs/design/promises.md#the-checker; lab/check/README.md#mayfly-check|P100|
|Q180|`make planted` fails unless each planted bug is caught, and the commit protocol passes 10,000 simulated seeds.|docs/design/promises.md#the-checker|-|
|Q181|Benchmarks check every byte, fail for a wrong answer or failed operation, and touch only keys that they made.|docs/testing/benchmarks.md#running-the-benchmarks|-|
|Q182|The example pipeline calls the same variants on Mayfly as on local files, while instances are killed.|examples/variant-calling/README.md#a-variant-calling-pipeline|-|
