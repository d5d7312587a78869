# A tiny object of an earlier release outlasts a KMS key that is no longer the bucket's default

**State:** fixed for the key that is the default at the upgrade. A limit for keys that were replaced before. **Found by:** a tester of clients, who did not write the code. [New objects are mended](tiny-object-outlasts-an-earlier-key.md).

**How it shows.** It is served after that key is disabled.

**Cause.** Its bytes are in the catalog, whose log and checkpoints move on to each new default. So it was judged by the default of the day.

**Fix.** If an earlier release has used KMS, the first new gateway writes `probe/tiny-objects`, once. That stays under the key of the upgrade, and objects in the catalog are refused when it is.
A full catalog also used to refuse the note that KMS is in use, which was found by reading. It now takes it.

**The rest.** Nothing records when the default changed. Once the log is truncated, a tiny PUT before a change and one after it can leave the same records.
To refuse all of them with any earlier key would [lock sound objects away](tiny-object-outlasts-an-earlier-key.md). The keys of segments of about that date would only give a guess. Writing the object again mends it.

**Tests.** `TestTinyObjectsOfAnEarlierReleaseStayWithTheKeyOfTheUpgrade` and `TestAFullCatalogTakesTheNoteThatKMSIsInUse` in `internal/gateway` fail without the fix. `TestATinyObjectOfAnEarlierReleaseIsRefusedWithTheKeyOfTheLog` is in `internal/s3api`.

**Cost.** Under KMS, one more GET a minute on each gateway that serves such objects. Those from before that key are refused with it too.

**Checked** by a tester of the S3 interface, who wrote none of this. What is stored allows no fix for keys that were replaced before the upgrade. Only the operator could say which key it was.

**A limit.** An engineer of the commit log, who did not write this, checked the argument, and it now stands in [the limits](../../docs/limits.md). Once the log is truncated, nothing in the bucket need be under that key, and only the bucket can tell a key's state.

**Checked again** against 505ead59's code, by a developer of the S3 interface who wrote none of this. The argument holds:

- That release gave a segment to every tiny object whose writer asked for encryption, and those go by their own key. The others have no record of a key, and its note says only "in use".
- Take two stores with one tiny PUT, made just before a change of the default in one and just after it in the other. Once both logs are truncated they hold the same, but one must refuse and one must serve.
- To note the keys of the log at the upgrade would help only until that truncation, which is also when the last of the object's bytes leave the old key.
