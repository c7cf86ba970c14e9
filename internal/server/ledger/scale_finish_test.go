package ledger_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestAFinishInALargeTaskReadsItsBeginOnlyIfThatRequiresSomething(t *testing.T) {
	t.Parallel()
	m := &meter{replica: newReplica(t, nil)}
	plain := m.start("plain", 0)
	begin := &v1.BeginRequest{Task: key.Name, Step: "strict", AttemptId: "one", Requires: []*v1.Intent{{Kind: "flight"}}}
	strict := m.expect(begin, "ok").GetBegin().Attempt
	for i := range 100 {
		m.expect(&v1.FinishRequest{Attempt: m.start("filler", i), Result: make([]byte, 8<<10)}, "ok")
	}
	m.save()
	before := m.store.reads
	m.expect(&v1.FinishRequest{Attempt: plain}, "ok")
	if reads := m.store.reads - before; reads > 0 {
		t.Errorf("it takes %d reads", reads)
	}
	m.expect(&v1.FinishRequest{Attempt: strict}, "UNMET")
}
