Stands

# How a part's segments go to the bucket

A connection to the bucket carries 90 MB/s, and each request costs a fee. A part of 8 MiB in two segments is durable about
40 ms sooner than in one, and costs twice as much. `Shape.LargeSegments` lets each blob choose.
