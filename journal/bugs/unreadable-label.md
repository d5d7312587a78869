# A label that its server could not read kept every restarted gateway unready

**State:** fixed. **Found by:** a tester.

**How it showed.** In a store on several servers, the GET of one `probe/server-…` broke off each time. Running gateways went on, and none became ready after a restart.

**Cause.** A gateway read the label, although only its presence matters.

**Fix.** If that fails, it lists the label. If the read then fails once more, it lists from then on. At first one spell of errors was enough for that, which cost only listings.

**Test.** `TestALabelThatCannotBeReadKeepsNoGatewayFromStarting` in `internal/metadata/identity`, which fails without the fix. The tester's case holds. `TestAPassingFaultDoesNotTurnEveryLookAtALabelIntoAListing`, beside it, fails without the second read.

**Cost.** Such a gateway starts up to about 10 s later, and its looks at further servers are listings.
