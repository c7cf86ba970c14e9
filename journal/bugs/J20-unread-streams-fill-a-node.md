# J20: Streams that read nothing fill a node

Status: fixed.

The project's own journal or manual admitted this, and a model that read them listed it. 64 streams took a node to 2,218 MiB, and its renewals went unanswered. One
[budget of bytes](../../docs/api.md#limits) now bounds what a node has in hand, forwarded work included.

On three real nodes of 768 MiB, 64 upgraded streams each asked one node for 60 answers of about 1.4 MB, and read none. In the next 12 s the peak was 504 MiB, and all of
another client's 78 renewals and 78 reads of 2 KB were answered.

Test: `TestStreamsThatReadNothingLeaveOthersTheirResults`.
