Stands

# How a part's segments go to the bucket

## The problem

A connection to the bucket carries 90 MB/s, and each request costs a fee. A part of 8 MiB in two segments has 5 MB in the larger, and in one
it has 8.4. So one segment halves the fees, and is durable about 40 ms later. And no byte left for the bucket until the whole stripe had arrived.

## What was built

- **`Shape.LargeSegments`** makes a stripe of up to 10 MiB one segment. It is bit 15 beside a shape's rows, which no earlier format could set.
- **A segment's PUT opens while its stripe arrives** ([`backing/announce.go`](../internal/backing/announce.go), [`writing/early.go`](../internal/datapath/writing/early.go)).
  S3 wants the checksum before the body. Each cell ends in its own CRC, so the segment's CRC depends only on the cells' places, and is known in advance.

## The runs

    mayfly bench writes --product DIR --ways agents --rows put.10MB,htslib,cli.32MB --duration 2s

Three builds ran in turn, three times, on eight cores of a machine whose load average fell from 130 to 40. Up to 5 % of the cores were withheld. A run has 12 to 20
operations in each row, and none failed. Figures are medians over the bare bucket's. The first run met the most load.

| | a PUT of 10 MB | the CLI, 32 MB | htslib | $ a million: the PUT, the CLI, htslib |
| --- | --- | --- | --- | --- |
| usual segments, opened after the last byte | 1.13, 0.89, 0.89 | 2.19, 1.42, 1.29 | 1.14, 1.09, 1.12 | 36, 108, 186 |
| **usual segments, opened early** | **0.77, 0.80, 0.82** | 1.82, 1.49, 1.33 | 1.18, 1.17, 1.09 | 36, 107, 182 |
| one segment, opened early | 1.07, 1.06, 1.16 | 1.44, 1.45, 1.39 | 1.18, 1.14, 1.33 | 25, 85, 155 |
| the goal | 0.70 | 0.80 | 0.90 | |

- **Opening early takes about a tenth off a PUT of 10 MB**, and costs no request. The model had predicted 0.05 to 0.10 for uploads too, and these runs show no gain there.
  An upload also waits for its Create, its Complete and each part's entry, and was probably short of cores.
- The lab lets a transfer that has paused make up 20 ms. An early request pauses whenever its sender is slower than its first column, so the lab may flatter it.
- **One segment makes that PUT a third slower, and saves 15 to 30 % of the fees** at this light load, where the log has half of the PUTs. For uploads the runs cannot tell the two apart.
  The model has one segment a quarter slower from 256 MB on. Such uploads, and whole pipelines, were not run with it.

**So the usual segments stay wherever a client waits, and `LargeSegments` is for parts that an agent has already answered.** All three goals are missed.
To repeat the third row, set `shape.LargeSegments` in `Writer.PartShape`. For the first, make `isTimeFor` return false.

## How the request is opened

| option | verdict |
| --- | --- |
| `Bucket.Put` takes a body that is still growing | Every wrapper would have to know it. Hedges and the stall limit would take a slow sender for a slow bucket. |
| The same, told through the context | A bucket that ignored the value would store buffers that had not been filled. |
| **The request is opened beside the wrappers, and the ordinary `Put` takes it over** | Chosen. No offer has the last byte, so only a Put that has passed the windows can make a segment exist. Its retries and hedges are ordinary requests. |
| Segments that are interleaved by rows, so that all their bytes can leave early | Not built. It gains only if a stripe takes over 10 to 20 ms to arrive, and a lost column would need many ranges. |

[An earlier entry](what-a-write-waits-for.md) declined to open early, because a slow sender would hold a connection. So a request opens only once [a thirty-second](where-a-part-waits.md) of the stripe has come,
and the rest is due within 200 ms. It is given up after 600 ms, or when its stripe is evicted. Those are round numbers. Early bytes have had no turn,
so they leave only while the bucket and the link have no line. A sender that starts fast and then stalls costs up to one wasted request for each segment.

## A mistake

The new flag was first added as a plain field of `stripe.Stripe`. Saved pins were the raw bytes of that struct, so their stored format changed, and three tests of pins
failed for a quarter of an hour. The engineer of the reading side found it. Pins now have a record of their own, and `TestTheFormatOfPinsIsFixed` fixes its bytes.
