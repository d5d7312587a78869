# versitygw 1.12 with `--sidecar` was not refused

**State:** fixed. **Found by:** the test of that refusal, when the tests [moved to 1.12](guides-server-never-syncs.md).

**How it showed.** It does not sync the files that hold ETags, and judges `If-None-Match` by those. So by its source, a power cut can let a log entry be overwritten. That has not been tried.

**Cause.** The probe relied on metadata that outlives an overwrite, as it does on 1.8. Version 1.12 removes it. Release 62376a93 does not refuse that version either.

**Fix.** The probe's key is now `probe/X/meta/etag`. A sidecar then has a folder where it would keep the ETag of `probe/X/`, and answers a HEAD of that with 500. Every other server answers 404.
A 500 alone proves nothing, and a wrong verdict would end a node. So the probe goes on to ask for that folder and for one that does not clash, 32 times in a random order, and refuses the server only if every answer fits.

A sign that is a success would have been better. The source of 1.12 has none that a request can reach: each clash ends in an error.

**Cost.** One more HEAD at a node's start. A store that 62376a93 ran on 1.12 with `--sidecar`, against the guide, must be moved.

**Tests.** `TestALaterVersitygwWithASidecarIsRefusedToo` in `test` runs the real server. `TestAServerThatFailsInAnyRhythmIsNotTakenForASidecar` in `internal/backing` holds the other side.
