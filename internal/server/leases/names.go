package leases

import (
	"strings"

	"github.com/cespare/xxhash/v2"
)

// stepNames copies the names of steps, and shares the copies, since most tasks have the same few.
// A name comes from its task's history. A lease that kept it would keep that block of history in
// memory, and lead each collection there.
type stepNames [64]string

func (n *stepNames) keep(name string) string {
	kept := &n[xxhash.Sum64String(name)%uint64(len(n))]
	if *kept != name {
		*kept = strings.Clone(name)
	}
	return *kept
}
