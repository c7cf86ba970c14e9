package directory

import (
	"slices"

	"intentledger/internal/server/chores"
	"intentledger/internal/server/wire"
)

// A draft is the next version of the directory, while a leader makes it. It shares its providers and
// keys with earlier versions, which other goroutines read. So one is replaced, and never changed.
type draft struct {
	*wire.Directory
	*places
	// For the audit log: who sent the command that is being judged, and when.
	actor  string
	unixMs int64
}

// newDraft brings the places up to date. They must be new, or those of an earlier version of base.
func newDraft(base *wire.Directory, p *places) draft {
	rest := shallowCopy(base)
	rest.Providers, rest.Keys, rest.Audit = nil, nil, nil
	d := draft{Directory: rest.CloneVT(), places: p}
	d.Providers, d.Keys = slices.Clone(base.Providers), slices.Clone(base.Keys)
	d.Audit = slices.Clone(base.Audit)
	p.extend(base)
	return d
}

// places finds providers and keys without a search. It relies on the lists only growing.
type places struct {
	ofProvider map[chores.Provider]int
	ofKey      map[string]int

	providersIn     map[string]int // By namespace.
	sharedProviders int            // How many of SharedProviders are taken.
}

func newPlaces() *places {
	return &places{ofProvider: map[chores.Provider]int{}, ofKey: map[string]int{}, providersIn: map[string]int{}}
}

// extend takes in what has been added to the lists.
func (p *places) extend(d *wire.Directory) {
	for _, provider := range d.Providers[len(p.ofProvider):] {
		p.ofProvider[nameOf(provider)] = len(p.ofProvider)
		p.providersIn[provider.Namespace]++
		if p.providersIn[provider.Namespace] > OwnProviders {
			p.sharedProviders++
		}
	}
	for _, key := range d.Keys[len(p.ofKey):] {
		p.ofKey[key.Key.GetName()] = len(p.ofKey)
	}
}

func nameOf(p *wire.Provider) chores.Provider {
	return chores.Provider{Namespace: p.Namespace, Name: p.Settings.Name}
}
