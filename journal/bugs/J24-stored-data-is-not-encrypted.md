# J24: Folders and backups are readable, and one certificate cannot be revoked

Status: fixed, but for encryption, which is a stated limit.

Whoever could write to a backup could forge it, and only a new authority shut out a stolen node certificate. Backups are now signed, and one certificate
can be revoked. [Signatures and revocation](../signatures.md) has the design. The tests are in test/api/signed_test.go and internal/tools/backup/signature_test.go.

Data folders and backups still hold requests as they were sent. A node starts unattended, so a key for its data would lie beside the data, or need a key service.
An encrypted volume does that job, and covers swap and core dumps too.
