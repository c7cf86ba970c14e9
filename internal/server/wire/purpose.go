package wire

import pb "go.etcd.io/raft/v3/raftpb"

// A Purpose says why an envelope is sent. One that serves several counts for the greatest, since the others only ride along.
type Purpose int

// The purposes, least first.
const (
	ForPing Purpose = iota
	ForHeartbeat
	ForPoll
	ForRenewal
	ForCall
	ForOther
	ForEntries
	Purposes
)

func (p Purpose) String() string {
	return [Purposes]string{"ping", "heartbeat", "poll", "renewal", "call", "other", "entries"}[p]
}

// PurposeOf returns the greatest purpose of what an envelope holds.
func PurposeOf(e *Envelope) (purpose Purpose) {
	for _, m := range e.Messages {
		switch pb.MessageType(m.GetRaft().GetType()) {
		case pb.MsgApp, pb.MsgAppResp:
			return ForEntries
		case pb.MsgHeartbeat, pb.MsgHeartbeatResp:
			purpose = max(purpose, ForHeartbeat)
		default:
			purpose = ForOther
		}
	}
	for _, f := range e.Forwards {
		op := f.Command.GetOp()
		purpose = max(purpose, purposeOfCall(op.GetPollChores() != nil || f.Command == nil, op.GetRenew() != nil))
	}
	for _, a := range e.Answers {
		result := a.Reply.GetResult()
		purpose = max(purpose, purposeOfCall(result.GetPollChores() != nil, result.GetRenew() != nil))
	}
	return purpose
}

func purposeOfCall(polls, renews bool) Purpose {
	switch {
	case polls:
		return ForPoll
	case renews:
		return ForRenewal
	}
	return ForCall
}
