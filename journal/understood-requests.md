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
