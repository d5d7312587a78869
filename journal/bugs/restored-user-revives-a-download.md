# Putting a removed entry back revives the downloads that its expiring keys had begun

**State:** open for downloads, and fixed for writes. **Found by:** a tester of [the fix for new requests](restored-user-revives-expiring-keys.md), on the real programs.

**How it shows.** An expiring key begins a PUT, and a download through an agent. Its entry is then removed for 2 s. New requests got 403, but the PUT was stored, and the download finishes.

**Cause.** Only a new request asked whether its key's grantor had been removed. The later checks in `access/later.go` asked just whether it is in the file now.

**Fix.** The check before a commit asks too, which costs nothing. A ticket does not say when its key was issued. The time of its GET is of another gateway's clock, and so could end a sound download. The ticket needs the key's own time, which has not been built.

**Tests.** `TestAUserWhoIsPutBackRevivesNoWriteOfAnExpiringKey` fails without the fix. `TestAUserWhoIsPutBackRevivesNoDownloadOfAnExpiringKey` is expected to fail.
