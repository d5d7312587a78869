Stands

# Requests that are refused, or not understood

## A request that is accepted and half ignored

The front end had a list of what it knew that it lacked, and let everything else through. So `PUT ?append` replaced the object,
`DELETE /bucket?quota` deleted the bucket, and a CopyObject with a range copied everything. Each is a feature of some other
store, and outside tests found them. A longer list would have been out of date with the next feature that anybody adds.

| option | outcome |
| --- | --- |
| Add the known cases to the list | Mends the cases, and not the class. |
| Refuse every parameter and header that is not listed | Not built. Proxies and HTTP libraries add headers freely, and SDKs add `x-id`. |
| **List what each operation understands, and refuse the rest only where it could change the meaning** | Chosen: `s3api/understood.go`. |

The line is drawn by what a mistake costs. A change cannot be taken back, so it is strict about every header that belongs to S3 or
to another store, and about conditions and ranges. A listing is strict about parameters, since a client may delete whatever an
ignored filter let through. A download may carry any `name=value`, because that is how caches are bypassed. All clients of
`test/clients` passed unchanged. The allowances for other clients (attributes repeated on parts, `x-amz-api-version`,
`x-amz-te`) come from what we remember of them, and were not tried.

Going through every header turned up more of the kind: only the first line of a repeated `If-Match` counted, an empty one asked
nothing, an unknown element of DeleteObjects was skipped, a body with `aws-chunked` framing that was not announced was stored
with its framing, and any CRC in a presigned URL was dropped. Only the CRC of an empty body, which SDKs put there unasked, still is.

## A header that clients learn

The AWS CLI 2.36 began to send `x-amz-object-annotation-directive: EXCLUDE` with every copy, and got 501. The tests drove only Debian's 2.9. The SDK in go.mod
had known the header all along, so the list was behind something that we already had. `s3api/vocabulary.go` now sorts each header of each operation that we serve as honoured,
harmless or refused, and `TestAllThatTheSDKKnowsIsSorted` reads the SDK's own sample requests. Sorting them turned up more needless refusals: `x-amz-mfa`,
bucket keys, `x-amz-bucket-namespace: global`, a legal hold that is `OFF`, and an empty ACL or storage class.

That leaves the header that no SDK has yet, on a request that changes something.

| option | outcome |
| --- | --- |
| Ignore it, as S3 and its imitations do | No client ever breaks. But had we done so before they were sorted, `x-amz-write-offset-bytes` would have replaced an object by its new end, `x-amz-if-match-size` would have deleted the wrong version, and `x-amz-object-lock-event-hold` would have protected nothing. |
| Ignore it unless its name has a dangerous word | Catches those three only with hindsight: nobody would have listed "offset". |
| Refuse it | Loses nothing, and breaks everybody when a client sends it unasked. |
| **Refuse it unless its form shows that it asks for nothing** | Chosen. Those forms are a `-directive`, the value `false` or `off`, and `x-amz-sdk-*`. It would have let the CLI's header pass, and none of the three. |

The dangerous headers of today's model are all sent only when a user asks, and that user gets a 501 that names the header. The risk that remains is a header of a new form
that a client sends unasked, as it once did the checksums. Current clients in `test/clients` and the SDK's test are there to meet it first.

Other storage classes stay refused, though ignoring one loses no data: a copy onto itself that is made to save money would report success and save none.

Reads of features that a bucket here cannot have (`s3api/absent.go`) answered 501, except for six. They now all say "none" as S3 does. The error codes come from S3's documentation and from memory, and were not compared with S3.

## A DeleteBucket that was refused had already aborted the uploads

The gateway aborted the uploads and then committed the delete. An object that arrived in between saved the bucket, but not them.

Doing both in one command does not fit: a command is one etcd transaction, and a bucket may have any number of uploads. Refusing while
uploads are open would break clean-up scripts ([s3-conformance](s3-conformance.md)). So the order is reversed. One command
deletes the bucket, after which no request can reach its uploads. They are then dropped one by one: by that gateway, by the collector
if it dies, or by whoever wants the name next, which stays taken until they are gone.

## Two holes in signatures

**A header named a thousand times.** Version 4 copies each signed header into the text that it checks, and the error quotes that
text. 34 kB from a stranger became 1.7 GB. A name may now appear once, so the text is no larger than a few times the request. Every
error document is also limited to 16 KiB, whatever it quotes.

**A parameter that swallows its neighbours.** Version 2 signs `name:value` lines, and a parameter, unlike a header, can hold a line
break. So the holder of a URL could fold its checksum into another parameter, keep the signature, and store other bytes. A parameter
that stands for a header must now be a valid header. The same trick worked with `&` between subresources, and with a comma between two
lines of one header, and both are refused.

One ambiguity of Version 2 cannot be closed. If the signer lets a stranger choose a value, such as a file name that ends in
`&tagging`, the holder can split it into two parameters.

## Web pages

Go's `CrossOriginProtection` lets every GET through, and a GET starts a profile. The admin port now refuses other sites on every method,
except for a link to the dashboard itself. The lab's servers have no pages, so they refuse whatever a page sends.

An agent that signs for local callers refused any `Referer`, and Hadoop's S3A sends one with every request. Dropping the check would have left an old browser with a changed `User-Agent` free
to read through the agent, and trusting a `User-Agent` of Hadoop's would rest on a header that Firefox lets a page set. So only S3A's own `https://audit.example.org/` passes: a page can name only its own site.

## Current clients in the tests

`TestCurrentClients` runs six clients from conda-forge in five ways each: on an own and a linked bucket, directly and through agents, and on the lab's object server. They need two environments, since the CLI
and pyarrow are built against different Common Runtimes, and s3fs holds boto3 at 1.43.65. The CLI is told its way of transferring and its speed, because it may otherwise ask EC2's metadata service; in a network
namespace under `strace`, the runs on an own bucket and on the object server connected only to loopback. The first run found nothing more in Mayfly, and two faults of the object server: it capitalised the names of metadata, and did not read a plus in a
copy's source as a space. The test takes 70 s on three cores.

Left open: a copy from a linked bucket does not carry the source's annotations, even if it asks with `COPY`. Finding out whether there are any would add a request to every copy.
