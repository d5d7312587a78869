# An agent never took up a new secret of the same access key

**State:** fixed. **Found by:** a tester of agents, who did not write the code.

**How it showed.** After a change of secret, or once a typo in it was mended, all requests got 503 until the agent was restarted.

**Cause.** The SDK's signer keeps what it derives from a secret for a day, under the access key alone.

**Fix.** Agents, links, and the clients of the store's bucket and of Lambda take a new signer when the secret changes (`awsconfig.Signer`).

**A replaced file** was also ignored while the old key could still greet, so that all writes got 403 once that key was made read-only. The agent now reads the file each second, and takes its key once a gateway accepts it.
To take it at once would fail every request if the file is replaced before the users file. `TestAnAgentTakesTheNewKeyOfItsFileOnceAGatewayKnowsIt` fails without that.

**Cost.** Four hashes at each change of key.

**Test.** `TestAnAgentSignsWithTheNewSecretOfItsAccessKey` in `internal/agent` fails without the fix.
