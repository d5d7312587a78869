Record

# Ten thousand parts, 52 GB, and a million keys

These are the trials `parts` and `folder` of `test/recorder/sizes.py`, at f7dd1c64. Each ran once, and both at the same time on four full cores, so the times say little of the store's speed. **Every demand was met.**
The disk had room for only half of the object, so a script moved the other half of the object server's files into memory, and left links.

## One object of 10,000 parts

| step | seconds | what was checked |
| --- | --- | --- |
| The AWS CLI sends 52.4 GB in parts of 5 MiB, through an agent | 975 | its size, and an ETag of 10,000 parts |
| Every gateway, member and instance is lost | 9 | every way in serves again |
| The CLI reads it | 287 | every byte |
| boto3 copies it part by part, and completes the copy | 94 and 1.2 | the same ETag |
| The source is deleted, and a mount reads the copy | 141 | every byte, and then `fsck` |
| The copy is deleted | 23 | its bytes have left the bucket |

No gateway took over 311 MB of memory, no agent over 590, no member over 201, and the mount 95.

## One folder of a million keys

| step | seconds | what was checked |
| --- | --- | --- |
| 750 clients PUT tiny objects | 893 | none was refused |
| A mount lists the folder's parent | under 0.1 | the folder appears once |
| It lists the folder, in 318 MB of memory | 79 | each name once, and then the bytes of 1,000 files |
| Every node is lost | 10.5 | every way in serves again |
| `aws s3 ls` | 583, mostly the CLI's own core | each key once, in order |
| Four clients delete it in batches | 380 | no key was refused, and the empty folder is listed in 0.2 s |

**The members took up to 2.1 GB while it was filled, and 2.9 GB while it was deleted.** The catalog's benchmark, with far more objects, had shown 1.9 at most. The goal is 4. That was not traced.

## Not tried

100 GB, for which the machine had no room. The trial `written`, in which a mount writes 32 GB, ran only with a small file.
