# A short refusal by the bucket made systemd give a node up for good

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A node exits if the bucket refuses it at its start. With a restart every second it reached systemd's limit of five starts in 10 s, and stayed down once the bucket was mended.

**Cause.** The units kept the default limit.

**Fix.** `StartLimitIntervalSec=0` in all three units.

**Test.** "systemd never gives a node up" in `deploy/aws/test/template.test.js`, which fails without the fix.

**Cost.** A node with a wrong flag restarts every second until it is mended.
