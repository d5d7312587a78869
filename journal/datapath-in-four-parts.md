Stands

# The data path has four parts

## The problem

A review of b4d63ebe found that `datapath.Tier` had 76 methods in 21 files, and about 30 fields that any of them could touch.
`write` and `fetcher` embedded it, and `Stream` and `intake` pointed to it. So nothing told a newcomer that a write never
looks at the cache, or that no read waits for a placement. Two people also had to make reads and writes faster at the same time.

## What the code showed

We listed the fields that each method uses. They fell into four groups, and not the three that the review had named.

| package | type | methods | what it needs from the others |
| --- | --- | --- | --- |
| `writing` | `Writer` | 6 | two functions: `MakeRoom` and `Keep` |
| `placing` | `Placer` | 28 | the six methods of `placing.Table`, and whether uploads are backlogged |
| `reading` | `Reader` | 38 | two functions: `Written` and `Refill` |
| `limits` | `Shared`, `Shedder` | 5 and 7 | the three methods of `limits.Traffic`, once for reads and once for writes |

`Tier` has six methods left. It wires the parts together, and divides the memory allowance between them.

## The options

- **Three parts, with the young generation in the writer.** Loads from other zones and restores also end in `distribute`, and
  both begin with a read. The writer would have depended on the piece table, and most of its methods would have served no write.
- **Three parts, with the young generation in the reader.** That reader would have had 66 methods.
- **The piece table as a package of its own.** Streams, fetches and rations use about 20 of a piece's fields under the table's
  lock. Exporting them would have hidden nothing. Only the placer's use is narrow: it always takes a whole stripe.
  So it gets a handle, `reading.Whole`, and its four ways of fetching a stripe became one method, `Reader.Fetch`.
- **`Tier` embeds its parts.** No caller would have changed, but the type would still have shown every method. Callers now
  name the part, as in `tier.Placer.Drain`.

`Grid`, `PieceRows` and `Span.Cut` moved to `stripe`, since all three byte-moving parts need them and they are pure.

## What it costs

Behaviour is the same, and every test kept its assertions. Two tests of shedding now print a sentence when they fail, where
they printed the shedder's private state. The tests that need a bucket, instances and several gateways stay in `datapath`,
because each of them writes before it reads. The source grew by about 400 lines, which are three more configurations, the imports, and the packages' openings.
