# What the fixes after 62376a93 left open, without a test

**State:** open. These came too late for tests that are expected to fail, which they still need. [The known issues](../../docs/known-issues.md#open-and-not-yet-held-by-a-test) describe them.

| bug | found by | cause |
| --- | --- | --- |
| A linked close undoes a grant, or an identical write | the fix's author, by reading | A linked version's id has neither its grants nor anything finer than a second. |
| A hang-up still raises `requests-failing` | the testers' reproduction, once, at ef360826 beside six other clusters; it had held after its fix | Not traced. |
| A file and a folder of one name | the mount's author, by reading | The two are different keys, and no call names both. |
| Going back with the members first hides uploads | a tester of the fix: 29 of 30 | Old leaders promise Creates, and new gateways no longer list promised uploads. |
| Old uploads with a NUL disorder listings | a tester of the fix | Only new ones are refused. The records' keys still do not sort by the upload's key. |
| Slow readers by `partNumber` take a link's places | a tester of the fix, on the real programs | It is the cause that was fixed for ranges, by another way. |
| Four seconds of 500 break a linked download | the same | A link is given 3 s of refusals. 62376a93 does it too. |
| A delete of an SSE-C object with a size gets 503 | the same; a regression | The check beside the ETag sends a HEAD, which such an object refuses. |
| `"to"` in a shared config file; no warning for a link's unknown user | testers of 62376a93 | `backup` and `usage` have flags of one name. Nothing compares the two files. |
