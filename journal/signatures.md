# Signed backups, and revoking one node

A backup holds the keys' hashes and every task. Whoever could write to its folder could add an operator's key or remove a payment, and mend the checksums.
A stolen node certificate could be shut out only with a new authority, which every client must be given. These options were reasoned, and only the chosen ones built.

## Who signs a backup

| Option | Why not |
| --- | --- |
| A key pair from `intentledger certs`, given by flags | Nobody's backups are signed until they find the flag. Demanding it breaks every backup job. |
| A MAC under the backup's API key | A restore would need that old secret, perhaps revoked by then. |
| A node signs each manifest | A backup that follows writes two a second, and merges files while the cluster is down. |
| **A node endorses a key that the run makes and never stores** | Chosen. It takes one call for each run, and a restore needs only `ca.crt`. |

XXH64 is easy to collide on purpose, so signing the manifest was not enough. One SHA-256 for each file would have to be checked before a range is read,
and the file could change in between. So each block of 128 KiB has its own, which adds 0.02% to the size.

Two rules keep a forgery from being signed later. A run verifies the folder before it adds to it. And an unsigned folder stays unsigned, with a warning,
because it looks just like one whose signature was taken off. For the same reason a secured restore needs `--unsigned` for any backup of 0.6.0.
That break is the price: a forger could otherwise just claim to be old.

Those two were not enough: a run could verify a thief's forgery before the theft was known. So a signature also [names the earlier signers](bugs/SG10-a-later-run-vouches-for-a-revoked-node.md).

## Where revocations live

The directory was the obvious place, and would take one command. But the thief is a member, and could write there first: revoke the others, or undo its own.
An emptied disk would also forget. So the list goes with the certificates, which only the authority's holder hands out.

It is a second PEM block in `node.crt`, and no new file. The Helm chart mounts four files by name, and 0.6.0 skips such a block.

A check at the handshake is not enough, since peers keep their connections for days. Each connection asks again once a second.
