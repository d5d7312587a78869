Record

# What a new user stumbled on

## The problem

The manual and the new commands had been tested by those who wrote them. So the guides were followed from the README alone, at 38f739c0 and just after, and each new command got the slips that people make.

## What was wrong

| input | what happened | now |
| --- | --- | --- |
| `--bytes 1,5TB`, and any other size | a quota of 15 TB, since the library drops commas | refused. `1,500TB` could mean either, so no comma is taken |
| `usage` with a log named twice | twice the bill | counted once. A copy under another name still counts twice |
| `usage` with a compressed log, or another file | zeros, a warning and status 0 | refused by name. UTF-16 is read |
| `usage` across the upgrade | dollars for the later part only | a warning with the date |
| `--config` with a byte order mark; with a stray brace or a repeated key | refused; the rest dropped in silence | read; refused |
| `restore` | the same words for an empty bucket, an unfinished backup and a finished one | it says which, and refuses the second |
| `quota --remove` for a misspelt user; `warm --pin=-1h`; `--disk-limit 50` | status 0 | refused |
| `s3://name` as a link, or as `--backing-bucket` | listed as a bucket; `SignatureDoesNotMatch` | refused by name |
| `expire s3://runs/work/*` | a rule that matches nothing, without a word | it says so |
| a budget in debt, with no read under way | `status` showed nothing, and `doctor` blamed the link port | `budget-reached` |
| a linked PUT just after a restart | "Please reduce your request rate" | the reason, and how long |
| Ctrl-C; a wrong cluster secret; an address without `http://` | Go's own words | ours |
| an installed `mayfly up` | it said to run `bin/mayfly` | the real path |

Reading the front found that [a caller with no key could add to the log](../bugs/stranger-adds-to-the-log.md). A test that failed by the way showed that [a linked write's last byte was often not held back](../bugs/linked-last-byte-outlives-a-pause.md#the-cork-held-only-on-an-empty-socket).

## What held

- **Agents.** Eight readers made 4,117 GETs through three agents while their keys were overwritten 34 times, in an own and a linked bucket: whole, in series of ranges, with `If-Match`, by suffix and by part. None was stale or wrong.
- **The upgrade from 45033b0.** 87 reads of objects, listings and settings were compared before and after, through a new agent, an old one, and an expiring key of the old release. Seven differed: a linked bucket's ACLs and tags, which had been 501. An open upload was completed afterwards.
- **Export**, with 26 odd keys, a full and a read-only folder, and Ctrl-C. **Backup**, with wrong targets and Ctrl-C, and a restore onto the old directories.
- **Links** that were added, narrowed and removed while running, from a file in UTF-16. Public and Requester Pays links, against a proxy that imitated them, with the AWS CLI, boto3 and s5cmd.

## What is left

- A JSON file's errors are the library's, and speak of Go's types, though they name the place.
- The lab's object server answers 501 for a bucket's lifecycle, encryption and some other settings, so a link to it does too.
- Near a quota, an overwrite in parts needs room for both versions, and so does a move.
- `mayfly up` writes its `linked.json` anew at each start.
