package nodes

import (
	"fmt"
	"slices"
)

// leastToShare is the fewest cores of which an eighth can carry a generator.
const leastToShare = 16

// allotCPUs gives each node its cores. If there are more nodes than cores, they share all but an eighth of them.
// Unpinned, each of 300 nodes would start loops for the whole machine, and together they would starve the generator.
func allotCPUs(cpus []int, nodes, each int) ([][]int, error) {
	switch {
	case len(cpus) > nodes*each:
	case nodes > len(cpus) && len(cpus) >= max(leastToShare, 2*each):
		cpus = cpus[:len(cpus)*7/8]
	default:
		return nil, fmt.Errorf("%d nodes of %d cores and a generator need more than the %d cores here", nodes, each, len(cpus))
	}
	allotted := make([][]int, nodes)
	for i := range nodes * each {
		allotted[i/each] = append(allotted[i/each], cpus[i%len(cpus)])
	}
	return allotted, nil
}

func shared(allotted [][]int) bool {
	return slices.Contains(slices.Concat(allotted[1:]...), allotted[0][0])
}
