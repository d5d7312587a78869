Stands

# s3fs needs an option to make a large file shorter

**The goal was to allow that by default, and still never to cut a version that the client did not see. The two exclude each other.**

s3fs-fuse shortens a large file by copying its start onto itself, in parts that name no ETag, and gets 412. [The guard](bugs/copy-in-parts-joins-versions.md) cannot tell that from an old CLI that
changes a file's metadata after a longer version has replaced the one that it measured. Both send the same requests, and the second would destroy the new version's end.

| option | why it was not landed |
| --- | --- |
| Allow it if the key has only ever held this version, as for a copy to another key | It is one condition in `copiedRange`. But it allows one truncation in a key's life, and none on a link. And after a restore the client may have measured a version that the store has forgotten, which here would destroy the only copy. |
| Allow it if the same access key wrote or read this version | Tasks share a key. The guard's own test is such a story. |
| Go by the `User-Agent` | s3fs too may have opened an earlier version. |
| Keep the sizes of a key's earlier versions, and refuse only a cut to one of those | The most promising. A copy that means the whole object always ends at a size that it saw, so any other length is meant as a cut. It needs a filter in each version, a rule for deleted keys, and a note for links, whose history Mayfly does not see. It still lets a deliberate cut hit a version that its client did not see, as `truncate` does on a file system. |

## Why no option reaches the goal

The client's HEAD leaves no trace, so a store can only allow a cut if it knows that the key never had a version of that length.

- **On a link it never knows**, since other programs write and delete there.
- **In an own bucket it would have to remember every large version that has ended.** The peak ends about 60 a second, which is 5 million a day, and each would add a write to its delete.
  The filter of deleted keys has 1 MB, and already names 2 % of other keys wrongly after a million deletes. With its four hashes that is 68 % after five million. So a rule on it would work in a trial, and stop within a day of real use.

A refusal loses nothing, and a wrong cut destroys the only copy. So the refusal stays.

## What users do

With s3fs 1.90, on a file of 30 MB, `truncate` to 25 MB and then to 21 failed with EIO, and left the file whole. With `-o nomixupload` both succeeded, and the object had the right bytes. The guide names that option.
