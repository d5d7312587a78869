# A linked download broke off at an overwrite, though its gateway held the rest

**State:** fixed. **Found by:** [the soak at 266d472c](../runs/the-soak-at-266d472c.md), in one of six slow readers, and then by reading the code.

**How it showed.** An object of 400 MiB was replaced in its bucket, and every instance was killed. A gateway broke off an agent's ResumeRead after 92 MB, and the agent's next try got 410.

**Cause.** The run's logs are gone, and three more such faults on the same programs did not repeat it. Reading found two holes that end in just that way, and a test shows each.

1. A gateway turned to its spare GET only if the data path failed with `ErrChanged`. But a fetch reported the *last* failure of its reads. When holders die while some reads of the bucket are still under way, the first 412 ends the fetch, and that cancels the other reads.
   If one of those reported before the fetch had returned, the stream failed as *unavailable*, and the spare was left unused. The soak's fault makes just this race, so it is the likely cause.
2. An agent lets a rival replace a quiet gateway only if the rival secures all the rest. It asked for that only under a plan. A download without one, such as htslib's or that of a young object, changed to a rival that had a few MB in memory, and closed the one GET that had everything.

**Wrong guess.** We suspected the twins and the overtaking of [cold reads](../one-trip-for-cold-reads.md). Neither touches a spare GET.

**Fix.**

1. A fetch keeps `ErrChanged` once it has met it. A download also turns to its spare if the data path is unavailable, so the promise no longer rests on which error wins.
2. A rival must always secure the rest, unless the agent has. The gateway knows whether the bytes can vanish, and ignores the demand for an own or immutable object.

**Cost.** In an outage of its bucket, a long download breaks off up to about 9 s later, since it tries its spare first.

**Tests.** These fail without the fix: `TestALaterFailureDoesNotHideThatALinkedObjectWasReplaced` in `internal/datapath`, the last case of `TestASlowDownloadOutlivesAnOverwriteWheneverItComes` in `internal/linked`,
and `TestADownloadWithoutAPlanKeepsTheLateGatewayThatAloneHasItsReplacedVersion` in `internal/agent`.
