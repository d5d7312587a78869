# A copy that has moved bytes for 10 s is not repeated when its gateway fails

**State:** open. **Found by:** reading, when [repeats](../repeated-writes.md) were built.

**How it shows.** The client's connection to its agent breaks in the middle of the answer. Nothing wrong is stored, and the copy undoes no later write.
Only a copy that reads and writes its bytes can last so long: a part, a new checksum or encryption, or a linked source. At usual speeds that is gigabytes. A somewhat shorter copy is repeated, but gets 503 if its tries together take over 9.5 s.

**Cause.** As S3 does, a gateway answers such a copy with 200 after 10 s, and sends spaces until it knows the outcome. From then on it asks the agent whether the copy is still wanted by a single byte in the body, which carries no id.
Without the id, another gateway cannot learn whether the copy has taken effect.

**What would mend it.** The id could follow that byte, and the agent could join the repeat's document to the answer that it has begun. Agents of the last release would pass the id on to their clients, so it needs a new header as well.
An id in the answer's first headers would not do, since an id expires after 2,048 entries.

**What a user can do.** Leave the SDK's retries on.

**Test.** `TestALongCopyOutlastsItsGateway` in `internal/agent` is expected to fail.
