# VD1: clients trust a revoked node

Status: fixed.

The project's own manual admitted it. Clients sent their keys to the holder of a revoked certificate.

**Cause.** None read the list. **Fix.** The commands and the SDKs read `revoked.crl` beside the CA file, when they start.

**Test.** `TestClientsRefuseANodeWhoseCertificateIsRevoked`, and one in each other SDK.
