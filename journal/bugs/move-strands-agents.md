# After the guide's move of a store, agents answered 503 for good

**State:** fixed, in the guide. **Found by:** a tester.

**How it showed.** A store was moved to a bucket of another name, or got a new id, as catalog.md says. Gateways served, and every agent refused them as another store's until it was restarted.

**Cause.** An agent keeps to the store that it first met, and the guide left agents out of "every node".

**Fix.** The guide and the agent's message say to restart it. The agent itself must go on refusing. To it, a move looks the same as this: its store is down for a while, and a copy with the same users has taken
the port. Following that copy would give stale reads and lose writes, and only the operator knows which it is.

**Test.** None for the words. `greet_test.go` in `internal/agent` demands the refusal.

**Cost.** None.
