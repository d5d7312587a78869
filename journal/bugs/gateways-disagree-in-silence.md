# Gateways with different `--max-instances` were no problem to `status`

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** They served rightly, but looked for stripes in different shards, and neither `status` nor `doctor` said so.

**Cause.** Each gateway judged only itself.

**Fix.** The gateway that collects the reports compares them, and finds `gateways-disagree`.

**Test.** `TestGatewaysWithDifferentMaxInstancesAreAProblem` in `internal/admin/status`, which fails without the fix.

**Cost.** None expected, and none was measured.
