# The stack sent data and secrets over plain HTTP by default

**Fixed.** With the options of `cdk.json`, the synthesised `Endpoint` was `http://mayfly.internal:9000` and the gateways had no `tls-cert`. Objects, the admin password and
the secrets of expiring keys crossed the VPC in the clear.

| option | verdict |
| --- | --- |
| Have the stack make a certificate | It needs a custom resource that holds a private key, or AWS Private CA at $400 a month (list price, from memory). Clients must be handed the authority either way. |
| Keep plain HTTP behind a switch | A switch is how it was. |
| **Refuse to synthesise without `tlsSecret`** | Chosen. The guide has the two commands that make one, and three branches of the stack are gone. |

In the same change the bucket's policy came to deny writes and deletes to all but the two roles, which prevents [a restore under running nodes](restore-under-running-members.md).
No account has seen that policy: the test reads the template.

**Tests.** `no stack speaks plain HTTP` and `only the nodes may write or delete in the bucket`, in `deploy/aws/test/template.test.js`.
