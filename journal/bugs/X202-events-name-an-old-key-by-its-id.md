# X202: events name an old first key by its id

Status: fixed.

A model tester found it in a roll from 0.7.0. After a restore under new certificates, events that named `first-92854a07` say `key 92854a07`.

**Cause.** A backup has a first key only if that was revoked or suspended.

**Fix.** A first key's name holds its id. A node takes such names from the keys' makers and the audit log's actors, which old backups have too. A first key that has changed no key, provider or limit is still shown by its id. Calling every unknown id a first key was rejected, since that would misname keys that a restore has lost.

**Test.** `TestEventsNameTheFirstKeyOfARestoredCluster`, and `roll.py --base b9761348`.
