package metrics

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"intentledger/internal/server/chores"
	"intentledger/internal/server/tally"
)

// maxProviders is how many providers the scrapers of one namespace ever see by name at a node.
const maxProviders = 100

// providerNames remembers which providers have series. They keep them until the process ends:
// showing the busiest of each moment would make new series without bound.
type providerNames struct {
	mu       sync.Mutex
	byViewer map[string]map[chores.Provider]bool
}

// fold returns the backlogs that have names, and all others summed under the zero Provider.
func (p *providerNames) fold(viewer string, sees func(string) bool, all map[chores.Provider]tally.Backlog) map[chores.Provider]tally.Backlog {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byViewer == nil {
		p.byViewer = map[string]map[chores.Provider]bool{}
	}
	named := p.byViewer[viewer]
	if named == nil {
		named = map[chores.Provider]bool{}
		p.byViewer[viewer] = named
	}
	folded := map[chores.Provider]tally.Backlog{{}: {}}
	busiestFirst := func(a, b chores.Provider) int { return cmp.Compare(all[b].Claims, all[a].Claims) }
	for _, provider := range slices.SortedFunc(maps.Keys(all), busiestFirst) {
		if len(named) < maxProviders && sees(provider.Namespace) {
			named[provider] = true
		}
		var label chores.Provider
		if named[provider] {
			label = provider
		}
		folded[label] = folded[label].Plus(all[provider])
	}
	return folded
}
