# versitygw 1.12 with `--sidecar` is not refused

**State:** open. **Found by:** the test of that refusal, when the tests [moved to 1.12](guides-server-never-syncs.md).

**How it shows.** It does not sync the files that hold ETags, and judges `If-None-Match` by those. So by its source, a power cut can let a log entry be overwritten. That has not been tried.

**Cause.** The probe relies on metadata that outlives an overwrite, as it does on 1.8. Version 1.12 removes it. Release 62376a93 does not refuse that version either.

**A way to a fix.** Find another request whose answer shows a sidecar. By reading, the folder object `k/` and the key `k/meta/etag` clash in one. That has not been tried.

**Expected to fail:** `TestALaterVersitygwWithASidecarIsRefusedToo`.
