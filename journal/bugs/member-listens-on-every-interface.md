# A member with `--client-listen :2379` never voted again after a restart

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** All three voted at the first start. One that restarted dialled the others' announced address, and so itself.

**Cause.** The address was announced as it was given.

**Fix.** A member refuses to start unless that address names a host, and points to `--client-advertise`, as gateways do.

**Test.** `TestAMemberRefusesAClientAddressThatOthersCannotDial` in `internal/metadata/etcdnode`, which fails without the fix.

**Cost.** Members that were started so need one more flag.
