Stands

# Linked buckets

## The problem

A workflow engine has one S3 endpoint. Pointed at Mayfly, it could not see its inputs, and its results were plain files nowhere. In published nf-core runs a fifth of
the bytes read are references and samples that no stage wrote. So an existing bucket has to appear at Mayfly's endpoint, be read from memory, and stay the truth
while others write to it. The difficulty is rule 2: the data path relies on ids whose bytes never change, and a linked object may change at any moment.

## Where the bytes come from on a miss

Two ways were weighed.

1. **Derive an id from the version**, and let a miss read the linked bucket, with `If-Match`, and deal the bytes into columns.
2. **Copy the object into Mayfly's own bucket** on its first read, and serve the copy. Instances could then refill from segments, and a download could finish after an overwrite.

The second was not built. Its cost was measured as a CopyObject from the linked bucket to one of Mayfly's, which does the same work. These are medians of 7 requests (5 for 200 MB),
each in one stream, on `mayfly up --min-instances 64 --gateway-cache 0` with the `aws` profile. The machine's load average was between 60 and 100, so they are rough.

| | 10 MB | 200 MB |
| --- | --- | --- |
| a GET from the bare bucket | 162 ms | 2,274 ms |
| **derived id**: the first read | 161 ms | 289 ms |
| its GETs and HEADs, and the bytes that it takes from the bucket | 8, 10 MB | 97, 233 MB |
| a warm read, directly and through an agent | 85 and 88 ms | 181 and 208 ms |
| the bytes that those took from the bucket | 0 | 0 |
| a warm read under an immutable prefix | 31 ms | 117 ms |
| **a copy**: making it | 341 ms | 673 ms |
| its PUTs, and the bytes that it stores again | 5, 10 MB | 62, 200 MB |
| reading it cold, and warm, without the HEAD that it would need too | 93 and 32 ms | 213 and 101 ms |
| a PUT to the bare bucket, and the same PUT through a gateway | 172 and 162 ms | 2,291 and 2,284 ms |

Once the HEAD's 55 ms are added, a copy is read no faster, cold or warm. It takes twice as long to make as a first read takes, stores every input twice, and needs records in the catalog and a rule for
collecting them. It would also keep bytes that their owner has deleted. So the id is derived. What that costs:

- **A download that is overtaken by an overwrite is broken off**, unless memory has the rest or the bucket keeps versions. S3 would finish it.
- **Instances cannot refill by themselves.** A column is every tenth cell of the plain object, so an instance would have to read ten times what it keeps, with the link's credentials. The pool has
  gateways restore such stripes instead. After 3 of 64 instances were killed, a pinned 300 MB was whole again when we looked 15 s later, with no byte from the bucket. It was also whole
  after all were killed and it was read once, for 610 MB from the bucket.
- **An id does not say where its bytes are.** A ticket carries the origin, so that an agent outlives the gateway that looked the key up. A shard's owner that has to restore a stripe asks the
  other gateways. Passing the origin with every call to the directory was the alternative, and would have touched the hot path of all reads.

The HEAD is two thirds of a warm read of 10 MB. Concurrent readers cannot simply share one, because a HEAD that began before a read may be stale for it. Immutable prefixes are the way to avoid it.

## Smaller decisions

- **A read whose object changes before its first byte is passed on**, as one GET. Looking the key up again could lose the race for ever against a busy writer. An agent whose first block
  is gone asks again without a plan, for the same reason.
- **Small objects take the same way as large ones.** Passing them on would be one more path, and would not be quicker than the HEAD.
- **Requests are passed on as HTTP**, with lists of what may cross. The SDK's typed calls would have meant copying a hundred fields each way.
- **A link has no other name than its bucket's.** So no listing has to be rewritten, and none is held in memory.
- **The bucket is never asked to copy.** It would judge the source by the link's rights. The price is that a copy within one linked bucket passes through a gateway.
- **All changes under an immutable prefix are refused.** Allowing new keys with `If-None-Match: *` would rest on every server honouring that header, on copies too.
- **The last 64 KiB of a body are held back** until all of it is verified. Spooling the whole first would double the time, and need 5 GiB of disk for each request.

## What was tried by hand

- **Load and faults.** For 60 s, twelve readers used two gateways and an agent on four objects of 24 MB. Three of those were rewritten all the time: directly, through a gateway and through the agent.
  Meanwhile instances were killed, corrupted and paused, and the bucket reset or failed 5 % of requests. No read was stale or mixed. All 637 reads of the unchanged object succeeded.
  Of the other 1,855, five were broken off in mid-body. Three of 169 writes failed.
- **A gateway killed** during a cold download of 300 MB through an agent, each gateway in turn: both downloads were whole.
- **1,000 stalled uploads** took a gateway from 77 to 523 MB. With `--memory-limit 512MiB` it reached 477 MB. Other clients' slowest request took 0.4 s, and 0.5 s beside 1,000 stalled downloads. No stalled upload became an object.
  A gateway that small would not have borne the 2,048 that it then admitted, so it now admits one for each MiB of its limit.
- **versitygw as the linked bucket**: uploads in parts and with trailers, copies, warming, and a direct overwrite. A copy of the store's epoch records under another name, the store's own name, and a name that Mayfly
  already had each made the gateway exit.
- **The tests can fail.** They did when a wrong body was sent all the same, when ranges were read without `If-Match` and the comparison of marks, and when every lookup was remembered.

## Wrong guesses

- We assumed that a server says nothing when an upload has no checksum algorithm. versitygw says `null`, and every copy in parts failed on it.
- We estimated 200 kB for a stalled upload. It is 450 kB, of which 256 kB is the block that waits to be hashed.

## One set of handlers

Linked buckets had a second switch over the names of operations, and handlers of their own that read a delete's condition, tags, a Complete and a copy's directives once more.

| option | outcome |
| --- | --- |
| Have a linked bucket implement the store's interface, so that no handler knows of it | Not built. Mayfly would judge storage classes, keys and tags, and write each answer anew, where users are promised the bucket's own verdicts and codes. |
| **One table of routes, and one handler for each change, which reads the request and then calls the store or passes it on** | The switch and the second readers are gone. The amount of code is about the same. |

Reads that are passed on, and the notes that keep an upload from undoing a write, have no twin among the store's handlers, and stay in `s3api/linked*.go`.
Two answers became those of the store's own buckets. A copy that is both malformed and without its source gets 400, and not 404. A document of tags has the smaller limit.

The two readers of broken files now share `strictjson.Entries`. The one for links had split at opening braces only, so a link that had lost its own lent its users to the link before it, which kept a reader who had been removed.
