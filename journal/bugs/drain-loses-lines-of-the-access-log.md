# An orderly stop lost lines of the access log

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** Of 80 transfers that outlasted the drain, the log had 57 to 78, and did not mark the GETs as broken.

**Cause.** Closing the server does not wait for its handlers, and the log made its last write meanwhile.

**Fix.** The drain waits up to 2 s for them, and a body that it cut counts as broken.

No wait is enough, since a change of a linked bucket outlasts its client, and a longer one would meet the supervisor's SIGKILL. So each request keeps a draft of its line (`s3api/accesslog.go`).
Those that are left at the end are logged with the error `CutOff`, and a batch's keys as attempted.

By reading, the same loss had a second cause: if another part of the gateway failed, the log ended at once, while requests drained for 30 s. It now ends after the drain. That has no test of its own.

**Test.** `TestADrainWaitsForTheHandlersThatItCutsOff` in `internal/cluster/network/connlimit`, which fails without the fix.
So does `TestADrainWaitsForAHandlerThatIsSlowToEnd` in `internal/s3api`, whose handler takes an hour.

**Cost.** A stop can take 2 s longer. Each request makes two drafts, and an entry in a map. Not measured.
