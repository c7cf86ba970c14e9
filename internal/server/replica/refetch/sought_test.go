package refetch

import (
	"slices"
	"testing"

	"intentledger/internal/server/wire"
)

func TestALostEntryIsDroppedWithNoHoldOnlyIfNoMajorityCanHaveHeldIt(t *testing.T) {
	type ids = []uint64
	one := []*wire.Config{{Voters: ids{1}}}
	three := []*wire.Config{{Voters: ids{1, 2, 3}}}
	five := []*wire.Config{{Voters: ids{1, 2, 3, 4, 5}}}
	moving := []*wire.Config{three[0], {Voters: ids{1, 2, 4}, Outgoing: ids{1, 2, 3}}}
	for name, c := range map[string]struct {
		configs                []*wire.Config
		absent, lostEnd, wiped ids
		torn                   bool
		want                   verdict
	}{
		"both peers never had it":          {configs: three, absent: ids{2, 3}, want: drop},
		"one is silent":                    {configs: three, absent: ids{2}, want: wait},
		"one is silent, though torn":       {configs: three, absent: ids{2}, torn: true, want: wait},
		"one of three has lost data":       {configs: three, absent: ids{2}, wiped: ids{3}, want: wait},
		"one has lost data, but torn":      {configs: three, absent: ids{2}, wiped: ids{3}, torn: true, want: dropAndHold},
		"one has lost its last write":      {configs: three, absent: ids{2}, lostEnd: ids{3}, want: dropAndHold},
		"a power cut tore every write":     {configs: three, lostEnd: ids{2, 3}, torn: true, want: drop},
		"a newcomer is empty":              {configs: three, lostEnd: ids{2, 3}, wiped: ids{4}, torn: true, want: drop},
		"one of five has lost data":        {configs: five, absent: ids{2, 3, 4}, wiped: ids{5}, want: drop},
		"two of five have lost data":       {configs: five, absent: ids{2, 3}, wiped: ids{4, 5}, want: wait},
		"a voter of a later set is silent": {configs: moving, absent: ids{2, 3}, want: wait},
		"that voter has lost data":         {configs: moving, absent: ids{2, 3}, wiped: ids{4}, want: wait},
		"a sole voter's torn write":        {configs: one, torn: true, want: drop},
		"a sole voter's damaged entry":     {configs: one, want: wait},
	} {
		var e soughtEntry
		for _, peer := range slices.Concat(c.absent, c.lostEnd, c.wiped) {
			report := &wire.Report{Blank: slices.Contains(c.wiped, peer)}
			e.noteAbsence(peer, &wire.EntryReply{Report: report, Unsure: !slices.Contains(c.absent, peer)})
		}
		if got := e.judge(1, c.configs, c.torn); got != c.want {
			t.Errorf("%s: the verdict is %d, not %d", name, got, c.want)
		}
	}
}
