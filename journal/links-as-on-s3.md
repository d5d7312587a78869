Stands

# Links that answer as S3 would, and change while gateways run

## The problem

Nextflow reads an object's ACL to see whether it may read it, and got 501. A Requester Pays bucket never opened, since it denied the gateway's check. A public bucket needed credentials. A copy of an archived object got 503 for ever.
And each change of the links file took a restart of every gateway.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| What does an ACL say? | The bucket's own, with accounts hidden, and one more grant for the caller's rights in the link. | The bucket's alone: it never names the caller, so Nextflow takes every file for unreadable. One made up without asking: it hides an absent key. |
| Who accepts a bucket's charges? | The client, as on S3. The link's check finds out that the bucket asks for it, by being denied and then trying with the header. From then on the gateway's own requests accept, and a client that does not is refused. | Always sending the header: a client that has not agreed could spend money. Passing on only the client's: lookups, refills and warming have no client. |
| How is a public bucket told? | By `anonymous`. Its check may be denied, since such a link reads only what everybody can. | Falling back when no credentials are found: a gateway on AWS always has some. |
| Which settings are asked of another server? | Those that any server knows. | All: a server that ignores an unknown parameter would send a listing of the whole bucket, and a policy can name the link's key. |
| When is an added link served? | Once its name is reserved in the log. Until then it is hidden. | At once, as at a start: a slip would hide one of the store's own buckets. Exiting, as at a start: one edit would end every gateway. |
| What does a broken file do? | After 3 s it revokes what its text no longer has, and grants nothing. No name is freed meanwhile. | Nothing: a removed user would go on writing. Closing every link: one comma would stop every pipeline. |

A request keeps the links that it found when it came, so a link cannot turn into one of the store's buckets half way through. A change looks once more under its lock.
