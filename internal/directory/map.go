package directory

import (
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/chores"
	"intentledger/internal/wire"
)

// Map is one version of the directory, indexed. It is never changed.
type Map struct {
	*wire.Directory
	members   map[uint64]*v1.Member
	providers map[chores.Provider]*v1.SetProviderRequest
}

// NewMap indexes d.
func NewMap(d *wire.Directory) *Map {
	m := &Map{Directory: d, members: map[uint64]*v1.Member{}, providers: map[chores.Provider]*v1.SetProviderRequest{}}
	for _, member := range d.Members {
		m.members[member.Id] = member
	}
	for _, p := range d.Providers {
		m.providers[chores.Provider{Namespace: p.Namespace, Name: p.Settings.Name}] = p.Settings
	}
	return m
}

// Member is nil for an unknown id.
func (m *Map) Member(id uint64) *v1.Member { return m.members[id] }

// Named is nil for an unknown name.
func (m *Map) Named(name string) *v1.Member {
	if i := slices.IndexFunc(m.Members, func(member *v1.Member) bool { return member.Name == name }); i >= 0 {
		return m.Members[i]
	}
	return nil
}

// Name is how people know a member.
func (m *Map) Name(id uint64) string { return m.members[id].GetName() }

// Settings is nil for an unknown provider.
func (m *Map) Settings(p chores.Provider) *v1.SetProviderRequest { return m.providers[p] }

// Groups is the number of Raft groups, whose ids start at 0.
func (m *Map) Groups() uint32 { return uint32(len(m.Routes)) + 1 }

// Replicas lists a group's members, the preferred leader first.
func (m *Map) Replicas(group uint32) []uint64 {
	if group == Group {
		return m.Keepers
	}
	return m.Routes[group-1].Replicas
}

// Partition is the group that holds a task, or hands out a provider's chores.
func (m *Map) Partition(name string) uint32 {
	return m.Routes[v1.FindRoute(m.Routes, name)].Partition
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
	if len(m.Replicas(1)) == 1 {
		return []string{"each partition has one replica, so the loss of a disk loses data"}
	}
	exposed := 0
	for group := range m.Groups() {
		inRack := map[string]int{}
		for _, id := range m.Replicas(group) {
			inRack[m.members[id].Rack]++
			if inRack[m.members[id].Rack] == len(m.Replicas(group))/2+1 {
				exposed++
			}
		}
	}
	if exposed == 0 {
		return nil
	}
	return []string{fmt.Sprintf("too few racks: %d of %d Raft groups have a majority in one rack, and would stop with it", exposed, m.Groups())}
}
