package api

import (
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestARetentionOfZeroIsRefusedAndAClosedTaskCanStillBeErased(t *testing.T) {
	s := newShell(t)
	c := clustertest.Start(t, 3)
	k, addr := callerOf(t, c, 0), c.Nodes[1].Addr
	s.want(0, "", "provider set hotels --addr %s", addr)
	k.book("trip")

	s.want(2, "must be above 0", "task close trip --keep --retention 0s --addr %s", addr)
	s.want(2, "must be above 0", "task close trip --keep --shorten --addr %s", addr)
	s.want(0, "is closed", "task close trip --keep --addr %s", addr)
	s.want(0, "Your note was not recorded", "task close trip --keep --note second --addr %s", addr)
	s.want(1, "CONFLICT", "task close trip --keep --retention 30d --addr %s", addr)
	s.want(0, "is closed", "task close trip --keep --retention 30d --shorten --addr %s", addr)
	s.want(1, "CONFLICT", "task close trip --keep --retention 31d --shorten --addr %s", addr)
	s.want(1, "CONFLICT", "task close trip --cancel --note n --retention 1ms --shorten --addr %s", addr)
	s.want(0, "is closed", "task close trip --keep --retention 1ms --shorten --addr %s", addr)
	eventually(t, "the task shrinks", func() bool {
		_, stdout, _ := s.try("task show trip --addr %s", addr)
		return strings.Contains(stdout, "Only a tombstone")
	})
	s.want(0, "is closed", "task close trip --keep --retention 1ms --shorten --addr %s", addr)
}

func TestOnlyAnOperatorShortensARetention(t *testing.T) {
	t.Parallel()
	root := callerOf(t, clustertest.StartWith(t, localcluster.Options{Nodes: 1, Partitions: 1, Secure: true}), 0)
	agent, operator := root.newKey("a", "travel", "AGENT"), root.newKey("o", "travel", "OPERATOR")
	agent.ok("Review/CloseTask", `{"task":"trip"}`)
	const shorten = `{"task":"trip","retention_ms":604800000,"shorten_retention":true}`
	agent.call("Review/CloseTask", shorten).fails("permission_denied", "operator")
	operator.ok("Review/CloseTask", shorten).has("closure.actor", "a", "closure.retentionMs", "604800000")
}
