# QB30: replacing the authority lets a revoked node back in

Status: fixed.

An independent tester (a model) found it. After step 2 of replacing the authority, a node that restarted admitted a revoked peer, which got every new payload.

**Cause.** A node's only lasting copy of the revocations was in `node.crt`. The new authority's has none, and `ca.crt` trusts the old one until step 3.

**Fix.** A node keeps every list that it has seen in its data folder, as `revoked.crl`. Its folder of certificates would not do, since Kubernetes mounts that read-only.
A node that starts on an empty disk during the change has seen none, so the manual's step 2 now carries the list over too.

Test: `TestARestartForgetsNoRevocationWhileTheAuthorityIsReplaced`.
