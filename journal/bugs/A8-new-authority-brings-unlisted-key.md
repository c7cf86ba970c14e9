# A8: a new authority brings an operator's key that no list shows

Status: fixed.

An independent tester (a model) replaced the authority and added a node. The new `first.key` operated the cluster there, and other nodes could neither list nor revoke it.

**Cause.** Each node honours the first key that came with its own certificates, and told nobody.

**Fix.** Each node names its first key to the directory. Every node lists those of all members, and can revoke them. Storing it as an ordinary key was rejected:
`--new-first-key` must still end the old one. Refusing it was too, since a node cannot tell it from the key of an operator who is locked out.

**Tests.** `TestAFirstKeyIsListedWhileSomeMemberHonoursIt`, `TestNodeTellsTheDirectoryOfItsFirstKey`.

**Cost.** It needs level 2. The key works until it is revoked, which the manual now says.
