# s3fs's exclusive create raised EINVAL, and not FileExistsError

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** `fs.open(path, "xb")` on a key that exists was rightly refused, but `except FileExistsError` did not catch it. Own and linked buckets were alike.

**Cause.** s3fs looks for `<Condition>If-None-Match</Condition>` in the 412. Only reads had that element, and a link kept only the code and message of its bucket's answer.

**Fix.** A 412 names `If-Match` or `If-None-Match` if that is the request's only condition (`explainPrecondition`). To pass on the bucket's element would have missed the refusals that a link makes itself.
With several conditions it names none, since a wrong name would say that an absent key exists.

**Test.** `TestARefusedWriteNamesItsCondition` in `internal/s3api` fails without the fix. The real s3fs now raises FileExistsError in both kinds of bucket.

**Cost.** None.
