package nodes

import (
	"slices"
	"testing"
)

func TestTheGeneratorKeepsCoresOfItsOwn(t *testing.T) {
	var cpus []int
	for cpu := range 32 {
		cpus = append(cpus, cpu)
	}
	for nodes, highest := range map[int]int{3: 5, 300: 27} {
		allotted, err := allotCPUs(cpus, nodes, 2)
		if err != nil || slices.Max(slices.Concat(allotted...)) != highest || shared(allotted) != (nodes == 300) {
			t.Errorf("%d nodes got %v, %v: want cores up to %d", nodes, allotted, err, highest)
		}
	}
	if allotted, err := allotCPUs(cpus[:2], 3, 2); err == nil {
		t.Errorf("3 nodes were pinned to %v of 2 cores", allotted)
	}
}
