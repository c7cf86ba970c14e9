package wayfarer

import (
	"testing"

	"intentledger/internal/rigs/wayfarer/workload"
)

func TestAFleetGetsTheProcessesThatItsConnectionsAndItsRateNeed(t *testing.T) {
	for _, c := range []struct{ workers, rate, nodes, files, want int }{
		{2000, 6000, 3, 20_000, 1},
		{2000, 44_000, 30, 10_000, 10},
		{2000, 15_000, 3, 1 << 20, 3},
		{40_000, 6000, 6, 1 << 20, 10},
		{2000, 6000, 3, 1024, 18},
	} {
		if got := processesFor(&workload.Workload{Workers: c.workers, EffectsPerS: float64(c.rate)}, c.nodes, c.files); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
