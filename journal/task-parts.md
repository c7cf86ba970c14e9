# The parts of a task

## The problem

`Task` had 357 methods, and `call` embedded it with 126 more. Any rule could call the fold or a save, and the fold could call any rule. That the fold judges nothing,
on which rolling upgrades rest, was only a comment.

## What was done

A throwaway program listed what each method reaches and which fields it uses. The methods fell into layers with almost no cycle, so each layer became a type that embeds the one below.
The compiler then found the calls that cross, and those now name the part. No body changed otherwise, and the benchmarks are as before.

| Part | Methods | |
| --- | --: | --- |
| `factLog` | 34 | Facts as bytes, and the store's keys |
| `taskState` | 58 | Finding steps and claims |
| `presenter` | 15 | Messages and reads |
| `rulebook` | 133 | Judging |
| `folder` | 43 | Applying facts |
| `archivist` | 24 | Saving and loading |
| `Task` | 47 | The exported methods, and resting |

Budgets needed nothing of claims, so they became a package.

## What was not done

A package for each part would have meant exporting nearly every field of a claim, a step and a fact, which all parts share. Files stay by subject, so a rule and
the fold of its fact are read together. The rulebook is still large. It could be split by rule, but the rules call each other in both directions.
The folder and the archivist embed `Task`, so they could still ask it for its rulebook; they cannot do so by accident.
