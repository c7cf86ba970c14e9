package replica

import (
	"time"

	"intentledger/internal/server/replica/refetch"
	"intentledger/internal/server/wire"
)

// This file carries the messages of package refetch.

// lostEntries is the search for what the log has lost.
type lostEntries struct {
	*refetch.Search
	blocked bool // The replica takes no part in its group until it is opened again.
}

// refetchOwner implements refetch.Replica.
type refetchOwner struct{ r *Replica }

func (o refetchOwner) Now() time.Duration      { return o.r.host.Now() }
func (o refetchOwner) Peers() []uint64         { return o.r.peers() }
func (o refetchOwner) Configs() []*wire.Config { return o.r.standing.Configs() }
func (o refetchOwner) Mark() uint64            { return o.r.saved }
func (o refetchOwner) Dispensable() uint64     { return o.r.Dispensable() }
func (o refetchOwner) RequireHold()            { o.r.OweHold(o.r.host.Rand().Uint64()) }
func (o refetchOwner) Reopen(news string)      { o.r.reopen(news) }

func (o refetchOwner) AskForEntries(peers []uint64, entries []*wire.Position) {
	request := &wire.EntryRequest{Nonce: o.r.refetchNonce(), Entries: entries}
	for _, id := range peers {
		o.r.send(id, &wire.GroupMessage{Kind: &wire.GroupMessage_EntryRequest{EntryRequest: request}})
	}
}

func (o refetchOwner) RenewState(index uint64) {
	if o.r.mending == nil || !o.r.mending.Renews() {
		o.r.startRenewal(index)
	}
}

func (r *Replica) startRefetch() {
	r.refetch.Search, r.refetch.blocked = refetch.Start(r.self, r.log, refetchOwner{r}, r.logger)
}

func (r *Replica) refetchNonce() uint64 { return r.standing.FirstNonce() + r.refetch.Round() }

func (r *Replica) readableBefore(lo, hi uint64) uint64 { return r.refetch.ReadableBefore(lo, hi) }

func (r *Replica) answerEntries(to uint64, request *wire.EntryRequest) {
	r.SaveThrough(r.applied.Index) // A state that shows a lost entry can stand in for it.
	reply := refetch.Answer(r.log, request, r.tuning.MessageBytes)
	reply.Report, reply.Saved, reply.Unsure = r.report(request.Nonce), r.saved, r.standing.MayHaveLostEntries()
	r.afterSync(func() { r.send(to, &wire.GroupMessage{Kind: &wire.GroupMessage_EntryReply{EntryReply: reply}}) })
}

// NoEntries answers an EntryRequest for a node that has no replica of the group, as ReportNothing
// answers an Ask.
func NoEntries(m *wire.GroupMessage) *wire.GroupMessage {
	request := m.GetEntryRequest()
	reply := &wire.EntryReply{Report: &wire.Report{Nonce: request.Nonce, Blank: true}, Unsure: true}
	if len(request.Entries) > 0 {
		reply.Absent = request.Entries[0]
	}
	return &wire.GroupMessage{Group: m.Group, Kind: &wire.GroupMessage_EntryReply{EntryReply: reply}}
}

func (r *Replica) receiveEntries(from uint64, reply *wire.EntryReply) {
	if reply.Report.GetNonce() != r.refetchNonce() || !r.refetch.Active() {
		return
	}
	r.standing.NoteConfigs(reply.Report.Config, reply.Report.Pending)
	r.refetch.Receive(from, reply)
}
