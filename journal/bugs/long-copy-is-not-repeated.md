# A copy that has moved bytes for 10 s is not repeated when its gateway fails

**State:** fixed. **Found by:** reading, when [repeats](../repeated-writes.md) were built.

**How it shows.** The client's connection to its agent breaks in the middle of the answer. Nothing wrong is stored, and the copy undoes no later write.
Only a copy that reads and writes its bytes can last so long: a part, a new checksum or encryption, or a linked source. At usual speeds that is gigabytes. A somewhat shorter copy is repeated, but gets 503 if its tries together take over 9.5 s.

**Cause.** As S3 does, a gateway answers such a copy with 200 after 10 s, and sends spaces until it knows the outcome. From then on it asks the agent whether the copy is still wanted by a single byte in the body, which carries no id.
Without the id, another gateway cannot learn whether the copy has taken effect.

**Fix.** The gateway no longer begins the answer to an agent. It sends an interim answer every 10 s, upon which the agent sends its client the 200 and the spaces (`agent/keepalive.go`).
So the question is always the one with an id, and any gateway's document can end the answer. A copy whose gateway has failed also has no deadline for its repeat, which must move all the bytes again.
One that was refused with 503 keeps it, so an outage of the bucket is still told within 10 s. If no gateway can finish, the answer ends with an error document, as on S3.

The first plan was to let the id follow the byte. That needs the same joining in the agent, and a parser as well, so it was not built. An id in the answer's first headers would not do, since an id expires after 2,048 entries.

**Test.** `TestALongCopyOutlastsItsGateway` in `internal/agent` fails without the fix. The two tests after it cover a first try that took effect, and the error.
The first version of the fix lifted the deadline also when a repeat ran into it, so a copy was not refused within 10 s without the bucket. An independent recording found that (`TestTheRepeatOfACopyThatWasRefusedKeepsItsDeadline`).

**Cost.** Gateways still ask by the byte if an agent of 45033b0 runs on through an upgrade. A new agent needs new gateways, as it does for reads.
