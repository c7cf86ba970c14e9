# XG22: a credential that the API echoes is stored

Status: fixed.

A model tester saw it once, and left it as a lead. An API that copies the request into its answer put the file's key into the receipt.

**Cause.** Credentials were taken out of requests, and answers were stored as they came.

**Fix.** A credential that is a secret by its name is masked in a protected call's answer, and in all headers. Putting it back for a repeat was rejected: an agent could have the API echo the mask, and so be given any credential.

**Test.** `TestACredentialThatTheAPIEchoesIsMasked`.
