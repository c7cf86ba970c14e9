# FE10: Python cannot read the routes of 1,200 partitions

Status: fixed.

An independent review (a model) found it in d979f05. Across a round trip of 20 ms its HTTP/2 code raised `FrameTooLargeError`, and a first step took up to 6.8 s. That
code is gone, since the SDK now uses the upgraded connection.

Run again on three real nodes with 1,200 partitions of one replica, first reached through a relay that delays each direction by 10 ms. Ten new clients each did a step in
0.14 to 0.31 s. No test of the project has that many partitions.
