Stands

# A gateway's cache keeps the start of each object longest

## The problem

A download of 10 to 64 MB that finds all of its bytes in gateways waits for no wake-up, and one that lacks a single stripe waits for a whole one.
A plain LRU cache gave as much room to the middle of a file of 2 GB, whose holders wake while earlier bytes are being sent.

## The rule

Pieces in about the first 64 MB of an object may stay idle eight times as long as the rest. The pool has [the same rule](misses.md), with a factor of three.
