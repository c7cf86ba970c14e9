# SG10: a later run of a backup vouches for a revoked node

Status: fixed.

A manifest had only its last run's signature. So a thief with a node's certificate could forge a folder, and wait for the next nightly run to verify it and sign it through another node.
Revoking the stolen certificate then changed nothing, and `restore` took the forgery.

**Fix.** Each signature also covers the serial numbers of the certificates that signed the folder before. A forger can shorten that list, but the next honest run adds the forger's own.
A merge mixes the runs' files, so the whole folder is refused, not one run's part. The list grows by one number for each certificate, not for each run.

Tests: `TestALaterRunDoesNotVouchForARevokedNode`, `TestARevokedNodeIsCutOffAndComesBackWithANewCertificate`.
