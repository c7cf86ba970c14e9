# XG16: bodies are changed or dropped

Status: fixed.

A model tester uploaded a file that was a JSON object, and it lost its last line break. The repeat of an answer of 800 KB got `{}` and no `Location`.

**Cause.** The trimmed body was sent. An answer was measured after base64, and a shortened one lost its headers.

**Fix.** The margins are stored and sent. A large answer is stored as a request is in [XF7](XF7-an-attachment-under-the-limit-is-refused.md), and keeps its headers.

**Test.** `TestBodiesKeepTheirBytesUpToTheLimit`.
