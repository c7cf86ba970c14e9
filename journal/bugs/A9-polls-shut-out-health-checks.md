# A9: polls shut out health checks

Status: fixed.

An independent tester (a model) found it in d979f05. Workers that waited in unary calls over HTTP/2 took every connection, so a liveness probe would kill a sound node.

Those calls skipped the check for room, because many can share a connection. Now any request that would make an idle connection busy is checked, in the step that
marks it busy ([J23](J23-strangers-use-up-connections.md)).

Test: `TestCallsOverHTTP2LeaveAConnectionForHealthChecks` in `internal/server/frontend`.
