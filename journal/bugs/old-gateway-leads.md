# An old gateway that was left running through an upgrade could stop all collection

**State:** fixed. **Found by:** a tester.

**How it showed.** A gateway of an earlier release joined the new roster, and had the first name. It could read nothing, so no garbage was collected while it ran.

**Cause.** Gateways left the upkeep to the first of them, whatever its version.

**Fix.** An entry of the roster has its gateway's format, and older ones rank last.

**Test.** `TestAGatewayThatAnUpgradeHasLeftBehindKeepsNoOtherFromLeading` in `internal/cluster/membership`, which fails without the fix. The tester's case holds with 11bfd11.

**Cost.** One more field in the roster, which older programs ignore.
