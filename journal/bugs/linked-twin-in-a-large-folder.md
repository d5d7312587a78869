# On versitygw, a copy over an equal file in a large folder was refused

**State:** fixed. Nothing was lost. **Found by:** a tester, in [the fix for symbolic links](linked-move-through-a-symbolic-link.md), which caused it.

**How it showed.** Two folders held `shard_0` to `shard_1999`, equal in size and date, as after `cp -a`. A copy of `shard_2` from one to the other got 400, as if both keys were one file.

**Cause.** Equal files are told apart by a listing that must show both. Only one page was read, from `shard_` on, and other keys filled it.

**Fix.** The listing goes on until it has reached the key (`linked/paths.go`).

**Test.** `TestALinkedObjectIsCopiedOverItsTwinInALargeFolder` in `internal/s3api`, which fails without the fix.

**Cost.** One more listing for each thousand keys in between.
