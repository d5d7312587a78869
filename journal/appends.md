Stands

# An append continues its source's content

## The problem

Each fsync of a mounted file stored the whole file anew, so `samtools sort` took 3.8 times a local disk's time. [A loan](copies-in-parts.md) served only a copy of a whole source.

## Options

These were weighed on paper. Only the chosen one was built.

| option | why not |
| --- | --- |
| a version has blobs of several contents | Tickets, leases, releases, intents, the sweep's filter and a backup's pieces all go by one content. A place that was missed would delete bytes |
| new parts join the source's content, with a count for each blob | The counts of 10,000 blobs take 120 kB, which every copy and delete would write again |
| the same, and blobs that are left out wait for the content's last version | A file whose tail is rewritten at each fsync would leak for as long as it exists |
| **the same, but only while nothing else shares the content** | chosen: the blobs simply change hands, and one count is still enough |

A file that has been copied is stored anew at its next append, once. From then on it has a content of its own.

## What had taken a content for the name of its bytes

A key's versions can now have the same content and other bytes. These compare blobs instead: the check that a loan is of the version which was hashed (it compared content and size, so an edit in place would have passed),
the looks for lost bytes, and the guard's memory of KMS keys. An agent's cache goes by the upload's id.

## What it costs

- A failed part of an append leaves its segments under the content's old minute. In a store of over 256,000 segments the sweep gets there later, after 45 days at most.
- Blobs that an append leaves out are not deleted while any version of the content is being read. I first took that for a short delay. But four files that were appended to and read without a pause, with 181 MB in all, had 544 MB of garbage after 45 s.
  So a version counts what its content has shed, and is stored anew once that is 1 GiB and four times its size. That adds at most a quarter to the bytes that the appends store, and the old content's readers then come to an end.
- The Complete looks for all its segments, and is then logged, so it is never an intent.
- Tiny appends would make a file of tiny blobs. So it is stored anew once they average under 1 MiB, which costs each append about 1 MiB.

A request for each kept part would cost the judge the square of their number, since each reads the loan. So one command borrows up to 256.
