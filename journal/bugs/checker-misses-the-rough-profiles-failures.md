# The checker did not know of the rough profile's failures

**State:** fixed. **Found by:** the checker's own run with `--linked --up=--profile=rough`, seed 840723047.

**How it showed.** A linked PUT got 503 "with no fault", and the run failed.

**Cause.** The check was wrong, and the store right. That profile fails 0.3 % of requests inside a 200. Such a change has an unknown fate, so it gets 503, as promised for a linked bucket that fails.
But the checker knew only of the faults that it had injected.

**Fix.** The object server logs each change that it fails, with its key and time. A linked change may get 503 only if one of its own key failed while it ran.

**Options.** Counting the whole run as an outage of the linked bucket would have excused every 503 and stall there, of reads too.

**Test.** `TestALinkedChangeMayBeRefusedOnlyIfItsBucketFailedThatChange`. A run of a minute with that seed had one such failure, of a DELETE, and passed. No whole tour was run with the profile.

**Cost.** None.
