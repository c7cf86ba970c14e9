package raftdriver

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/wire"
)

// The library does not promise to keep none of the messages that it is given.
func TestAnswersOutlastTheReuseOfTheirQuestions(t *testing.T) {
	c := newCluster(t)
	follower := c.members[2]
	in := &wire.RaftMessage{Type: int32(pb.MsgApp), Term: follower.BasicStatus().GetTerm()}
	for _, in.Index = range []uint64{100, 200} {
		follower.Step(follower.Decode(1, in))
	}
	sent := follower.flush(t)
	if len(sent) != 2 || sent[0].GetIndex() != 100 || sent[1].GetIndex() != 200 {
		t.Errorf("the rejections are %v", sent)
	}
	kept := follower.Keep(follower.Decode(1, in))
	if follower.Decode(3, &wire.RaftMessage{}); kept.GetFrom() != 1 || kept.GetIndex() != 200 {
		t.Errorf("a kept message has become %v", kept)
	}
}
