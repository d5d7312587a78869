Stands

# Into a team's own account

## The problem

The guide described a deployment in prose, and left three parts to the reader: keeping DNS, scaling the gateways, and giving members addresses that last.
There was no image, `provision` could not undo its work, and `mayfly bench` and `check` failed in `dist/`, which lacked the lab's programs.
We have no AWS account, so the second question was how much can be held without one. [stack.md](../docs/guide/stack.md) describes the result.

## The stack

| choice | taken | not taken, and why |
| --- | --- | --- |
| language | JavaScript. `npm ci` took 9 to 13 s, and loading CDK and synthesising 3 s. | Go was not timed. Its CDK bindings run the same JavaScript under Node.js, and must be compiled as well. |
| machines | EC2, with the service units that we already ship. | ECS was only thought through. A node needs its own address and a users file, which would take a second container with a shell, and members would have names in place of addresses, which we have never tested. |
| members | A group of one machine on a lasting network interface. | A plain instance with a fixed address cannot be replaced by CloudFormation, which creates the new one before it deletes the old. |
| DNS | The first serving gateway writes all addresses into one record. | If each machine kept its own record, something else would have to remove those of the dead. |
| scaling | Steps, on `gateways_wanted` less those that serve. So the rule stays in one place, the gateway. | Tracking a target may remove several gateways at once. |

Assertions on a template mostly repeat it. So the second test runs the template's start-up scripts, with the real program and the real AWS CLI.
All of `make stack` took 28 s on a shared machine of 20 cores, and 93 s on two cores that also ran the commit log's simulation.

To see that the tests can fail, we made twelve mistakes in turn, and each was caught. Seven were in the template: no endpoint for S3, a wrong port, a versioned bucket,
members replaced together, a short lifecycle hook, writes to a read-only linked bucket, and a property of the wrong type. Five showed only on booting: a misspelt flag, a missing right to a secret,
announcing a node before it serves, no drain, and no fetching of users.

Two drafts of the tests were wrong. One expected the stack's tags in the template, but they travel beside it. The other waited for a lone member's first line of log.
A member writes none while it waits for the other two, which is unhelpful on a first day, and is not mended here.

## The image

A Dockerfile could not have been built or tried without an engine. So a small Go program writes the image with go-containerregistry, and a test runs the program in its unpacked layer.
It is 16 MB, and two builds gave the same bytes. Its authorities come from a Go module, since those of the building machine may include a proxy's.

## Deleting functions

A name does not show whose a function is: the fleet `mayfly-test` has the prefix of the fleet `mayfly`. So `provision` tags what it makes, and reads the tag before each deletion.
It used to overwrite any function that had one of its names. With tags, it would then have deleted that function too, so now it refuses.

## A third-party server

We had only imported versitygw's list of errors. Its server is now a tool in a module of its own, so its other dependencies stay out of ours. It took 160 core-seconds to compile
the first time, which is why `make test` does that beside the simulation. The test takes 9 s, and passed without any change to the store.
