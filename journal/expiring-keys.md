Stands

# Expiring keys

**The problem.** A team on Nextflow and AWS Batch had to put one lasting key into every task. A key could be limited to buckets but not to a prefix, and revoking it meant restarting every gateway.
[The guide](../docs/guide/identities.md) says what there is now. Only the chosen designs were built: the others were rejected by reasoning, and have no numbers.

## Where a session lives

| option | verdict |
| --- | --- |
| in the catalog | No. It could revoke one session, but costs a commit for each task and a lookup for each request, and changes a stored format. |
| in the token, signed | No. The token must name its parent's secret for rotation to end it, and a readable hash of a weak secret invites guessing. |
| in the token, encrypted | Chosen. Tickets were sealed that way already, and both now use package `seal`. |

A token carries the fingerprint of its key, or of its key and role, and counts only while the users file has that. Tickets carry the same fingerprint, so one rule revokes both.
A role belongs to a key, even one for a web identity. So every session has a parent whose rights bound it, and there is no second kind of user.

A token with a policy of 449 bytes has 801 characters. Opening it took 9 µs and parsing its policy 34 µs, in one run of a Go benchmark on a shared machine. That is too little to earn a cache. Lasting keys pay neither.

## Policies

We wrote the evaluator, which is small because it refuses most of IAM. It must refuse what it does not enforce, and the Go library that we already use for S3's errors has one only for bucket policies.
`encoding/json` keeps the last of two members with one name and ignores case, so it could drop a Deny. The parser uses `go-json-experiment/json`, which does neither.

The policy is judged on names alone, in one step before the bucket is looked up. That makes it hold for linked buckets, and makes a refusal say nothing of what exists. An operation that the step does not list is refused.

Following S3 exactly would have let a key widen itself in three ways, so we are stricter:

- The usual policy for a prefix allows `s3:*` on the bucket too. On S3 that can grant the whole bucket to somebody else, or expire it with a lifecycle rule.
- A key that may only write could share an object, and read it under another name.
- A linked bucket's server may take `run/../private` for `private`.

**No chaining.** A key that issues keys needs a stack of policies in its token, and a rule for its lifetime. Refusing needs neither. The price is that a task cannot narrow its own key.

## The agent

A ticket was bound to the agent's access key, which now changes in the middle of a download. Binding it to the parent key would let any sibling, with any policy, use a ticket that it had got hold of.
So the holder is a hash of the parent, the role, the subject and the policy, and the gateway tells the agent that name in its status.

The SDK's cache of credentials renews inside the request that finds the key old. The agent renews in the background instead. It sends that call to any gateway that has proved itself, because its one `--gateway` may have died hours ago.

With `--trust-local` the agent replaced every signature, which would have given a client with a narrow key the agent's wide one without either noticing. Tokens therefore have a prefix by which the agent knows them.

## Web identities

`coreos/go-oidc` checks the tokens. It fetches an issuer's keys again for every bad signature, and it keeps a withdrawn key until then. So we pace its fetches, and start afresh after five minutes. [The review](runs/fifth-review.md) gave each a test.

## What was shown, and what was not

`TestExpiringKeys` runs the Go SDK, Debian's AWS CLI and two agents against a cluster, with a test issuer. Debian's CLI cannot send a profile's call to any STS but Amazon's, so profiles were tried by hand, with CLI 1.45.11 against
`mayfly up --tls --https`. Both `source_profile` and `web_identity_token_file` uploaded, listed, downloaded and presigned inside their prefix, and were refused outside it. Its botocore renewed a key of 6 s by itself, and so did an agent.

The first draft of the test's last part could not have failed for its stated reason: nothing forced the download to use its ticket after the agent's key had changed. It now also finds that in the access log.

No real identity provider was tried, nor Nextflow, nor the Java SDK.
