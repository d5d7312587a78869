# Two errors put secret keys into logs and `status`

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** A `credential_process` printed a line beside its JSON, and its whole output was logged. A users file with `"secret_key: …"` was reported with that text.

**Cause.** The SDK's error quotes the output, and the decoder's an unknown name. Both were passed on.

**Fix.** The first is replaced where every key is fetched (`awsconfig`). An unknown field is named by its line and column. To quote names that look harmless would still show a secret that has lost its field's name.

**Tests.** `TestTheErrorOfAChattyProcessHoldsNoSecret` in `internal/base/awsconfig` and `TestNoSlipInAUsersFileIsReportedWithASecret` in `internal/s3api` fail without the fix.

**Cost.** None.
