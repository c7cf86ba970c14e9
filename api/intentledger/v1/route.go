// Package ledgerv1 holds the messages of the client API, and the rule that maps a
// request to its partition.
package ledgerv1

import (
	"sort"

	"github.com/cespare/xxhash/v2"
)

// FindRoute returns the position in routes of the partition that holds a task, or that
// hands out a provider's chores. routes must be complete, as GetRoutes returns them.
func FindRoute(routes []*Route, name string) int {
	return FindRouteOfHash(routes, xxhash.Sum64String(name))
}

// FindRouteOfHash is FindRoute for the XXH64 of a name.
func FindRouteOfHash(routes []*Route, hash uint64) int {
	return sort.Search(len(routes), func(i int) bool { return routes[i].FirstHash > hash }) - 1
}
