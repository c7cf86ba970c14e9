package transport

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/socket"
	"intentledger/internal/server/wire"
	"intentledger/internal/server/xp"
)

// A route names one of the two connections to a peer. Signs of life have their own. Behind a long transfer
// they would come late, and a node that is only slow to send or to read would pass for dead.
type route struct {
	addr  string
	signs bool
}

// Split parts an envelope's signs of life from its data. They are pings, heartbeats, votes, and small
// renewals of leases. Either result may be nil, and e is not changed.
func Split(e *wire.Envelope) (signs, data *wire.Envelope) {
xp.T("env",len(e.Messages))
	hasSigns := e.Ping || e.Pong || e.Busy || e.Receiving || len(e.Successions) > 0 ||
		slices.ContainsFunc(e.Messages, isRaftSign) || slices.ContainsFunc(e.Forwards, isRenewal) || slices.ContainsFunc(e.Answers, answersRenewal)
	if xp.K('s') > 0 && !e.Ping && !e.Pong || !hasSigns || e.Cluster == "" {
		return nil, e
	}
	signs, data = headerOf(e), headerOf(e)
	signs.Ping, signs.Pong, signs.Busy, signs.Receiving, signs.Successions = e.Ping, e.Pong, e.Busy, e.Receiving, e.Successions
	signs.Clock = e.Clock
	data.Directory, data.Delta, data.Greeting = e.Directory, e.Delta, e.Greeting
	signs.Messages, data.Messages = partition(e.Messages, isRaftSign)
	signs.Forwards, data.Forwards = partition(e.Forwards, isRenewal)
	signs.Answers, data.Answers = partition(e.Answers, answersRenewal)
	if data.Directory == nil && data.Delta == nil && data.Greeting == nil && len(data.Messages)+len(data.Forwards)+len(data.Answers) == 0 {
		return e, nil
	}
	return signs, data
}

// headerOf copies what every envelope says of its sender.
func headerOf(e *wire.Envelope) *wire.Envelope {
	return &wire.Envelope{
		Cluster: e.Cluster, From: e.From, To: e.To, ToRemoved: e.ToRemoved, Run: e.Run, DirectoryVersion: e.DirectoryVersion, WallMs: e.WallMs,
		Load: e.Load, Leaving: e.Leaving, WriteUs: e.WriteUs, Strained: e.Strained, MemoryShort: e.MemoryShort, GrowthPerS: e.GrowthPerS,
		LineMs: e.LineMs, ToldLineMs: e.ToldLineMs,
	}
}

func isRaftSign(m *wire.GroupMessage) bool {
	switch pb.MessageType(m.GetRaft().GetType()) {
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp:
		return true
	default:
		return false
	}
}

func isRenewal(f *wire.Forward) bool {
	return f.Command.GetOp().GetRenew() != nil && f.SizeVT() <= socket.LightBytes
}

func answersRenewal(a *wire.Answer) bool {
	return a.Reply.GetResult().GetRenew() != nil && a.SizeVT() <= socket.LightBytes
}

func partition[T any](all []T, test func(T) bool) (passed, others []T) {
	for _, each := range all {
		if test(each) {
			passed = append(passed, each)
		} else {
			others = append(others, each)
		}
	}
	return passed, others
}
