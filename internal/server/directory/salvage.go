package directory

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// This file has what a salvage needs to make one catalog out of stopped nodes' folders and backups.

// Replay applies an entry of the directory's log, unless d has that already. It fails if d lacks an earlier one.
func Replay(d *wire.Directory, entry []byte) (*wire.Directory, error) { return fold(d, entry, true) }

// OfCatalog returns a directory that has nothing but a catalog.
func OfCatalog(c *v1.Catalog, version uint64) *wire.Directory {
	d := &wire.Directory{Version: version, Retentions: c.Retentions, Feeds: c.Feeds, Audit: c.Audit}
	for _, p := range c.Providers {
		d.Providers = append(d.Providers, StoredProvider(p))
	}
	for _, k := range c.Keys {
		d.Keys = append(d.Keys, &wire.StoredKey{Key: k.Key, Hash: k.Hash, Doubted: k.Doubted})
	}
	return d
}

// JoinCatalogs returns that of the newest copy. A copy with changes that the newest lacks is from another history, and is
// merged as in a recovery.
func JoinCatalogs(copies []*wire.Directory) *v1.Catalog {
	copies = slices.SortedStableFunc(slices.Values(copies), func(a, b *wire.Directory) int { return cmp.Compare(b.Version, a.Version) })
	taken := []*v1.Catalog{catalogOf(copies[0])}
	joined := newDraft(OfCatalog(taken[0], copies[0].Version), newPlaces())
	for _, c := range copies[1:] {
		catalog := catalogOf(c)
		if !slices.ContainsFunc(taken, func(later *v1.Catalog) bool { return CheckContinues(catalog, later) == nil }) {
			joined.merge(OfCatalog(catalog, c.Version), false)
			taken = append(taken, catalog)
		}
	}
	return catalogOf(joined.Directory)
}

// catalogOf also takes a directory with no groups.
func catalogOf(d *wire.Directory) *v1.Catalog {
	d = shallowCopy(d)
	d.Placements = []*wire.Placement{{}}
	return NewMap(d).Catalog()
}
