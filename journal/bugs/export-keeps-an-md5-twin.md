# A repeated export kept a file whose successor collided with it in MD5

**State:** fixed. **Found by:** a tester of the operator's tools, with a published collision. The second export said that the file was there already, and exited with 0.

**Cause.** A file counted as a version if it had its size and ETag.

**Fix.** An export notes in an extended attribute which blobs a file was written from, and writes it again if the version has others. A tiny object's bytes are in its record, and are compared whole.
The stamp would have served too, but a change of tags would then rewrite a large file.

**Cost.** A file is written again if the same bytes have been uploaded again. A file without that attribute, or that somebody has touched, is still judged by its MD5, since only a download could do better.

**Test.** `TestAFileDoesNotPassForOtherBytesWithItsETag`.
