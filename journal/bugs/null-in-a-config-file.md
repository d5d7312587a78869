# A null in a config file meant the default, in silence

**State:** fixed. **Found by:** a tester who did not write the code, at b4d63ebe.

**How it showed.** With `{"function-budget": null}`, as a template writes for a variable that is not set, a gateway served with no cap on its bill. TLS between nodes and the owner's check could be lost alike.

**Cause.** The file had a reader of its own, which passed the null on as "not given". The users and links files already refused it.

**Fix.** The file is read by `strictjson` too. So is a session's policy, where `"Condition": null` had lifted the condition.
Errors in the config, users and links files name their line, also those in what an entry means.

**Tests.** `TestAConfigFileIsReadWholeOrRefused` and `TestAFaultInTheUsersOrLinksFileComesWithItsLine` in `cmd/mayfly`, and the refused policies in `internal/s3api/policy`.

**Cost.** None expected, and none was measured.
