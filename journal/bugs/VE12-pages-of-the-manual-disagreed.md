# VE12: pages of the manual disagreed

Status: fixed.

A model that read the manual found a warning about `uncommitted_totals` that QB6 had outdated. It is deleted. Models that listed the promises found pages which disagree.

These now agree with the page that had the detail: a turn's order, a provider's first bound, a written-off DUPLICATE's slot, the drift guard's exceptions, what a limited key reads, what erasure leaves in a feed, the causes of a hold, and the order of an upgrade.

Some differ rightly. The MCP proxy frees a slot on a 429 because it sends only once, which an SDK cannot know of a tool. It sends a model's amounts as they are, and says so.

In the other cases one sentence was stronger:

| The stronger promise | Outcome |
| --- | --- |
| The law has no exception. | Kept. RU32 to RU35 are fixed, and any other breach is a known issue. |
| Overload orphans no claim. | Kept. RD1 has its own file. |
| A repeat is always safe. | Kept. VE6 has what is left of late copies. |
| Work goes on once a majority is back. | Not after a reboot, since an old disk looks the same (J14). |
| An election comes within 400 ms. | Not if every message takes longer than that. A fixed timeout would then depose each leader in turn. |
| A slot has one effect, also at the provider. | Not if a call lands past its bound (J31), or lacks its token (PY4). The ledger sees the same as if it had never been sent. |
| Each claim in doubt is adopted or compensated. | Not a stray that its provider will not undo, and whose slot is taken. It is listed. |
| An unresolved claim holds up its whole task. | Kept as the default. `GATE_STEP`, `allow_undone` and `leave_unfounded` are the caller's choices. |
| No acknowledged write is lost. | Not once every copy has gone back (J32, VA3). |
| 300 nodes carry the load. | Not shown (VE8). |
