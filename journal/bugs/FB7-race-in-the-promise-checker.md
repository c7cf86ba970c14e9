# FB7: A race in the project's own checker

Status: fixed.

An independent review (a model) found it in d979f05. `go test -race ./test/promises` failed: the vendor's webhook read a claim that its caller went on to change. It now
takes a copy.

That command was run again, and passed. `.ci/gotest` has the package among those that it runs with the race detector.
