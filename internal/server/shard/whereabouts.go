package shard

import "intentledger/internal/server/wire"

// whereabouts is what a shard has found out about the places of its replicas.
type whereabouts struct {
	searches map[uint32]*search // by group
}

// A search asks the members of one placement for their Configs.
type search struct {
	nonce   uint64
	configs map[uint64]*wire.Config
}

// noteReport takes a member's answer, if that is to a search.
func (s *Shard) noteReport(from uint64, m *wire.GroupMessage) {
	if q, report := s.searches[m.Group], m.GetReport(); q != nil && report != nil && report.Nonce == q.nonce {
		q.configs[from] = report.Config.CloneVT()
	}
}

// AnswerRemoved lets a node that has been removed find out that it may erase its last replicas.
// Nothing else of its envelopes is heeded.
func (s *Shard) AnswerRemoved(addr string, e *wire.Envelope) {
	if s.dir == nil || e.Cluster != s.dir.Cluster || e.To != s.id || s.dir.Member(e.From).GetPeerAddr() != addr {
		return
	}
	for _, m := range e.Messages {
		if m.GetAsk() == nil || m.Group >= s.dir.Groups() || s.IndexOf(m.Group) != s.index || s.groups[m.Group].replica == nil {
			continue
		}
		report := &wire.Report{Nonce: m.GetAsk().Nonce, Config: s.groups[m.Group].replica.Config()}
		out := s.Envelope(e.From)
		out.Messages = append(out.Messages, &wire.GroupMessage{Group: m.Group, Kind: &wire.GroupMessage_Report{Report: report}})
	}
}
