# Deployment: replaced pods, init and certificates

The aim was that a replaced pod or a changed address needs no operator, and that the rules for old disks stay as strict.
No container engine was at hand, so there were three stand-ins. The machine was very busy (load 100 to 270 on 32 cores), and times are single runs.

1. The chart's rendered arguments, unchanged, with a network namespace and a private `/dev/shm` for each pod, and names in a private `/etc/hosts`.
2. etcd and the API server, scheduler and controller manager of Kubernetes 1.34.3, with six made-up machines and no kubelet. A script set the pods' readiness.
3. Plain processes on loopback, which is `deploy/chart_test.go`.

## What happens today

From the first, with three nodes and no load:

| Event | Result |
| --- | --- |
| A pod is replaced, with a new IP address | Whole after 4.4 s. Go keeps `/etc/hosts` for 5 s, which probably explains most of that. |
| Two pods swap addresses, and the names are stale | The TLS handshake fails on the name, and nothing is served. Whole 3.3 s after the names are mended. |
| An empty volume | Whole after 2.7 s. |
| All three are replaced, with new addresses | Whole after 0.6 s. |
| One is down, and another is replaced | **Nothing is served.** Whole 1.1 s after the first returns. |
| All volumes are lost | No cluster, and none is made. |

So an address that changes was only a problem for nodes that advertise an IP address. The lost witness is the real one.

## The lost witness

The replaced node cannot tell its volume from yesterday's snapshot of it, and the node that is down may hold the only other copy of a write.

| Option | Danger or cost | Taken |
| --- | --- | --- |
| The pod's own `/dev/shm` | None. If a runtime did not keep it for a new container, the node would only wait. | Yes |
| An `emptyDir` in memory | It lasts no longer. Tools that back up all of a pod's volumes would restore it with the data. | No |
| A `hostPath` on the machine's tmpfs | The pod leaves A, runs on B, and returns to A with a snapshot from when it left. A's witness vouches for it. Safe only with volumes that cannot move, which a chart cannot check. | No |
| A "stopped cleanly" mark on the volume | A snapshot of the stopped node holds the mark too. | No |
| `vouch` from a hook | It accepts the loss of writes, unasked. | No |
| A disruption budget, and no rolling update | Covers only what is planned. | Yes |
| Five copies | Two more nodes. With one down and one waiting, three serve; the test shows it. | Documented |

These would need changes to the node, and none was built:

- **Leave the witness with the peers.** A node that stops cleanly tells them its last frame's sum, and one of them can vouch for it later. But a peer that
  missed a later run would vouch for the older disk, so a start must first withdraw that word from every holder. It does nothing for a crash.
- **Leave it in a Kubernetes object,** and use it up with a compare-and-swap before the first write. That also covers only clean stops, needs the API server at
  each start, and fails when a namespace is restored together with its volumes.
- **Trust a volume whose identity has not changed.** Some storage reverts a snapshot in place.

## Wrong guesses

- **One wildcard certificate for all pods** was written first, since it makes growth free. But an envelope did not name its recipient. Only the name in the
  certificate stops a stale DNS answer from delivering one node's Raft messages to another, and Kubernetes reuses addresses. Whether that would do harm was not
  worked out. Each pod now has its own certificate, and the second row above shows it working. Envelopes now name their recipient too.
  With that check taken out, 1,500 seeds that may misdeliver envelopes still passed, so the danger is reasoned and not shown.
- **A rolling update looked safe beside a disruption budget.** With `ledger-0` unready, the real controller deleted `ledger-2` at once, which is the outage above.
  `OrderedReady` would wait, but could never start a cluster, since no node is ready alone. So the strategy is `OnDelete`, and the chart prints a loop.
  A StatefulSet for each zone was dropped unbuilt, as nothing would order their updates.

## init

A post-install Job runs again on every fresh install, and tools that only render charts may run it on every sync. After the loss of all volumes that makes an empty cluster that
grants every claim again, and nothing in the cluster is left to tell. It would also need the first key in a Secret. One `kubectl exec` has neither fault.

## Reloading certificates

The node polls its three files each second, and acts once two reads agree. Notifications were not tried: Kubernetes swaps a symbolic link above the files.
`x509.CertPool` skips a certificate that was cut short, so authorities are parsed strictly. A file cut exactly between two certificates cannot be seen as damaged, but it is refused
if it drops the node's own authority. `tls.Config` cannot change the roots that a client trusts, short of turning verification off and doing it by hand, so
the transport asks for a configuration for each connection.

On three nodes, six renewals alternated with six certificates that were cut short, while three clients sent `Begin`, each time over a new connection. Each node logged six reloads
and six refusals, and all 3,624 requests succeeded. With the peers' configuration frozen at the start, `TestCertificatesChangeUnderARunningCluster` fails.

## Ready meant "knows a leader"

A node on an empty volume was ready as soon as one of its partitions knew a leader. The disruption budget then let the next pod go, and the partitions that were not rebuilt yet had no majority.
A node is now ready only once all the replicas that their groups count on can vote. Newcomers of a move are left out, or every node would be unready while a cluster grows. Damaged records are left
out too: such a replica still votes, and damage on all nodes would take them all out of service.

## What has been checked

| | Was run | Was not |
| --- | --- | --- |
| The chart, in `.ci/deploy` | `helm lint`. Its command lines, probes and `init` as plain processes on loopback, with pods replaced. | kubeconform. |
| The chart, once | Install, upgrade and eviction on the API server, scheduler and controllers of Kubernetes 1.34, under the `restricted` Pod Security level, with the zone label's feature gate on. A pod's return to its volume's zone, on that scheduler, with another zone lost and with a tainted machine in a fourth. Changed IP addresses, in network namespaces. | A kubelet, so no real pod, volume, Secret mount, memory limit or cluster DNS. Any other version. |
| The image | The Dockerfile through BuildKit's parser, and the same `go build`. | `docker build`, `docker run` and hadolint. |
| The archives | The program from the one for Linux on amd64. | The programs from the others, which were only built. |
