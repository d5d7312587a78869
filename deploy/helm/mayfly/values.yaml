# docs/guide/kubernetes.md has the steps. The Secrets come from deploy/helm/new-secrets.

# Required: where you pushed the image of `make image`, with its tag.
image: ""
imagePullSecrets: []

# Required: a bucket of Mayfly's own.
bucket: ""
region: us-east-1
# Its S3 endpoint, if not AWS.
bucketEndpoint: ""
# The AWS account that owns it, in quotes.
bucketOwner: ""
# A Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, if the service accounts have no role.
credentialsSecret: ""

# As given to `mayfly provision`.
maxInstances: 256
# Also as given to it. Each of these zones gets its own gateways and functions, and no object byte crosses a border.
# Without them all gateways share one fleet, which suits pipelines in one zone.
zones: []

# The label of a node that names its zone.
zoneLabel: topology.kubernetes.io/zone

# Runs no member and no gateway, for the changes that need all of them stopped.
stopped: false

# For each kind of node:
#   memoryMiB  what the program may use. Its container gets a quarter more, for the kernel's buffers.
#   flags      further flags of docs/guide/configure.md, without their dashes.
#   pod        the pod's nodeSelector, tolerations and priorityClassName, and except for members its affinity.
members:
  cpu: "4"
  memoryMiB: 4096
  # It limits the number of objects: see "Disk and memory" in docs/guide/catalog.md.
  disk: 40Gi
  storageClass: ""
  serviceAccountAnnotations: {}
  flags: {}
  pod: {}

gateways:
  replicas: 3
  cpu: "8"
  memoryMiB: 16384
  scratchGiB: 45
  # Longer than clients keep a DNS answer, which is up to 30 s with CoreDNS.
  drainSeconds: 35
  serviceAccountAnnotations: {}
  flags:
    network-gbit: 25
  pod: {}

agents:
  cpu: 500m
  memoryMiB: 256
  # --block-memory, which comes on top of memoryMiB.
  blockMemoryMiB: 512
  # The cache on each node's disk, which lasts as long as the agent's pod. 0 turns it off.
  cacheGiB: 10
  # Selects the namespaces whose pods may use an agent. They still need a key.
  namespaceSelector: {}
  flags:
    network-gbit: 25
  pod:
    tolerations:
      - operator: Exists

hosts:
  # Runs the instances in a pod on each node, in place of Lambda. That needs no AWS, and no read waits for a function to wake. It is off
  # because it takes memoryMiB from every node, by night too. Turn it on where nodes have memory to spare. See journal/hosts.md.
  enabled: false
  cpu: 500m
  # Five instances of the gateways' usual --instance-memory.
  memoryMiB: 7744
  flags: {}
  pod: {}
