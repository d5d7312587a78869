Stands

# Plans for linked objects that can change

A fresh object is no longer sealed, but passed on for 2 s: [no read waits for a date](one-rule-for-dates.md).

## The problem

Since [downloads outlast overwrites](bugs/linked-overwrite-breaks-download.md), such an object came whole from the one gateway that had secured it. So it used neither the agent's table nor relays, and one under 2 s old was passed to the bucket for every reader.
A crowd of 400 on 100 MB had a p99 of 1,619 ms when the file was old, and 2,527 when it was fresh, with 432 copies from the bucket. The bare bucket took 862.

## Choices

| question | options | chosen, and why |
| --- | --- | --- |
| Who secures a planned download? | the first gateway, on its disk; a spare GET for each; the agent's table | **The table, if the download fits its window, and else a spare GET** that a gateway passes through. The first would send every byte to one gateway again. The second is 4,000 GETs of one prefix in a crowd, which S3 refuses. |
| A slow client | keep its blocks; hand over to a gateway | **Hand over**, but only once that gateway has secured the rest. If the version has gone by then, the blocks stay for as long as the client takes. |
| 4,000 HEADs at once | one in flight for each key, and the rest wait for the next; one every 5 ms | **One every 5 ms.** A reader may share only a HEAD that was sent after it came, so the first option costs up to two trips. A reader takes the first answer to its own HEAD or any later one. |
| A fresh object | pass it on for 2 s; serve it from memory once its date is sealed | **Once it is sealed**, on S3 and for agents. The read has to [wait for that anyway](bugs/linked-unmodified-since.md), and no other version can get its marks afterwards. This trusts S3 to show a version within 0.2 s of dating it, where it was 1 s. To be wrong, two versions of one second also need one MD5. |
| A key that is written all the time | wait, and then pass the read on, which waits again | The gateway remembers the key's last open date. If there was another within 30 s, it passes the read on at once. |

## The floor

An old file costs a HEAD of 30 to 80 ms before anything else. **A fresh one cannot reach 150 ms.** Its readers wait for the end of its second and 0.2 s more, then for a HEAD, and then for a GET of each piece: 0.3 to 1.4 s.
Only telling clients a date that a later version may share would avoid the wait. Under an immutable prefix there is none.

These were weighed, and none was built:

| way | why not |
| --- | --- |
| Hold back later writes of the key until the second has passed | Others write to the bucket directly. |
| Tell an earlier date, or none | The version would fail its own `If-Unmodified-Since`, and a client that reads the date could not parse the answer. |
| Have the write wait instead | The hand-off takes as long. |
| Fetch the bytes during the wait | It saves one GET, of about 100 ms in 730, and keeps bytes under marks that another version may still get. |
| Give an old file's plan before its HEAD has answered | An agent, which is not trusted, would get bytes that have been deleted, or whose KMS key is disabled. |
