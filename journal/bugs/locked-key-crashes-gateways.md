# A PUT of a linked key that was locked crashed its gateway

**State:** fixed. **Found by:** a tester, minutes after [the fix for batches](linked-lock-fails-a-batch.md) had caused it.

**How it showed.** Gateways panicked 69 times in three minutes, as clients repeated such PUTs.

**Cause.** The lock's refusal had become a struct with a slice. It ends the request's body, and net/http compares that error with `==`, which panics for such a type.

**Fix.** The refusal is a pointer.

**Test.** `TestARefusalNamesTheLinesThatAreStuck` in `internal/linked/keylock` requires that it can be compared, which the old type could not.

**Cost.** None.
