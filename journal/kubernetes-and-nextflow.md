Stands

# A Helm chart, and settings for Nextflow

**The problem.** The store's likeliest users run Nextflow, on AWS Batch or Kubernetes, and had no page to start from. Neither Nextflow nor a Kubernetes cluster could be run, so the choices below come from reading and from tests on loopback. Nothing was timed.

## Nextflow

Read in `nextflow-io/nextflow`, at several commits from 2023 to 2026 and not at one release: `AwsBatchExecutor`, `AwsBatchTaskHandler`, `AwsOptions`, `S3BashLib`, `AwsContainerOptionsMapper`, `AwsS3Config`, `S3Client`, `S3ObjectSummaryLookup`, `AwsFusionEnv`, `K8sTaskHandler`, `PodOptions`, `PodEnv` and `docs/kubernetes.md`.
Also excerpts of the reference for the scopes `aws` and `fusion`, and for both executors. That Batch gives jobs the host's network is from users' reports (`aws-samples/aws-batch-genomics`, issue 11), not from AWS's documentation. That ECS starts only after the user data has run is from memory.

`aws.client.endpoint` reaches the head process and Fusion, but not a task's AWS CLI.

| how a task on Batch learns the endpoint | outcome |
| --- | --- |
| the `env` scope | Too late: it is in `.command.run`, which the CLI must fetch first. |
| `--env` in `containerOptions` | A process with options of its own replaces it, and then talks to a bucket of that name on Amazon S3. |
| a wrapper as `aws.batch.cliPath` | **Chosen.** Nextflow mounts it in every container, and uses it for every transfer. |

The launcher exports `AWS_MAX_ATTEMPTS` from `maxTransferAttempts`, which is 1 by default. An agent answers a write with 503 when its gateway dies, so the example raises it.

The wrong guess was that Kubernetes would be like Batch. That executor starts `.command.run` from a file system, and has no staging by the CLI. So the work directory is in Mayfly only with Fusion, whose requests are unknown to us.

## The chart

| question | chosen | rejected |
| --- | --- | --- |
| How does a pod reach its agent? | A Service with `internalTrafficPolicy: Local`. It also lets a new agent start beside the old. | `hostPort` opens plain HTTP to the VPC. Loopback with `hostNetwork` is out of pods' reach. `--trust-local` would lend one key to every tenant of a node. |
| Is an agent without gateways ready? | Yes, once it has been. | Otherwise the node drops its pods' packets, where the agent would answer 503. |
| Members' addresses | One Service each. | A headless Service's names follow a new pod only after DNS's cache ends. Pods' addresses change, and members refuse that. |
| Members' readiness | A new flag, `--health-listen`. | The peer port wants a certificate, and the image has no shell. A TCP probe passes before the member votes, so an update would take down a second one. |
| Secrets | A script draws them once. | `lookup` with `randAlphaNum` draws anew under `helm template`, and a new cluster secret stops the store. |
| The agents' authority | A copy in their own Secret. | A node may read all of a Secret that one of its pods mounts, and so the gateways' private key. |

The test shuts each pod into a folder, in a user namespace, with an `/etc/hosts` of its own. So paths, names and the certificate are the rendered ones. It ran members under DNS names, and showed that an agent needs no right to any bucket.
Its first run failed: `fsck` in a gateway's pod lacked the bucket's endpoint, which was an argument. What the operators' commands need is now in the environment. Its second failed because it looked for the wrong words in the members' refusal of an emptied bucket.

It fails for each of three faults put into the chart: a member's folder off its volume, a member that is ready as soon as it lives, and a wrong address for the functions.

Not tested: a pod that comes back at another address, since the test's Services are only names.

**For later.** Nodes do not know their zone. When they take a flag for it, the chart needs the node's label in the pod, which the downward API does not give on 1.30. There is no autoscaler: `mayfly_utilisation` would need a metrics adapter.
