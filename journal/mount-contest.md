Stands

# Testing two mounts against a model

## The problem

Testers found a dozen ways in which a mount lost data, and the checker drives no mount. The mount's own tests played one mount against a local folder, or one fault at a time.

## Options

| option | verdict |
| --- | --- |
| Free-running workers, and a search for a linearization | Its model was written, and dropped unrun. A seed would not repeat a run. The model would have to excuse each race that the guide allows, such as both names of a linked rename, and each mistake in that is a test that fails now and then. A test of renames that raced freely passed on the mount that had the bug |
| **One thread draws every call, and holds a change's answer back while the others go on** | Chosen. The order of effects is known, so the model is a version for each name, and a seed repeats exactly. It reaches no race within one request, which the gateways' own tests have to cover |

[The contest](../test/mount/contest_test.go) has two mounts and an S3 client, three files, a `mkdir` lock, and two texts. While an answer is held back, somebody usually puts back just what the change had found. Then the answer is delivered, or lost, or the agent or the mount is killed. After each call the store must agree with the model, and a call may fail only where nothing can know its fate.

    go test ./test/mount -run TestMount/contest -seed 7 -steps 5000

## What it finds

`make planted` takes one fix out at a time (`test/planted/mount_test.go`). With the first seed, the contest finds each:

| planted | how it showed |
| --- | --- |
| a repeat is a new request | a deleted file came back |
| every RELEASE publishes | a close succeeded over another's version, since its draft had been published before |
| a version is known by its ETag | a close succeeded over equal bytes |
| a linked rename is two requests | a rename and its reverse left neither name |

At first it missed the second and the third. The seed drew only one mapping, and the header that keeps an object's properties turned out to guard the version too.

## What the mount's fixes cost

These are medians of seven calls on a file of 20 kB, in ms, with the lab's profile `aws` and the mount's own agent. The two builds ran in turn on four cores of a busy machine, so differences of 10 ms mean nothing. The later build has the gateways' fixes too.

| | create | read | overwrite | chmod | rename | unlink |
| --- | --- | --- | --- | --- | --- | --- |
| own bucket, 62376a93 | 93 | 6 | 168 | 169 | 141 | 80 |
| own bucket, with the fixes | 101 | 9 | 168 | 165 | 144 | 88 |
| linked, 62376a93 | 238 | 95 | 139 | 330 | 601 | 172 |
| linked, with the fixes | 340 | 113 | 375 | 563 | 862 | 199 |

A link pays for the looks that compare and learn a version's id, and for reading what a change must keep.

Sixteen writers made 227 new files in a link, while a gateway was killed twice and their agent twice. One close failed with EIO, since [a creation there is not repeated](bugs/mount-repeats-a-change.md) once it may have taken effect.
