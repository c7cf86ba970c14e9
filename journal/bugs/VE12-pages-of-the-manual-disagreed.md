# VE12: pages of the manual disagreed

Status: fixed, but for the last paragraph.

A model that read the manual found a warning about `uncommitted_totals` that QB6 had outdated. It is deleted. Models that listed the promises found pages which disagree.

These now agree with the page that had the detail: a turn's order, a provider's first bound, a written-off DUPLICATE's slot, the drift guard's exceptions, what a limited key reads, what erasure leaves in a feed, the causes of a hold, and the order of an upgrade.

Some differ rightly. The MCP proxy frees a slot on a 429 because it sends only once, which an SDK cannot know of a tool. It sends a model's amounts as they are, and says so.

Two stronger sentences stay as they were, and no test shows them on a starved machine: an election "after 400 ms at the latest", and "overload orphans no claim".
