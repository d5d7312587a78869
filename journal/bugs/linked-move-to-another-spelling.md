# On versitygw, a move of a linked object to another spelling of its key lost it

**State:** fixed. **Found by:** a tester.

**How it showed.** With no fault, `aws s3 mv s3://b/out/x.bam s3://b/out//x.bam` succeeded, and the object was gone under both names. Beside a delete, such a copy also brought the key back.

**Cause.** The server takes both keys for one file, and refuses such a copy. The gateway copies with a GET and a PUT, and compared the keys as texts. So the move's delete removed the only file.

**Fix.** On [a server that may keep files](linked-slow-file-clock.md), a copy or a copied part between keys that are equal as paths, or but for their case, first looks both up. If they show one version, it gets 400 `InvalidRequest`, unless a listing has both.
A tester showed the need for that with `Done` and `done`, two empty objects of one second.
Where they are two objects, as `a\b` and `a/b` are on Linux, the copy goes ahead.

**Test.** `TestALinkedObjectIsNotCopiedToAnotherSpellingOfItsOwnFile` in `internal/s3api`, which fails without the fix. With the AWS CLI and versitygw, 8 of 8 such moves lost their object before, and none does now.

**Cost.** Up to three HEADs for such a copy, or two and two listings.
