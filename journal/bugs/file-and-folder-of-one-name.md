# Two mounts could make a file and a folder of one name

**State:** fixed, but for [a file that hides a new key's parent](file-hides-a-later-close.md). **Found by:** the mount's author, by reading.

**How it showed.** One mount closed a new file while another made a folder of its name. Both succeeded, and the file hid the folder with all that was later written there.

**Cause.** The two are different keys, and each mount looked for the other's only before it stored its own.

**Fix.** Each now looks afterwards too (`mount/clash.go`), so at least one finds the other. That one deletes the version that it has made, and fails with ESTALE or EEXIST. A rename moves its file back, and fails with EISDIR. Both can fail.
A condition on two keys would be exact, but needs a new command in the log, and a linked bucket has none.

A mount that dies between the two steps leaves both keys, but its call has not succeeded.

**Cost.** One more listing for each new file, link or folder, and for each rename to a new name. In a linked bucket that is a trip to S3.

**Test.** `fileAndFolderAtOnce` in `test/mount`, in both kinds of bucket.
