# M9: dev cannot resume after a power cut

Status: fixed.

An independent tester, a model, found it. A power cut left `layout.json` empty, and `dev` refused to start.

Each start replaced that file and did not sync it. It now uses package `durable`. [M2](M2-new-folders-vanish-in-a-power-cut.md) has the fix and its tests.
