# M8: a torn first start blocks init

Status: fixed.

An independent tester, a model, found it. A power cut tore the manifest in a node's first start. `init` was then refused, as the node "still holds a cluster's data".

A manifest that does not read to its end has its files kept under `damaged/`, and any file there counted as a cluster's data. Now nothing is kept of a store that has no tables. And what an opening has kept
is deleted at once if the log was there, is undamaged, and has no group. A missing log proves nothing, so then the files stay.

Taking every bad record beyond the manifest's parity for a torn write would have been shorter. But the parity's name is not synced, so it can be older than a record that was durable.

`TestATornFirstStartKeepsNothingThatCouldPassForData` in storage tears each write of a first start's manifest. A second cut between the keeping and the deletion still blocks `init`, until `damaged/` is moved away as its message says.
