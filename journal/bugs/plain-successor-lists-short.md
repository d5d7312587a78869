# A successor without early parts listed an upload short

**State:** fixed. **Found by:** the author of [an earlier fix](lost-early-parts-are-reported-once.md), by reading.

**How it showed.** An agent answered a part early, and was killed or gave the part up. Its successor ran without `--early-parts`, and passed ListParts on. A client that completes what it lists then published a short object.

**Cause.** Whether an agent doubted an upload went by its own flag. The danger comes from the flag of the agent that took the parts.

**Fix.** The upload's id says it. An agent that answers early asks for an id that ends in `.early`, and both it and the gateway allow an early answer only for such an id. Every agent refuses to list a marked upload that it has not begun.

| option | why not |
| --- | --- |
| The old agent tells its successor of its losses | One that is killed tells nothing |
| A file on the agent's disk | A container's successor has another disk, and an agent needs none |
| No agent lists an upload that was begun elsewhere | No upload could be resumed through an agent, even where nobody uses the flag |

**Cost.** No request is added. Parts are not early if their upload was begun without the flag, or while its agent or gateway is of release 62376a93.
An upload whose early parts were answered by an agent and a gateway of that release has no mark, so keep the flag until such uploads have ended.

**Test.** `TestAnAgentWithoutEarlyPartsListsOnlyUploadsThatCannotHaveHadAny` in `internal/agent`.
