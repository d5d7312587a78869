# A Version 2 URL for one prefix listed the whole bucket

**Fixed.** Version 2 signs a fixed list of parameters, and `prefix` is not on it. Reproduced: one signature was accepted with `prefix=public/`, with `prefix=secret/`, and with none.

No check can bind the prefix, and a URL without one may have had it cut off. So every presigned Version 2 listing is refused, with a message that names Version 4: of objects,
versions, uploads and buckets. Requests that carry a Version 2 signature in their header still list, since their sender holds the key.

**Cost.** boto3 presigns with Version 2 unless told otherwise, so a program that hands out listing URLs needs one setting.

**Test.** `TestAVersion2URLCannotListBeyondItsPrefix`, whose six refusals were all accepted before.
