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

// needsOneConnection reports whether signs of life may go with an envelope's data, since too little is ahead of them to
// hold them up. Among 300 nodes, each forwards to every other about once in two seconds, and a second
// connection would double the handshakes and the sockets. The pings between two followers soon open it, so an election need not dial.
func (t *Transport) needsOneConnection(addr string, e *wire.Envelope) bool {
	t.mu.Lock()
	data, hasOthers := t.peers[route{addr: addr}], t.peers[route{addr: addr, signs: true}] != nil || t.meters[addr] != nil
	ahead := 0
	if data != nil {
		ahead = data.carried + data.bytes
	}
	t.mu.Unlock()
	return !hasOthers && ahead+e.SizeVT() <= socket.LightBytes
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
	signs.Clock, signs.Link, signs.Packets = e.Clock, e.Link, e.Packets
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
		LineMs: e.LineMs, ToldLineMs: e.ToldLineMs, Stalled: e.Stalled, Room: e.Room, DiskStalled: e.DiskStalled, MemoryTight: e.MemoryTight,
		HeldUpByCpu: e.HeldUpByCpu, HeldUpByLoss: e.HeldUpByLoss, HeldUpByRoundTrip: e.HeldUpByRoundTrip, HeldUpByDisk: e.HeldUpByDisk,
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
