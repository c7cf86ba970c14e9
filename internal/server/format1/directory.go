package format1

import (
	"errors"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// maxListed bounds each of the directory's members, providers and keys.
const maxListed = 10_000

// Directory returns the directory that follows state after the data of a committed entry of
// format 1. That is state itself if nothing changed, and otherwise a copy with the next version.
func Directory(state *wire.Directory, entry []byte) (*wire.Directory, error) {
	if state == nil {
		return nil, errors.New("an entry of format 1 has no directory to apply to")
	}
	batch, err := decodeEntry(entry)
	if err != nil {
		return nil, err
	}
	next := state.CloneVT()
	for _, command := range batch.Commands {
		// A plan holds only for the very state that it was made for.
		if plan := command.GetReplan(); plan == nil || plan.Version == state.Version && next.EqualVT(state) {
			changeDirectory(next, command)
		}
	}
	if next.EqualVT(state) {
		return state, nil
	}
	next.Version++
	return next, nil
}

func changeDirectory(d *wire.Directory, c *wire.Command) {
	switch kind := c.Kind.(type) {
	case *wire.Command_PutKey:
		if keyNamed(d, kind.PutKey.Key.GetName()) == nil && len(d.Keys) < maxListed {
			d.Keys = append(d.Keys, kind.PutKey)
		}
	case *wire.Command_RevokeKey:
		if key := keyNamed(d, kind.RevokeKey); key != nil {
			key.Revoked = true
		}
	case *wire.Command_Op:
		setProvider(d, &wire.Provider{Namespace: c.Namespace, Settings: kind.Op.GetSetProvider()})
	case *wire.Command_Join:
		join(d, kind.Join)
	case *wire.Command_Drain:
		drain(d, kind.Drain)
	case *wire.Command_Remove:
		remove(d, kind.Remove.Node)
	case *wire.Command_Sighting:
		d.Members[kind.Sighting.Member-1].Lost = kind.Sighting.Lost
	case *wire.Command_Replan:
		for _, target := range kind.Replan.Targets {
			retarget(d.Placements[target.Group], target.Members)
		}
	case *wire.Command_Settled:
		if p := d.Placements[kind.Settled.Group]; p.Plan == kind.Settled.Plan {
			p.Settled, p.Leaving, p.Joining = p.Plan, nil, 0
		}
	}
}

func keyNamed(d *wire.Directory, name string) *v1.Key {
	for _, stored := range d.Keys {
		if stored.Key.GetName() == name {
			return stored.Key
		}
	}
	return nil
}

func setProvider(d *wire.Directory, provider *wire.Provider) {
	for i, old := range d.Providers {
		if old.Namespace == provider.Namespace && old.Settings.Name == provider.Settings.Name {
			d.Providers[i] = provider
			return
		}
	}
	if len(d.Providers) < maxListed {
		d.Providers = append(d.Providers, provider)
	}
}

// join takes a node whose id is that of the last member with its name, or 0 if there was none.
func join(d *wire.Directory, node *v1.Member) {
	var predecessor uint64
	for _, m := range d.Members {
		if !m.Removed && (m.Name == node.Name || m.PeerAddr == node.PeerAddr) {
			return
		}
		if m.Name == node.Name {
			predecessor = m.Id
		}
	}
	if node.Id == predecessor && len(d.Members) < maxListed {
		id := uint64(len(d.Members)) + 1
		d.Members = append(d.Members, &v1.Member{Id: id, Name: node.Name, Rack: node.Rack, Addr: node.Addr, PeerAddr: node.PeerAddr})
	}
}

func memberNamed(d *wire.Directory, name string) *v1.Member {
	for _, m := range d.Members {
		if m.Name == name && !m.Removed {
			return m
		}
	}
	return nil
}

func drain(d *wire.Directory, r *v1.DrainRequest) {
	member := memberNamed(d, r.Node)
	if member == nil {
		return
	}
	others := 0
	for _, m := range d.Members {
		if m != member && !m.Removed && !m.Draining && !m.Lost {
			others++
		}
	}
	if replicas := len(d.Placements[0].Target); r.Undo || others >= replicas {
		member.Draining = !r.Undo
	}
}

func remove(d *wire.Directory, name string) {
	member := memberNamed(d, name)
	if member == nil {
		return
	}
	for _, p := range d.Placements {
		if slices.Contains(p.Target, member.Id) || slices.Contains(p.Leaving, member.Id) {
			return
		}
	}
	member.Removed = true
}

func retarget(p *wire.Placement, target []uint64) {
	newcomer := slices.IndexFunc(target, func(id uint64) bool { return !slices.Contains(p.Target, id) })
	if newcomer >= 0 {
		p.Plan, p.Joining = p.Plan+1, target[newcomer]
		p.Leaving = slices.DeleteFunc(slices.Concat(p.Target, p.Leaving), func(id uint64) bool { return slices.Contains(target, id) })
	}
	p.Target = target
}
