Record

# Can a platform team run it without Lambda, tell whether it pays, and keep it up?

**Hosts, the report and the collector work. Small reads on hosts miss their p99, a first backup has little margin, and a repeat is in proportion to the changes only in its bytes.** One of the twelve cases of real clients is refused on purpose.

The named tests of `test`, `fleet/host`, `admin/worth` and `backup` passed at `f71f957a`, and the twelve cases were run there. The other named tests were only looked up. Figures with a star are of that day, on 32 quiet cores with up to 0.3 % withheld, and are single runs.
*Out of reach* means that the goal cannot be had with this design. *Missed* means that the floor allows it.

| point | figure | goal | floor | verdict |
| --- | --- | --- | --- | --- |
| A host runs the same function, and may join or vanish. It keeps to its limit, and gives memory back | | | | **Holds.** `TestHostsServeReadsThroughTheirFaultsAndGiveMemoryBack`, `TestInstancesMoveToHostsThatJoinAndThenStay` |
| Hosts are authenticated by a credential of their own, and cannot change an answer. The guide says what they can read | | | | **Holds.** `TestOnlyTheHostSecretAdmitsAHost`, and [a recorded run with lying hosts](promises-at-61f89ed2.md). All hosts share one secret |
| A stripe's chunks go to distinct hosts | | | | **Holds.** `TestAStripesChunksAreOnDistinctHostsOrEvenlyOnTooFew` |
| `mayfly check` on 14 hosts, with a tenth killed each minute | 139,218 operations | passes | | **Holds**, [in two runs](../hosts.md#the-peak) of earlier builds. Runs with three zones and TLS [stalled on short cores](aimed-faults-after-f7dd1c64.md#hosts-zones-and-tls), and passed on calm ones |
| p99 of small reads on hosts, in ms | 94, 45, 65 at `0d6cd870` | 40 | 20 by the readers' links. 54 from gateways' own memory | **Missed.** [Crowds make the tail](../hosts.md#what-makes-the-tail), and not instances |
| A guide with no stand-in, a test that follows it, and a DaemonSet | | | | **Holds.** `TestTheGuideToHostsSetsUpAClusterWithNoStandIn`, `TestTheRenderedHostsRunTheInstancesOfTheirZones` |
| The report has sources, waits, a labelled estimate and both bills, and says when Mayfly did not pay | | | | **Holds.** `TestAReportCountsEachRequestOnceUnderItsPrefixAndOutlastsAGateway`, `TestARunPaysForItsShareAndIsToldWhetherThatPaid` |
| the estimate's error, in % | curl -4 to -10\*; ten ranges -1 to +1\*; seeks +8\*; small files -4\*; s5cmd -14 to -17 | 20, for three kinds of client | | **Holds** for these five. [It fails for boto3](../report.md#on-quiet-cores) in two cases of four, by up to -52\* |
| The dashboard opens with the last hour | | | | **Holds.** `TestDashboardShowsReadsOutlivingAStorm`, in Chromium |
| The cases of real clients | 11 of 12 | 12 | | **Holds**, but for s3fs below |
| CORS, in Chromium | | | | **Holds.** `TestAPageReadsAndWritesPresignedURLsByCORSRules` |
| Storage classes are told back, and the guide says how bytes are stored | | | | **Holds**, in its case and `TestAStorageClassThatCanBeReadAtOnceIsToldBack` |
| s3fs makes a file shorter, and no copy cuts a version that its client did not see | 412 | both | | **Out of reach.** [The two send the same requests](../cutting-a-file-by-a-copy.md). It works with `-o nomixupload` |
| A client whose clock is behind gets through on any connection | | | | **Holds**, in its case |
| Errors in users' files name their line, and a name that no bucket can have is refused | | | | **Holds.** `TestAFaultInTheUsersOrLinksFileComesWithItsLine` |
| a first backup, objects a second | 3,180 for 100,000 objects, and 3,680 without the 4 to 5 s that every run takes; 3,650 for 200,000 with them | 3,500 | 5,000, which is its own pace | **Holds** from 200,000 objects on, with 5 % to spare. It now has twice as many copies under way, which [should give 4,100](../upkeep-rates.md#a-later-look), but was timed only at twice the pace: 4,900\* in all |
| A repeat checks a share in turn | a 32nd | | | **Holds.** `TestEachSegmentIsReadOnceIn32Runs` |
| A repeat costs in proportion to the changes: copies and reads | no copy, and 3,484 reads for 100,000 objects\* | | 3,125 for the share | **Holds** |
| and time | 12.6 s\*, of which 3.4 grow with the store, where the first run's 100,000 objects cost 24 | in proportion | 0.6 s for the share | **Missed.** It still scans the catalog, reads its tables and lists the target. [Skipping those](../upkeep-rates.md#what-a-repeat-costs) could leave bytes out |
| garbage freed, segments a second | 7,890\* | 6,000 | 11,800\*, which the lab's bucket deletes by itself | **Holds** |
| The six mismatches with AWS | | | | **Holds**, [as far as AWS's documents show](../aws-mismatches.md). Nothing has run there |
