# A folder on a mount vanished with its last subfolder

**State:** fixed. **Found by:** a tester.

**How it showed.** `rm -r`, `mv` and `rmtree` failed on trees that an S3 client had written. `touch .` got ESTALE for good, once another machine had given the folder its marker.

**Cause.** `unlink` and `rename` gave a folder its marker before an entry left it, and `rmdir` did not. A change of a folder's attributes trusted the marker that the last lookup had found, and the kernel never looks a working folder up again.

**Fix.** `rmdir` keeps its parent too. A change of attributes reads the marker anew when its condition fails, and does not bring back a folder that has been removed.

**Cost.** The first `rmdir` in a folder that has no marker takes one more write.

**Test.** `foldersOutlastEntries` in `test/mount`.
