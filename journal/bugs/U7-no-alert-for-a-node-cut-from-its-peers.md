# U7: No alert for a node that is cut from its peers

Status: fixed.

An independent tester, a model, closed one node's peer port. Every partition ran on two copies, and no example alert was pending.

A lost node was judged by Prometheus's `up` alone. `IntentledgerPeersSilent` now reads `peers_silent`. `test/console/alerts_test.yml` shows it. A node that is down now raises both alerts.
