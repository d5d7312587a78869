# boto3 with a slow clock failed every attempt at a call that named two contested keys

**State:** fixed, before any release had it. **Found by:** a tester of [the rule for echoes](../slow-clocks.md), on the real programs.

**How it showed.** With a clock 60 s behind, all five attempts at a copy, or at a DeleteObjects of two keys, got 503 if another machine had just written both keys with the same access key.

**Cause.** A refusal's stamp named one date. That could not say which of two writes its client had heard of, so none was given.

**Fix.** The stamp is a hash of the later dates of all the request's keys, and an echo passes only while that hash is unchanged. Each further write raises a date, since one that passes by an echo is recorded a second after those that it has heard of.
A hash of 21 bits fits the stamp. So an echo that is held up beyond a later write passes once in two million times. A sum of the dates would miss a key that leaves the set as another enters it.

**Test.** `TestAnEchoExcusesSeveralKeysUntilOneIsWrittenAgain` in `internal/s3api` fails without the fix.
