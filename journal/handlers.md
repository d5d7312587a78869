Stands

# The bucket's kind chooses a handler, once

## The problem

One type, `s3api.call`, had 292 methods in 42 files. It parsed requests, judged policies and ACLs, issued expiring keys, asked KMS, spoke to agents, and served two kinds of bucket.
Any method could touch any field, so the files were small but said nothing about what a line might depend on.

Links were the worst of it. A route said `passedOn`, which ran the *store's* handler, and that asked halfway down `if c.link != nil` and left by a side door. There were 25 such tests,
and 15 more look-ups of a link by name. To learn what a linked PUT did, one had to read the other kind's PUT first. A new operation whose author forgot the test would have called the store with a linked bucket's name.

## The design

A request passes three layers. Each is a type that embeds the one before, so the compiler refuses a call in the other direction.

| type | what it knows | methods |
| --- | --- | --- |
| `exchange` | the connection, the request's body, the answer and the access log; no user, bucket or store | 54 |
| `call` | who signed, and what is named; the steps of every request, and what both kinds of bucket share | 67 |
| `ownHandler` | the store's own buckets: about one method for each operation of S3 | 87 |
| `linkedHandler` | passing requests on to a link | 57 |
| `ownSource`, `linkedSource` | finding an object to read, for a GET or for a copy | 8, 13 |
| `agentCall` | the calls that only agents make | 13 |

`call` reaches a handler through an interface of six methods, and a source through one of three, or seven for a copy. `handlerFor` and `copySourceFor` choose them.
No operation tests the kind any more. A ticket still says whether its bytes are a link's, since it names no request to a bucket.

A copy is why sources are apart from handlers. It has two buckets, each of either kind, so there are four cases, and two handlers with two sources cover them.

Three things had no need of HTTP's plumbing at all, and became packages:

- `access` has the caller, and the four rules that judge it. It reads no record, so its answers depend only on its arguments and the users file.
- `kms` took in `kmscheck`. The front end used to compute ages and stripes for it; now it hands over a version.
- `sts` takes a form and a caller, and returns a document.

The protocol of agents moved from `internal/agent/protocol` to `internal/protocol`, and a test keeps the gateway from importing the agent.

## Options

None was a matter of speed, and nothing was timed. A request makes two or three small allocations more.

| option | why not |
| --- | --- |
| One interface with a method for each operation | It would have about 60 methods, and a link answers 35 of them in two ways. The table of routes says the same in one line each, and cannot lack a column. |
| A package for links' handler | It shares the reading of ranges, conditions, copies' sources and batches with the other kind. About 45 names would have had to be exported, which is no narrow interface. Not built. |
| Links behind the store's own interface | A link passes headers and documents on as they are, and the bucket judges them. The store takes parsed attributes. The parsing would have changed links' answers. |
| `exchange` as a package | The same price: every operation uses its fields. A type without a pointer to the server gives the same guarantee. |

## What changed in behaviour

Every test kept its assertions. Reading the change turned up four differences, none of which a client should meet:

- A linked request gives its places back when its handler returns, and not after its error has been sent.
- A repeated copy that has taken effect is told so, even if this gateway would refuse its source for naming a version of a linked object.
- A ticket for one of the store's own objects has its KMS key checked in the store's bucket, even if a link has taken the bucket's name since. It used to ask the link.
- If sealing an expiring key fails, the access log no longer names the session that was not issued.

## A wrong guess

The first plan gave `source` a method to adjust conditions by date, which differed for links. That difference was being removed at the same time, so the method was never needed.
