package feed

import (
	"slices"
	"sort"

	"intentledger/internal/server/directory"
)

// An Era is the time in which one cluster had the ledger.
type Era struct {
	Cluster string
	Parts   []Part // One for each of its partitions.
}

// A Part says where the batches of one partition of an Era are today.
type Part struct {
	Archive string // Empty in the present Era.
	Holder  uint32 // A partition of this cluster.
}

// Eras lists those of a namespace's feed, the present one last. After a forced promotion that is the only one.
//
// A switch hands each partition's feeds and archives to the new partition that has its first hash.
func Eras(dir *directory.Map, namespace string) (eras []Era) {
	clusters, sizes := []string{dir.Cluster}, []uint32{uint32(len(dir.Routes))}
	if o := dir.Origin; o.GetArrival().GetNumber() != 0 && len(o.PredecessorPartitions) == len(o.Predecessors) {
		clusters, sizes = slices.Concat(o.Predecessors, clusters), slices.Concat(o.PredecessorPartitions, sizes)
	}
	for i, size := range sizes {
		for _, earlier := range eras {
			for at := range earlier.Parts {
				earlier.Parts[at].handOver(namespace, int(sizes[i-1]), int(size))
			}
		}
		era := Era{Cluster: clusters[i]}
		for p := range size {
			era.Parts = append(era.Parts, Part{Holder: p + 1})
		}
		eras = append(eras, era)
	}
	return eras
}

// handOver follows a part through a switch between clusters of so many partitions.
func (p *Part) handOver(namespace string, from, to int) {
	if p.Archive == "" {
		p.Archive = namespace
	}
	hash := directory.FirstHash(int(p.Holder)-1, from)
	p.Archive = archiveName(p.Archive, p.Holder)
	p.Holder = uint32(sort.Search(to, func(i int) bool { return directory.FirstHash(i, to) > hash }))
}
