# M7: certificates are empty after a power cut

Status: fixed.

An independent tester, a model, found it. Five seconds after `certs`, a power cut left the keys and certificates empty on ext4, and no node started.

`certs` renamed its files into place and synced nothing. It now uses package `durable`. [M2](M2-new-folders-vanish-in-a-power-cut.md) has the fix and its tests.
