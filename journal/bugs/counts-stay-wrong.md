# Counts that a bug had spoilt stayed wrong, and `fsck` passed

**State:** fixed. **Found by:** testers, on 62376a93.

**How it showed.** After [a hostile Abort](abort-reaches-another-buckets-upload.md), its sender's account stayed too low and the victim's too high, and the sender's own parts stayed for good.
After [a salvage that overlooked a loan](loans-were-not-counted.md), a copy was not counted. `fsck` passed both stores, since a rebuild gives the same wrong records.

**Cause.** Only a rebuild of a store of level 0 compared the counts with the records.

**Fix.** `fsck` makes that comparison on a running store, and allows for the intents that are resolved but not settled. It names each wrong account, and fails.
`fsck --repair` commits the differences, which commute with other writes, and releases parts that no upload has. A note with the last recount's stamp keeps two repairs from both adding theirs.
An object whose bytes such a bug has taken was already named, by its missing segments. A part that was taken from an open upload leaves no trace but in the accounts, and its Complete gets InvalidPart.

| option that lost | why |
| --- | --- |
| the collector recounts by itself | It needs up to 256 MiB, which a gateway's limit does not leave, and two scans of the whole catalog |
| every rebuild recounts | A rolling upgrade has no rebuild, and the store is down for as long as one takes |
| also lower a count of copies that is too high | That only leaves bytes to the sweep, and a mistake in lowering one would delete data |

**Tests.** `TestCountsThatWereLeftWrongAreMendedOnceBesideOtherWrites` in `internal/store`, and `TestFsckFindsAndCorrectsTheCountsThatAnAbortHasSpoilt`, whose store is spoilt by the real programs of 62376a93.
The random test of loans recounts after each step, beside the other clients, and must find nothing.

**Cost.** `fsck` scans the catalog twice more. The wire has two more kinds of op, which a leader of 62376a93 refuses. Until the operator runs the repair, a copy that is not counted can still lose its bytes.
A tester showed that an earlier backup brings such a count back, so [the collector now recounts such stores](old-salvage-leaves-copies-uncounted.md).
