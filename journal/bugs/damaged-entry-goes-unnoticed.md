# A damaged entry was not noticed while the catalog ran

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** One bit of an entry was flipped. Nothing was reported, the next rebuild stopped, and salvage lost the entry's writes.

**Cause.** The leading gateway's check only listed the log and the checkpoint.

**Fix.** Each check also reads some entries or parts with their copies, in rotation, and repairs damage as it does a loss. An entry must equal its copy. Until then a rebuild uses [the copy](last-entry-lost-without-a-mark.md).

**Test.** `TestTheLeaderRepairsDamageByItself` in `internal/metadata/commitlog`, which fails without the fix.

**Cost.** Up to 64 GETs every 10 s, on an idle store too.
