# 256 operator's commands at once shut the admin port to its probes

**State:** fixed. **Found by:** a tester, attacking [the limits on the admin port](strangers-at-the-admin-port.md), which caused it.

**How it showed.** While that many `mayfly warm` or `stat` ran, `/healthz`, `/readyz` and `/metrics` were reset.

**Cause.** The first limit on that port's connections counted long commands with everything else.

**Fix.** 1,024 requests with a login are served at once, and 256 more connections are left for others.

**Test.** `TestLongCommandsLeaveRoomForProbes` in `internal/admin` fails without the fix.

**Cost.** A further command gets 503.
