package sim

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// quorums follows a group's voters through its log, and what their disks have synced.
type quorums struct {
	configs []*wire.Config
	// durable is the furthest that each machine's log has ever been synced.
	durable map[*machine]storage.Point
}

func behind(a, b storage.Point) bool { return a.Term < b.Term || a.Term == b.Term && a.Index < b.Index }

func (h *history) synced(m *machine, ends []logEnd) {
	for _, end := range ends {
		if g := h.group(end.group); behind(g.durable[m.original()], end.last) {
			g.durable[m.original()] = end.last
		}
	}
}

func configIn(e *pb.Entry) *wire.Config {
	change := &pb.ConfChangeV2{}
	if err := proto.Unmarshal(e.Data, change); err != nil {
		panic(err)
	}
	return decode[wire.Config](change.Context)
}

// onMajority reports whether an entry is synced on a majority under one of some Configs.
func (h *history) onMajority(g *groupHistory, entry storage.Point, configs []*wire.Config) bool {
	holds := func(voters []uint64) bool {
		copies := 0
		for _, id := range voters {
			if !behind(g.durable[h.byAddr[h.dir.Member(id).PeerAddr]], entry) {
				copies++
			}
		}
		return len(voters) == 0 || copies > len(voters)/2
	}
	return slices.ContainsFunc(configs, func(c *wire.Config) bool { return holds(c.Voters) && holds(c.Outgoing) })
}

// judgeOpening demands that only a fault, or an operator's word, leaves a voter without its data.
func (h *history) judgeOpening(p *process, v *view) {
	g := v.history
	config := g.configs[len(g.configs)-1]
	if v.log.Last().Index == 0 && !p.suspect && g.givenUp == nil && slices.Contains(slices.Concat(config.Voters, config.Outgoing), p.id) {
		h.fail(checkDurable, "%v has erased group %d, in which it votes: %v", p, v.Group(), config)
	}
}
