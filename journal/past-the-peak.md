Stands

# In a lasting overload, large files give way

## The problem

[At four times each gateway's load](runs/the-limits-on-separate-machines.md#more-load), two fifths of a full link copied new stripes into instances, most of which were never read from there.
Large reads stood in line for seconds, although they could have spilled. Small reads and writes stood in the same lines, and 2 to 6 % of the spilled blocks took over 225 ms.

A gateway there is offered 1.0 GB/s of writes and 4.2 of reads, of which agents relay about half. Its link carries 3.0. The writes alone want 1.0 for the bucket, 1.4 for instances, and up to 1.0 for the stripes' homes.
So something must give way. A block of a large download takes 110 ms from the bucket, which its read-ahead hides. It took 130 to 230 at the median from the full gateway.

## The design

[`overload.Strain`](../internal/datapath/overload/strain.go) follows each user's longest wait for the cores or the link. Once waits of over 20 ms have lasted for 0.6 s:

- **A share of large downloads' blocks spills.** It grows to all of them in 0.4 s of further waits, and shrinks four times as slowly while there are none.
- **Stripes beyond an object's first 64 MB are neither handed to their home nor placed.** Recovery loads them once the gateway has been calm for 2 s, unless they have been deleted by then.
- **A small read spills** if the small reads under way need over 80 ms, where the usual limit is 200.

Waits count only while that user's agents offer to spill. A flood of uploads alone therefore still reaches instances, and so do the files of clients without agents.

An agent takes a spilled block's turn at its own link **before it asks the bucket**, and bounds each of those connections' windows at 128 kB.
