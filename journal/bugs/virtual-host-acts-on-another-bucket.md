# A virtual host in another spelling acted on another bucket

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** A client's endpoint ended in a dot, or `--domain` had a capital, a last dot or a port. A PUT or DELETE of `results/a` in the bucket `work` then overwrote or deleted `a` in the bucket `results`.

**Cause.** The host did not match, so the request was read in path style.

**Fix.** Both names are brought to one spelling (`s3api/virtualhost.go`). A domain that no host could match, such as a URL or a wildcard, stops the gateway's start. To refuse unknown hosts would break path style under any other name.

**Test.** `TestNoSpellingOfAVirtualHostLeadsToAnotherBucket` in `internal/s3api` fails without the fix.

**Cost.** None.
