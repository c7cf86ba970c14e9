# See docs/deployment.md.

# Required: the image that you have pushed, with its tag. See docs/installing.md.
image: ""
imagePullSecrets: []

# Each needs a Secret named like its pod. Before you lower this, `intentledger remove` the last nodes.
nodes: 3

# Spreads the pods over at least three zones, and makes each zone a rack. It needs Kubernetes 1.35.
# With false they only keep to different machines. A node's rack is recorded when it joins, for good.
zones: true

# Spreads the pods over regions and makes each a site, so that the ledger outlasts the loss of one. It is off because it
# needs a Kubernetes cluster that spans three regions or more. Turn it on, with `zones`, if yours does.
# Otherwise each zone counts as a site. See docs/sites.md and journal/sites.md.
regions: false

# For each node. It sizes its loops and its caches by these, and leaves a fifth of the memory free for peaks.
cpus: 2
memory: 2Gi

# For each node. Kubernetes refuses a later change here: resize the claims themselves.
storage:
  size: 20Gi
  className: "" # The cluster's default. It should bind with WaitForFirstConsumer.

# A second, small volume for each node. With it, a pod that is replaced while another node is down rejoins at once.
# It is off because it adds a sync to each write, and is safe only on a class that no snapshot or backup restores.
# Name such a class, and a fast one, if you have one. See docs/deployment.md and journal/lasting-witness.md.
witness:
  className: ""
  size: 1Gi

# A node opens its port once it has loaded its data, and is restarted if that takes longer than this.
loadSeconds: 3600

# Part of each node's address, so it cannot change later. Nor can the release's name or namespace.
clusterDomain: cluster.local

extraArgs: [] # More flags of `intentledger node`, such as --repair-after=5m.
podAnnotations: {}
nodeSelector: {}
tolerations: []
