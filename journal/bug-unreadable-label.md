# A label that its server could not read kept every restarted gateway unready

**State:** fixed. **Found by:** a tester.

**How it showed.** In a store on several servers, the GET of one `probe/server-…` broke off each time. Running gateways went on, and none became ready after a restart.

**Cause.** A gateway read the label, although only its presence matters.

**Fix.** If that fails, it lists the label, and does so from then on.

**Test.** `TestALabelThatCannotBeReadKeepsNoGatewayFromStarting` in `internal/metadata/identity`, which fails without the fix. The tester's case holds.

**Cost.** Such a gateway starts about 5 s later, and its looks at further servers are listings.
