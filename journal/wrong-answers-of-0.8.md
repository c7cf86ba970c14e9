# The wrong answers of 0.8.0, and what became of each

A review of 0.8.0 listed what gave a wrong result with nothing listed. Each was to be fixed with a test, or to end as a refusal or a listed task. This page is the check of that.
It was made by reading each id's file in `bugs/`, and by a script that found every test which those files name. The tests were not run against 0.8.0 again.

## The server's rules

| What happened | Ids | Now |
| --- | --- | --- |
| A retry is handed another call's answer, or granted what its step was refused | R716, R718, R719, R730, RW1 | Fixed. A717 is a refusal. |
| A cancel is taken for a rollback | | [Stated](rollback.md), or refused |
| The next charge forgets a refund | R714 | Listed |
| More than was approved is charged | R708 | Refused before the call, and listed after it |
| An exclusive slot is lost, a lower charge passes for a refund, or an unsure cancel or import goes ahead | R710, A705, C610, U711 | Fixed or refused |
| A period's bounds move, or a late copy is granted | K713, VE6, TD17, OC2 | Fixed |
| An audit record is lost | VD4 | A flood can still push one out, but the log then says so. |
| A loop loses its declined item, or its Finish is invalid | RT3 | Fixed, and tested with 3,000 items |
| One name in two Unicode forms pays twice | MO3, MO7, TB7, TD7 | Refused or listed |
| Six leads that nobody had tried | K602, RW5, PS3, TL3, R712 | Five are fixed or listed. The sixth is walks with no limit, which cost only time, and stay. |

On real nodes, a second Unicode form was also tried for a step, a subject, an exclusive slot, a budget, an account, an input, a decision's key and a task that is closed. Each was refused, and made no call.

## SDKs, adapters and the proxy

| What happened | Ids | Now |
| --- | --- | --- |
| A yes goes to another payee, question or step | A714, A718, A719, A502, AD1, AD2, MO8, TF1, RX1 | Fixed |
| What a caller leaves out is guessed | P36, KU10, TS9, GT6, E7, KU7, VB9, TU1, PY1 | Refused in the first run |
| A call with no token is made twice, or an MCP answer is guessed at | A709, A408, K80, PS1 | Fixed, or refused with the file |
| `keep` drops a second call | PS2, GS2, TY2 | Refused |
| The books say 430 for 450, a step of one call gets another's receipt, a model cancels another step's booking, or an MCP tool books and then asks | MO1, MO2, AD3, TL1 | Fixed or refused |
| Nine unsafe defaults | AD5, TD11, RT4, TL4, PS5, PS6, GS5, TY8 | Seven are fixed or refused. A charge with no `needs` is listed once a booking changes. A key from before 0.8.0 keeps its rights until it is narrowed. |
| The OpenAI adapter is bypassed, and Temporal retries final refusals | AD6, AD4 | Fixed |

P36 in a global, OR5, and TU1 in plain code stay. Their files in `bugs/open/` say why no ledger can know them.

## Tools

| What happened | Ids | Now |
| --- | --- | --- |
| A backup to a URL writes a local folder, and the scraper's key reads payloads | LD1, LD2 | Fixed |
| A trace blames the wrong provider, and `claims` says that a missing check is repeated | PS4, GS4, TY6, TL9 | Fixed |
| The console denies a receipt, misreports a close or a refused retry, or misleads on spending | TL5 to TL8 | Fixed |
| Audits after a provider's outage had strays | | Those runs were cut short. With time to drain, 2,000 and 4,000 effects a second had clean audits on de2000b6. |
