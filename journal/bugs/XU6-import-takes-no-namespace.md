# XU6: `import` takes no `--namespace`

Status: fixed.

A model tester, as an operator of `*`, could import only into `default`.

**Cause.** The command lacked the flag.

**Fix.** It has it, from the function that gives it to the others.

**Test.** `TestAnOperatorOfAllNamespacesImportsIntoOne`.
