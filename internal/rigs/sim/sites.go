package sim

import (
	"fmt"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/transport"
	"intentledger/internal/server/wire"
)

// In these seeds the nodes are in three sites. Beside the usual faults, an operator changes the sites that
// lead, links between sites lose packets, and clients wait in line to connect.
const firstSeedWithSites, seedsWithSites = 15_000_000_000, 1_000_000_000

func hasSites(seed uint64) bool { return seed-firstSeedWithSites < seedsWithSites }

// A lossy link loses this share of its packets, and TCP sends each again after resendAfter.
const lossyShare, resendAfter = 0.15, 200 * ms

// siteOf is empty in a run without sites.
func (s *shape) siteOf(node int) string {
	if s.sites == 0 {
		return ""
	}
	return fmt.Sprint("s", node%s.sites)
}

func (w *world) inSite(site string) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.member.Site != site })
}

func leadCommand(sites ...string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_SetLeadingSites{SetLeadingSites: &v1.SetLeadingSitesRequest{Sites: sites}}}
}

// troubleSites goes on until the world is healed.
func (a *actor) troubleSites() {
	for a.sleep(a.around(500 * ms)); !a.healed; a.sleep(a.around(time.Second)) {
		switch m := pick(a.dice, a.machines...); a.IntN(4) {
		case 0:
			a.count("sites: the leading ones are named")
			first := a.IntN(a.sites)
			a.try(m, leadCommand([]string{a.siteOf(first), a.siteOf(first + 1)}[:a.IntN(3)]...), time.Second)
		case 1:
			a.count("fault: a site loses packets")
			site := a.inSite(m.member.Site)
			a.mendAfter(a.around(4*time.Second), a.losePackets(site, a.others(site...)))
		case 2:
			a.count("fault: a link loses packets")
			a.mendAfter(a.around(4*time.Second), a.losePackets([]*machine{m}, []*machine{pick(a.dice, a.others(m)...)}))
		case 3:
			a.count("fault: clients wait in line")
			m.handshakeWait = time.Second
			a.forAWhile(func() { m.handshakeWait = 0 })
		}
	}
}

// losePackets makes the links between two sets of machines lossy, in both directions.
func (w *world) losePackets(these, those []*machine) (mend func()) {
	w.tracef("nemesis", "the links between %v and %v lose packets", these, those)
	change := func(by int) {
		for _, a := range these {
			for _, b := range those {
				for _, l := range []*link{w.link(a, b), w.link(b, a)} {
					l.losses, l.metered = l.losses+by, true
				}
			}
		}
	}
	change(+1)
	return func() { change(-1) }
}

// meter counts an envelope as one packet, as the transport does for a far peer. A lost one holds up those behind it.
func (w *world) meter(from *process, addr string, l *link) {
	lost := 0
	if l.losses > 0 && w.chance(lossyShare) {
		lost, l.lastAt = 1, max(l.lastAt, w.now+resendAfter)
	}
	w.after(transport.SentEvery, func() {
		from.post(func() { from.node.Sent(nil, map[string]*wire.Packets{addr: {Sent: 1, Lost: int32(lost)}}) })
	})
}
