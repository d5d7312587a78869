# A new key whose bytes were lost was a plain 404, although a late member had its claim

**State:** fixed. **Found by:** a tester, who started the only member with a surviving disk some seconds after the other two.

**Cause.** Only the rebuild read the members' claims. Afterwards `export` exited with 0 without the key, and no alert covered `keys-missing`.

**Fix.** Once the catalog serves, each member compares the claims that it brought with the keys that are named as missing. It reads the log from its note on, to learn each claim's key, and whether the verdict that named the key was for that very write.
If so, it commits the placeholder of a key in doubt, under a fence, so that it undoes no later write or delete. An export counts a missing key as presumed, and there is an alert.

**Still possible.** The key is absent until that member is back. It stays absent if a checkpoint has replaced those entries by then, or if the member restarts again in the moment before its commit.
A 403 for every missing key would not be sound, since nearly all of them are writes that nobody was told of.

**Cost.** While any key is named as missing, a member that starts with claims in its note reads the log since the checkpoint once more. After a crash amid new keys, exports of those keys' prefixes exit with 1 for up to a week, unless they have `--accept-presumed`.

**Tests.** `TestAClaimThatComesAfterTheRebuildPutsItsKeyInDoubt` and `TestANewKeyWhoseBytesAreLostIsNamedBeforeAndAfterARebuild`.
