# An Abort in one bucket destroyed the parts of an upload in another

**State:** fixed. **Found by:** a tester, on 62376a93.

**How it showed.** An account that could only list a bucket saw an upload's id there. In its own bucket it began an upload of the key `k`, NUL, that id and a dot.
It then aborted the key `k`, with the rest of that text as the id. The other upload lost its parts. Sent during that upload's Complete, the Abort released the bytes of the acknowledged object. The sender's quota was lifted by their size.

**Cause.** An upload's record is named by its key, a NUL and its id, and a key may have a NUL. So both divisions of the text found the sender's own record.
Parts are kept by content alone, and the judge took the content from the client's id. That had been safe while an id had exactly 44 characters. Once ids carried a command after a dot, the parser ignored all that followed it.

**Fix.** Two rules, of which either is enough:

- `object.UploadContent` accepts only what a gateway writes: lower-case hex, and base64 after a dot. An id then has no NUL, slash, space or line break.
- The judge and the reads compare the key and the id with those in the record, and take the content from the record (`contentOfUpload`).

`seal.Open` also refuses line breaks, which its decoder skipped. They gave each sealed id, ticket and session token many spellings.

**Other names that are joined from a client's text.** A version's name has a bucket's name first, which has no slash and must exist. A fence's subjects join an id that has passed the parser.
The id of an upload in a linked bucket may have no slash or control character (`plainID`), and its notes quote each field. None of them can be divided in two ways.

**Test.** `TestAnUploadIsReachedOnlyByItsOwnKeyAndId` in `internal/store`, and `TestARecordHasOneSpelling` in `internal/base/seal`. Both fail without the fix.

**Cost.** The judge decodes an upload's record for each part, where it only looked whether there was one. Nothing stored changes.
