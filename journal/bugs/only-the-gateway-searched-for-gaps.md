# Writes were acknowledged beyond an entry that only a copy of the bucket had

**State:** fixed. **Found by:** a tester who did not write the code, at d7ef99ed.

**How it showed.** A proxy sent the leader's two PUTs of one entry to a copy of the bucket, and a gateway's GET of it too. That entry's write got 503, since no follower found it. The next two writes got 200.
All nodes were then killed, and the rebuild waited for the missing entry. After a salvage both keys were in doubt. With the two nodes' requests dealt at random between the bucket and the copy, that happened in one run of four.

**Cause.** [The members](../majority-of-witnesses.md) looked only for a write's own entry. The gateway alone searched for gaps, and it had found the stray entry. So one member and one gateway sufficed to make an acknowledged write depend on the copy, where a majority is promised.

**Fix.** Each member that is asked also finds every entry since the last that it has found, or since the last that a majority has confirmed to the gateway, whichever is later (`continuity.Checker.Reaches`).
So a follower that is seldom asked does not list the whole log.

**Options.**

- Refuse writes once the members have missed an entry. But nobody asks them about an entry that holds no client's command, and the next write's look can end first.
- Give the members the gateway's own search. That failed `TestAWinnerWithASecondFaultStallsNobodyForThreeSeconds`: after an outage of 6 s, writes waited 7.7 s and not 6.9, and a fifth of them failed.
  That search asks for an entry's copy early, so both requests hung, and were hedged ever more seldom. The first two guesses, a shared listing and a chain of searches, explained only the median.

**Cost.** None on S3 itself. Elsewhere two members each read the entries that hold no client's command, and mostly share the other reads. A gateway's first write has them list the log, if they have been asked nothing lately.
Under the simulation's random faults a few more writes end with an unknown fate: `TestSeeds` has 2.04 answered calls for each, where it had 2.17.

**Test.** `TestNoCommitIsAcknowledgedBeyondAnEntryThatTheLeaderAndTheGatewaySawInACopy` in `internal/metadata/identity`, which fails without the fix.
