package directory

import (
	"bytes"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

// merge takes in a copy that has changes which the draft lacks. If the copy is newer, it has all of the
// draft's changes too. Otherwise the draft's were made after a recovery, and where they clash those stand.
// Either way a key stays revoked, suspended or narrowed, and a provider keeps the stricter of its safety settings.
func (d draft) merge(c *wire.Directory, newer bool) {
	d.Level = max(d.Level, c.Level)
	d.mergeMembers(c.Members, newer)
	if newer {
		d.LeadingSites = c.LeadingSites
	}
	for group, p := range c.Placements {
		if own := d.Placements[group]; p.Plan > own.Plan || newer && p.Plan == own.Plan && p.Settled >= own.Settled {
			d.Placements[group] = p.CloneVT()
		}
	}
	for _, retention := range c.Retentions {
		d.mergeRetention(retention, newer)
	}
	for _, setting := range c.Feeds {
		d.mergeFeed(setting)
	}
	for _, key := range c.Keys {
		d.mergeKey(key)
	}
	for _, provider := range c.Providers {
		d.mergeProvider(provider, newer)
	}
	d.mergeAudit(AuditLog(c))
	standby.Merge(d.Directory, c)
	d.noteMerged(c)
}

// noteMerged makes Includes true of every version that c includes.
func (d draft) noteMerged(c *wire.Directory) {
	for _, run := range append(slices.Clip(c.Merged), &wire.Versions{First: c.Generation, Last: c.Version}) {
		i := slices.IndexFunc(d.Merged, func(known *wire.Versions) bool { return known.First == run.First })
		if i < 0 {
			d.Merged = append(d.Merged, run.CloneVT())
		} else {
			d.Merged[i].Last = max(d.Merged[i].Last, run.Last)
		}
	}
}

// mergeMembers leaves an id with the draft's member, if each side has given it to another node. The
// copy's node finds that out, and joins again.
func (d draft) mergeMembers(list []*v1.Member, newer bool) {
	for i, m := range list {
		switch {
		case i >= len(d.Members):
			m = m.CloneVT()
			m.Removed = m.Removed || CheckNewcomer(d.Directory, m) != nil
			d.Members = append(d.Members, m)
		case newer && m.Name == d.Members[i].Name && m.PeerAddr == d.Members[i].PeerAddr:
			d.Members[i] = m.CloneVT()
		}
	}
}

// mergeKey drops a key whose name has since been given to another.
func (d draft) mergeKey(key *wire.StoredKey) {
	switch i, known := d.ofKey[key.Key.GetName()]; {
	case !known:
		d.Keys = append(d.Keys, key)
		d.extend(d.Directory)
	case !bytes.Equal(key.Hash, d.Keys[i].Hash) || d.Keys[i].Key.GetRevoked():
	case !key.EqualVT(d.Keys[i]):
		keepStricter(d.editKey(i), key.Key)
		d.Keys[i].Doubted = d.Keys[i].Key.Suspended && (d.Keys[i].Doubted || key.Doubted)
	}
}

func (d draft) mergeProvider(other *wire.Provider, newer bool) {
	place, known := d.ofProvider[nameOf(other)]
	if !known {
		d.Providers = append(d.Providers, other)
		d.extend(d.Directory)
		return
	}
	if newer {
		d.Providers[place], other = other, d.Providers[place]
	}
	current, lost := Heeded(d.Providers[place].Settings), Heeded(other.Settings)
	merged := wire.StricterOf(current, lost)
	if merged.EqualVT(current) && (lost.Version < current.Version || lost.EqualVT(current)) {
		return
	}
	// No version may stand for two different settings.
	merged.Version = max(current.Version, lost.Version) + 1
	provider := d.editProvider(place)
	provider.Settings, provider.Spreading = merged, true
}
