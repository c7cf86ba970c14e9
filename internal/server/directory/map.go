package directory

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/wire"
)

// Map is one version of the directory, indexed. It is never changed.
type Map struct {
	*wire.Directory
	Routes []*v1.Route
	// Versions share the first map. The second overrides it, and is small enough to copy for each.
	providers, recentProviders map[chores.Provider]*wire.Provider
}

const maxRecentProviders = 256

// NewMap indexes d.
func NewMap(d *wire.Directory) *Map { return new(Map).Next(d) }

// Next indexes a later version. That is quick if it shares its unchanged providers with m, as after Patch.
func (m *Map) Next(d *wire.Directory) *Map {
	next := &Map{Directory: d, providers: m.providers, recentProviders: map[chores.Provider]*wire.Provider{}}
	for i, p := range d.Placements[1:] {
		next.Routes = append(next.Routes, &v1.Route{Partition: uint32(i) + 1, FirstHash: p.FirstHash, Replicas: p.Holders()})
	}
	maps.Copy(next.recentProviders, m.recentProviders)
	old := m.GetProviders()
	for i, p := range d.Providers {
		if i >= len(old) || p != old[i] {
			next.recentProviders[nameOf(p)] = &wire.Provider{Settings: Heeded(p.Settings), Cancels: p.Cancels}
		}
	}
	if len(next.recentProviders) > maxRecentProviders {
		all := make(map[chores.Provider]*wire.Provider, len(d.Providers))
		maps.Copy(all, m.providers)
		maps.Copy(all, next.recentProviders)
		next.providers, next.recentProviders = all, nil
	}
	return next
}

// provider is nil for an unknown one.
func (m *Map) provider(name chores.Provider) *wire.Provider {
	if p := m.recentProviders[name]; p != nil {
		return p
	}
	return m.providers[name]
}

// Member is nil for an unknown id. Removed members are known.
func (m *Map) Member(id uint64) *v1.Member {
	if id == 0 || id > uint64(len(m.Members)) {
		return nil
	}
	return m.Members[id-1]
}

// Named is nil unless a present member has that name.
func (m *Map) Named(name string) *v1.Member { return named(m.Directory, name) }

func named(d *wire.Directory, name string) *v1.Member {
	if i := slices.IndexFunc(d.Members, func(m *v1.Member) bool { return m.Name == name && !m.Removed }); i >= 0 {
		return d.Members[i]
	}
	return nil
}

// Present lists the members that have not been removed.
func (m *Map) Present() []*v1.Member {
	return slices.DeleteFunc(slices.Clone(m.Members), (*v1.Member).GetRemoved)
}

// Name is how people know a member.
func (m *Map) Name(id uint64) string { return m.Member(id).GetName() }

// Settings is nil for an unknown provider.
func (m *Map) Settings(p chores.Provider) *v1.SetProviderRequest { return m.provider(p).GetSettings() }

// Cancels says whether a provider's workers have a cancel function.
func (m *Map) Cancels(p chores.Provider) wire.Cancels { return m.provider(p).GetCancels() }

// Groups is the number of Raft groups, whose ids start at 0.
func (m *Map) Groups() uint32 { return uint32(len(m.Placements)) }

// Replicas lists the members that hold a group, the preferred leader first.
func (m *Map) Replicas(group uint32) []uint64 {
	if group == Group {
		return m.Placements[Group].Holders()
	}
	return m.Routes[group-1].Replicas
}

// Partition is the group that holds a task, or hands out a provider's chores.
func (m *Map) Partition(name string) uint32 {
	return m.Routes[v1.FindRoute(m.Routes, name)].Partition
}

// PartitionAt is Partition for the hash of a name.
func (m *Map) PartitionAt(hash uint64) uint32 {
	return m.Routes[v1.FindRouteOfHash(m.Routes, hash)].Partition
}

// GroupName is how people know a group.
func GroupName(group uint32) string {
	if group == Group {
		return "the directory"
	}
	return fmt.Sprintf("partition %d", group)
}

// Warnings says in words what the cluster's shape does not protect against.
func (m *Map) Warnings() []string {
	if len(m.Placements[Group].Target) == 1 {
		return []string{"each partition has one replica, so the loss of a disk loses data"}
	}
	return append(m.rackWarnings(), m.siteWarnings()...)
}

func (m *Map) rackWarnings() []string {
	racks := map[place]bool{}
	for _, member := range m.Present() {
		racks[placeOf(member)] = true
	}
	var exposed, paired int
	for _, p := range m.Placements {
		switch most := crowding(m.Directory, p.Target, sameSite+sameRack); {
		case most > len(p.Target)/2:
			exposed++
		case most > 1 && len(racks) >= len(p.Target):
			paired++
		}
	}
	switch {
	case exposed > 0:
		return []string{fmt.Sprintf("too few racks: %d of %d Raft groups have a majority in one rack, and would stop with it", exposed, m.Groups())}
	case paired > 0:
		return []string{fmt.Sprintf("%d of %d Raft groups have two replicas in one rack, and would stop with it and one more", paired, m.Groups())}
	}
	return nil
}

// Catalog returns what a backup holds of the directory.
func (m *Map) Catalog() *v1.Catalog {
	catalog := &v1.Catalog{Audit: AuditLog(m.Directory), Feeds: m.Feeds}
	for _, p := range m.Providers {
		// The map has corrected what format 1 stored, such as a bound of 0, which a restore would refuse.
		provider := &v1.CatalogProvider{Namespace: p.Namespace, Settings: m.Settings(nameOf(p))}
		if p.Cancels != wire.Cancels_CANCELS_UNSPECIFIED {
			provider.CanCancel = new(p.Cancels == wire.Cancels_CANCELS_YES)
		}
		catalog.Providers = append(catalog.Providers, provider)
	}
	catalog.Retentions = m.Retentions
	for _, k := range m.Keys {
		catalog.Keys = append(catalog.Keys, &v1.CatalogKey{Key: k.Key, Hash: k.Hash, Doubted: k.Doubted})
	}
	return catalog
}

// BackupsCluster is the cluster of the backup or salvage which this one was made to take, or empty. That name begins with it.
func (m *Map) BackupsCluster() string {
	if _, restored := m.BackupTime(); !restored {
		return ""
	}
	return m.RestoredFrom[:strings.IndexAny(m.RestoredFrom, "-@")]
}

// BackupTime is that of the backup which the cluster was made to take. Its name ends with "@" and the time.
func (m *Map) BackupTime() (_ time.Time, restored bool) {
	_, stamp, _ := strings.Cut(m.RestoredFrom, "@")
	at, err := time.Parse(time.RFC3339Nano, stamp)
	return at, err == nil
}
