Record

# A GET and a PUT by their comments

A reader who was new to the code followed both paths at 56a4ef3f, from [their page](../../docs/design/get-and-put.md), and rewrote each comment at which it stopped.
That was about 220 comments in 55 files. Only comments and two documents changed: each file has the same tokens as before. The reader found no bug, but it ran nothing against the product.

## What was no longer true

| where | it said | the code does |
| --- | --- | --- |
| get-and-put.md | A read of one or two cells wakes the other holders after half of the hedge delay. | It does so after two sevenths (`hedge.Race.sparingEnds`). |
| get-and-put.md | The bucket joins after five times the usual wait. | That is capped at a second. |
| get-and-put.md | A small download asks the bucket for each column by itself. | It asks for about 1 MiB at a time, which is several columns of a short stripe. |
| get-and-put.md | A GET through an agent gets a ticket and a plan. | A plan needs 1 MiB, and a ticket over 16 KiB. |
| get-and-put.md | An agent repeats a write "under the same id". | The next gateway recalls that id. Unless the first try has taken effect, the repeat is a new write with its own id. |
| architecture.md | No answer rests on anything that the bucket does not hold yet. | A CreateMultipartUpload may be answered first, as the limits already said. |
| architecture.md | The start of each segment leaves early. | Only those of a body's last stripe do, and only while nothing is queueing. |
| architecture.md | `diskcache` stood under `protocol`. | It belongs to `agent`. `route` and `blocks` were missing. |
| `reading.demand.spares` | The bucket is asked only to keep within the instances' budget. | It is also set when their window has no room. |
| `reading.Stream.counted` | It is counted in `reader.underWay`. | There is no such field. It is counted in the user's account. |
| `reading.Stream` | Its four offsets were described as three. | |
| `placing.youngStripe.ctx` | It ends after `YoungLife`. | It also has the cache's grace. |
| `store.commit` | Later tries change only the fence's `Wanted`. | They renew its `Origin` too. |
| `s3api.sendObject` | It sends the bytes. | An agent may get only headers and a ticket. |

## Where the reader stopped

| kind | examples | what changed |
| --- | --- | --- |
| a word that was used before anything defined it | judge, publish, stage, resolve, plain, claim, holder, plan, spill, slack, skim | The architecture's list of words has them. |
| a word of one package | a download *narrows*, is *secured*, or is *deferred*; a body's *promise*; a *receipt*; a *void* entry; an *open* window | The first comment that needs it defines it. |
| a pronoun for the subject | "a gateway has said so", "It also is beside crowdOfMisses others", "A slow sender's leave only when", "Its own never is" | The comment names its subject. |
| only a link | "see piece", "see demand", "see Term", "Grants is catalog.Grants" | It says what the thing is, and keeps the link where that adds to it. |
| a reason without its conclusion | "A linked bucket may have replaced the object", above a test of five conditions in `tryFirst` | It says what the test decides, and why `Lost` there means that enough holders exist. |

The long comments that open a file were the easiest to follow: `catalog/fence.go`, `catalog/intents.go`, `reading/due.go`, `reading/deliver.go` and `agent/block.go`. Nearly all stops were at fields and constants, whose comments had been cut to fit one line.

## What is left

Some names have several meanings, which a comment cannot mend:

- A *holder* is an instance with a chunk, the agent that may use a ticket, and the owner of a quota's account.
- A *claim* says that bytes were stored, and is also a download's hold on a block.
- A *promise* is a body's declared hashes, and a Create that is answered early.
- A *plain* commit has no intent, and a *plain* write, at the fence, has no condition.
- A *piece* is some rows of a stripe in a gateway, and a run of a body in an agent.
- A *link* is a network link, a linked bucket, and the package that talks to instances.
- A *window* bounds an agent's read-ahead, the requests to the bucket, and the bytes under way to instances.

The reader kept to the main line. It did not read the multipart, copy and linked paths, the agent's table, the gateway's cache, `admission`, the instances' sockets, the bucket's guard and signing, or the catalog's ops on uploads and buckets.
