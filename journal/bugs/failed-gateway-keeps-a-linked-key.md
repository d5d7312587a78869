# A gateway that fails after a linked change keeps its key locked

**State:** open, for a gateway that has lost all other nodes. **Found by:** [a run with losses of power](../runs/power-losses.md).

**How it shows.** A PUT is acknowledged, but its gateway cannot free the key. Other changes of that key get SlowDown for up to 60 s. P101 allows that only for a write of unknown fate.

**Cause.** No other node knows that the change has ended.

**What is mended.** If the catalog has not taken a release within 0.3 s, the gateway tells the others, whose sweeps then remove those entries (`keylock.Released`).
That covers a gateway that dies or stops during an election, and one that has lost only the members. Gateways of 505ead59 refuse the call, which changes nothing.

**Why the rest is open.** A gateway that reaches only its client and the bucket can tell nobody.

| option | verdict |
| --- | --- |
| Answer 503 unless the key was freed | The key stays locked all the same, and a write that has landed fails too. |
| Have the next change look whether the bucket holds the result | A repeat or a direct writer may have put the same bytes there, while the first request is still on its way. |
| Leave word in the store's bucket | Not tried. It needs a new kind of object, its collection, and a GET by each change that is about to be refused. |

No option covers a gateway that has lost the store's bucket too. To the others, a run in which its PUT was answered then looks like one in which a direct writer has put the same bytes there, and the PUT is still on its way. In the second the key must stay locked.

**Checked** by a developer who wrote none of this, by reading. The argument holds only for a later change that could make the first one's condition true again, such as a delete after a creation, and behind a change of tags, which has none.
Any other could pass a lock whose condition the key no longer meets. That needs each try's condition in its lock, and a look at it by every later change. It is not built, since a mistake there would lose a write to save a wait.

**Cost.** One call to each gateway, and one read of the locks by each, after a slow release.

**Tests.** In `internal/linked/keylock`, `TestAnotherGatewayFreesTheKeyOfOneThatFailsAfterItsChange` fails without the mend. `TestAKeyIsFreedThoughItsGatewayLosesEveryOtherNodeAfterItsChange` is the same story with nobody told, and is expected to fail.
