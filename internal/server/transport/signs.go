package transport

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/socket"
	"intentledger/internal/server/wire"
)

// A route names one of the connections to a peer. Signs of life have their own. Behind a long transfer
// they would come late, and a node that is only slow to send or to read would pass for dead.
type route struct {
	addr  string
	signs bool
	lane  int // Of data. It is 0 unless the peer is far.
}

// Split parts an envelope's signs of life from its data. They are pings, heartbeats, votes, and small
// renewals of leases. Either result may be nil, and e is not changed.
func Split(e *wire.Envelope) (signs, data *wire.Envelope) {
	hasSigns := e.Ping || e.Pong || e.Busy || e.Receiving || len(e.Successions) > 0 ||
		slices.ContainsFunc(e.Messages, isRaftSign) || slices.ContainsFunc(e.Forwards, isRenewal) || slices.ContainsFunc(e.Answers, answersRenewal)
	if !hasSigns || e.Cluster == "" {
		return nil, e
	}
	if e.Directory == nil && e.Delta == nil && e.Greeting == nil && all(e.Messages, isRaftSign) && all(e.Forwards, isRenewal) && all(e.Answers, answersRenewal) {
		return e, nil
	}
	signs, data = headerOf(e), headerOf(e)
	signs.Ping, signs.Pong, signs.Busy, signs.Receiving, signs.Successions = e.Ping, e.Pong, e.Busy, e.Receiving, e.Successions
	signs.Clock, signs.Link = e.Clock, e.Link
	data.Directory, data.Delta, data.Greeting = e.Directory, e.Delta, e.Greeting
	partition(e.Messages, isRaftSign, &signs.Messages, &data.Messages)
	partition(e.Forwards, isRenewal, &signs.Forwards, &data.Forwards)
	partition(e.Answers, answersRenewal, &signs.Answers, &data.Answers)
	return signs, data
}

// headerOf copies what every envelope says of its sender.
func headerOf(e *wire.Envelope) *wire.Envelope {
	header := wire.NewEnvelope()
	*header = wire.Envelope{
		Cluster: e.Cluster, From: e.From, To: e.To, ToRemoved: e.ToRemoved, Run: e.Run, DirectoryVersion: e.DirectoryVersion, WallMs: e.WallMs,
		Load: e.Load, Leaving: e.Leaving, WriteUs: e.WriteUs, Strained: e.Strained, MemoryShort: e.MemoryShort, GrowthPerS: e.GrowthPerS,
		LineMs: e.LineMs, ToldLineMs: e.ToldLineMs, Stalled: e.Stalled,
		Messages: header.Messages, Forwards: header.Forwards, Answers: header.Answers,
	}
	return header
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

func all[T any](list []T, test func(T) bool) bool {
	return !slices.ContainsFunc(list, func(each T) bool { return !test(each) })
}

func partition[T any](list []T, test func(T) bool, passed, others *[]T) {
	for _, each := range list {
		if test(each) {
			*passed = append(*passed, each)
		} else {
			*others = append(*others, each)
		}
	}
}
