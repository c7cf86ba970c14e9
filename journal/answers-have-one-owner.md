# An answer has one owner

The messages of an answer belong to its caller alone. Its strings and payloads may share bytes that never change.

| What was shared or reused | Decision |
| --- | --- |
| The pools of answers | Deleted. The rules' garbage for an effect rose from 3 allocations and 1.4 KB to 26 and 3.7 KB. Throughput was not measured. |
| A wide task's last page | Kept, but encoded. Each reader decodes messages of its own. |
| Redaction in place | It copies the messages that differ. A whole clone was tried first, but would copy 16 MiB on a loop for each large answer. |
| A `Begin`'s claim, written to while it was judged; a task's deadline, shown as it was stored | Copied. Random requests found the second, by wiping a twin's answers. |
| Byte buffers, encoded calls, scratch operations, envelopes, packed tasks, the Go SDK's frames | Read, and kept. Each is freed by its one holder, or by a count of its readers. |

The store's and the sockets' buffers were not read again.

## Costs that multiply

One limit on the work of every command was considered. It would have to stop a command halfway, or refuse a `Finish` for good.
So only a turn has one, between its calls, and the other products were removed. A request still reads each effect that it names:
a claim that needs 1,000 receipts of 1 MiB reads up to 1 GiB.
