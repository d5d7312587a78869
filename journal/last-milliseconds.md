# What a commit waits for beside its entry

A PUT of 1 kB took 82 ms, of which the slower of an entry's two PUTs explains 65.

- The guard's looks were spaced by 10 ms for each under way, so an entry's look often began well after its PUTs. It now begins at once, and twice.
- A small PUT read the catalog three times in a row, and now does once.
- A commit went to the leader by way of another member, and now goes straight.
