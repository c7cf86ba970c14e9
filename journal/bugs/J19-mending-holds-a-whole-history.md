# J19: Mending holds a task's whole history in memory

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. A very large task could so take a node past `--memory`. No run has shown that.

No fix was tried, and it has not been staged: it needs a damaged task of hundreds of megabytes. No test in `test/known` shows it.
