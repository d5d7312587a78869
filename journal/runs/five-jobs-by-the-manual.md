Record

# Five jobs with only the manual

A model that had not seen the code or the journal did five jobs at `a4adf2f3`, with only the README, the manual and `--help`. A person may stop in other places.
The cluster was `make up` with one agent, 16 instances of 128 MiB and a linked bucket, on four cores that a test suite shared. The client was the AWS CLI 1.45, and the file had 100 MiB.

All five jobs succeeded, and the file came back whole each time that it was compared. The same reader then mended the pages, so no fresh reader has tried the new ones.

## Where the reader stopped or guessed

| job | the place | what changed |
| --- | --- | --- |
| 1. Write through an agent, kill all instances, read back | The README used *instance*, *gateway*, *agent*, *storm*, *zombie*, *stripe*, *catalog* and *in doubt* before it explained them, or never did | It explains each where it first appears, and the picture comes before the known issues |
| | The README's agent listens on 9400, and the guide's on 9600 | The guide says why |
| | `mayfly status` prints *shards*, *pinned* and *utilisation*, and one gateway had no shard, which looked like a fault | The guide to operating has a table of those terms |
| 2. Give a user a read-only key, and revoke it | No link said "users". The answer was under "Security", and its sequel under "Expiring keys" | The README's table says "users and security", and that page says how to add and revoke a key |
| | No page said where the lab's users file is, that one invents the keys oneself, or that `buckets` needs no grant | The page on security says all three |
| 3. Link a bucket, and read it through a mount with a cache | No page named `.run/linked.json`. The key of `env.sh` got `InvalidAccessKeyId` at the lab's object server | The guide names the file and the right key |
| | The guide said never to set `is_s3` for a server other than S3. Without it the link got `NoSuchBucket`, and only `mayfly status` said why | It says that the lab's stand-in counts as S3, and to read `mayfly status` after `NoSuchBucket` |
| | The mount's guide had no commands for the lab, and did not say that the folder must exist, or that `--cache-dir` is unused with a separate agent | It says so |
| 4. Back up, lose the store, get the files back | The commands need a `gateway.json`, which the lab lacks. The substitute was at the end of the page on the catalog | The guide has the lab's commands, which were run as they stand |
| | The lab cannot start its nodes on another bucket, as the guide's restore demands | The guide shows how to copy the backup into the lab's emptied bucket |
| | *Segment* was never explained | It is |
| 5. Find out whether Mayfly paid | The README did not mention `mayfly report` | It does, beside when Mayfly pays |
| | The answer was "did not pay", and no page defined *paid*, or said that a small trial cannot pay for machines of $2 an hour | The guide says both |
| | The page on cost began with "Larkspur", whom it never introduced | It describes the peak instead |

## What the product did that surprised the reader

None of these loses data, and none was mended then. `status` has since learnt to say that it does not know yet, and the advice names the file.

- **`mayfly status` said "no problem found" while no request could be served.** The gateways and members had been killed, the bucket emptied, and the nodes started again. The gateway logged its first problem 3 s after its start, and a call at about that time showed none. The next call, 10 s after the start, showed `catalog-unreachable`.
- **`mayfly status` exits with 0 under a critical problem.** No page promises otherwise, but a script must use `--json`.
- **The advice under a broken file of links is about something else.** The problem's own text named the line and the cure, but "what to do" spoke of credentials and routes.
- **A mount whose key may only read lets a program create a file**, and refuses only the `close`. The guide now says so. The mount has no flag that makes it read-only.
- **The lab writes `linked.json` anew at each start**, although it keeps an edited `users.json`. This was read in the code afterwards, and the guide now says so.

## A second reader, at 638493bf

Another model, which had not seen the code or the journal either, did the jobs below with the README, the manual and `--help`. It installed the programs with the README's `go install`, and ran them outside the checkout.
The lab had 14 instances of 64 MiB, on two cores of a busy machine, so nothing was timed. The commands were typed as they stand, but for the ports, the folders and the sizes. The largest file had 300 MiB.
This reader also mended the pages afterwards, and nobody has tried the mended ones.

| job | result |
| --- | --- |
| The README's "Try it", with an agent and a mount | The file came back whole through the other gateway after all instances were killed, through the agent, and through the mount |
| Back up, export a prefix with all nodes killed, and open the backup | It worked by the lab's recipe. On versitygw it also worked by starting empty members on the target |
| `mayfly up --hosts 14`, and the six steps of the guide to hosts, with two hosts | `doctor` passed on both. `report` said "did not pay" on both, as its guide leads one to expect |
| Add a user and a link by editing their files | Both applied within 6 s in UTF-8, with a byte order mark, with CRLF, and in UTF-16 of either order with a mark. UTF-16 without a mark, Windows-1252, curly quotes, no-break spaces and a trailing comma were refused, and `status` named the line and the column |
| Give `up`, `status`, `doctor`, `stat`, `report`, `mount`, `agent`, `host`, `backup` and `export` wrong input, about 70 times | None crashed. The error named the cause, but for the cases below |

One try at opening the backup failed through the reader's own script, which started a gateway while the old one still held the port. The new one said so and exited. The second try began with all nodes ended.

### Where it stopped or guessed

| the place | what changed |
| --- | --- |
| `mayfly stat` said that 30 of 37 stripes outlast the loss of only two instances. The README and the guide to hosts spoke of four, and other pages of "later parts" | The guides say that this begins after an upload's eighth part |
| The lab's bucket stops with the lab, so a stopped store cannot be exported after Ctrl-C | The guide to exporting says to kill only the nodes |
| The lab's recipes assume `make up`, and not the installed program | The guide to backups says what to replace |
| The guide to the catalog gave `export` all of `fsck`'s flags but `--etcd`. It refuses `--internal-tls` | The guide is corrected |
| The guides to operating and to the report did not mention the admin password | They do |
| No page said which encodings the users file may have | The page on security does |
| An `--admin-url` at the S3 port gave S3's XML about "Unsupported Authorization Type" | The error names the mistake |

### What was not mended

None of these touches data.

- `mayfly agent --gateway 127.0.0.1:9000`, without a scheme, says "first path segment in URL cannot contain colon".
- A mount whose `--endpoint` is the admin port logs "answered 404", and was still trying when it was stopped after 25 s.
- `mayfly up --linked-bucket=A_b` starts, although S3 creates no bucket of such a name today. The link works.
- A host's `--memory-file` with a byte order mark is refused. The log shows the mark, and the last limit stands.
- An export to a new folder can count a folder's marker among the objects that "were there already", if a file below it was written first.
- For a run in the gateways' first seconds, `mayfly report` gave the machines' cost between runs as $1.77 an hour, and not $2. It averages the number of gateways over slots of time, which probably began before they started.
- Programs that are installed from a git worktree give their version as `unknown`, since Go records no commit there. From a clone they give the commit.
