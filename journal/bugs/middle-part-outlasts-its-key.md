# Parts were served after their KMS key was disabled

**State:** fixed. **Found by:** a tester who did not write the code. [The journal](memory-outlasts-a-disabled-key.md) had admitted a rarer case.

**How it showed.** The bucket's default key changed once during an upload whose parts came out of order, and the old key was disabled. A middle part was served for good, and any old part for two minutes after Complete.

**Cause.** Only the first and last segment were asked about. Complete dated all parts by the first, and its result counted as new.

**Fix.** Before a gateway first serves old bytes, it reads one byte of each of their segments, and learns its key (`kmscheck/survey.go`). Later questions include one segment of each key. An upload's age counts from the minute in its content's id, and so does a copy's. Complete asks about its oldest part.

| option | why not |
| --- | --- |
| Ask about every segment each minute | As many requests as reading it from the bucket. |
| Survey a whole object at its first read | A small range of 100 GB would wait for seconds. |
| Record each part's key when it is stored | Needs a new layout, leaves stored objects out, and is false after a move of the bucket. |

**Test.** `TestNoBytesOutlastAnEarlierDefaultKey` in `internal/s3api`, which fails without the fix, and the tests of the survey in `kmscheck`.

**Cost.** Only under KMS, and only for objects of over two segments whose upload began over two minutes ago: one GET for each segment that is read, once on each gateway. By calculation, at 30 ms a request, the first byte of a read to the end waits about 0.1 s for each GB. Not measured.
