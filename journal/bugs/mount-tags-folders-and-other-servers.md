# A tag failed a mount's append, a close hid a folder, and another server's files were misnamed

**State:** fixed. **Found by:** a tester.

| how it showed | cause | fix | test in `test/mount` or `internal/mount` |
| --- | --- | --- | --- |
| A scanner tagged a file of over 8 MiB during an append, and the close got ESTALE | The Complete's 412 was taken for a replacement. Once conditions named ids, every file had this | An id's first half now names the write alone. If only the rest differs, the mount goes on from the new version, and publishes again | `taggedMeanwhile` |
| A new file's close succeeded although another machine had made a folder of its name, which the file then hid | The condition guards `NAME`, and a folder is `NAME/` | The mount lists the prefix before it creates a file. Two machines can still do both within one trip, since S3 has no condition on two keys | `folderMadeMeanwhile` |
| On a link to versitygw, listings dropped or changed names with `%` or `+`, and a file without an ETag gave ENOENT | The mount decoded keys that the server had not encoded, and took a missing ETag for absence | It decodes only if the answer says so, fails on a key that it cannot read, and goes by the id | `TestAServerThatNeitherEncodesKeysNorGivesETags` |

**Cost.** A new file's first close sends one more listing. A file that is tagged during its upload sends its changed parts again.
