package refetch

import (
	"testing"

	"intentledger/internal/server/wire"
)

func TestALostEntryIsDroppedOnlyIfNoMajorityCanHaveHeldIt(t *testing.T) {
	type ids = []uint64
	three := []*wire.Config{{Voters: ids{1, 2, 3}}}
	five := []*wire.Config{{Voters: ids{1, 2, 3, 4, 5}}}
	moving := []*wire.Config{three[0], {Voters: ids{1, 2, 4}, Outgoing: ids{1, 2, 3}}}
	for name, c := range map[string]struct {
		configs        []*wire.Config
		absent, unsure ids
		torn, want     bool
	}{
		"both peers never had it":          {configs: three, absent: ids{2, 3}, want: true},
		"one is silent":                    {configs: three, absent: ids{2}},
		"one is silent, though torn":       {configs: three, absent: ids{2}, torn: true},
		"one of three has lost data":       {configs: three, absent: ids{2}, unsure: ids{3}},
		"one has lost data, but torn":      {configs: three, absent: ids{2}, unsure: ids{3}, torn: true, want: true},
		"one of five has lost data":        {configs: five, absent: ids{2, 3, 4}, unsure: ids{5}, want: true},
		"two of five have lost data":       {configs: five, absent: ids{2, 3}, unsure: ids{4, 5}},
		"a voter of a later set is silent": {configs: moving, absent: ids{2, 3}},
		"that voter has lost data":         {configs: moving, absent: ids{2, 3}, unsure: ids{4}},
	} {
		e := soughtEntry{absentAt: c.absent, unsure: c.unsure}
		if got := e.neverCommitted(1, c.configs, c.torn); got != c.want {
			t.Errorf("%s: never committed is %v", name, got)
		}
	}
}
