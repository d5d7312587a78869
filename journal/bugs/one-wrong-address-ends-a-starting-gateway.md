# A starting gateway exited if one of its catalog addresses was wrong

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With four addresses, of which one led to another store, some starts ended with "wrong bucket or wrong catalog".

**Cause.** The gateway kept to the first store that answered, and compared only that one with its bucket.

**Fix.** If they differ, it turns to the bucket's store. It exits only once most of its addresses lead to another, as a running gateway does.

**Test.** `TestAStartingGatewayOutlivesAWrongAddressThatAnswersFirst` in `internal/gateway`. It calls the new step, so it does not compile without the fix.

**Cost.** None.
