package directory

import (
	"slices"

	"intentledger/internal/wire"
)

// Diff returns what a node that has old needs in order to have d.
func Diff(old, d *wire.Directory) *wire.Delta {
	delta := &wire.Delta{Base: old.Version, Changed: &wire.Directory{Cluster: d.Cluster, Version: d.Version}}
	delta.Changed.Members, delta.Members = diff(old.Members, d.Members)
	delta.Changed.Placements, delta.Placements = diff(old.Placements, d.Placements)
	delta.Changed.Providers, delta.Providers = diff(old.Providers, d.Providers)
	delta.Changed.Keys, delta.Keys = diff(old.Keys, d.Keys)
	return delta
}

// Patch applies a delta to its base, with which the result shares all that is unchanged.
func Patch(old *wire.Directory, delta *wire.Delta) *wire.Directory {
	return &wire.Directory{
		Cluster:    old.Cluster,
		Founders:   old.Founders,
		Version:    delta.Changed.Version,
		Members:    patch(old.Members, delta.Changed.Members, delta.Members),
		Placements: patch(old.Placements, delta.Changed.Placements, delta.Placements),
		Providers:  patch(old.Providers, delta.Changed.Providers, delta.Providers),
		Keys:       patch(old.Keys, delta.Changed.Keys, delta.Keys),
	}
}

func diff[T interface{ EqualVT(T) bool }](old, list []T) (changed []T, places []uint32) {
	for i, element := range list {
		if i >= len(old) || !element.EqualVT(old[i]) {
			changed, places = append(changed, element), append(places, uint32(i))
		}
	}
	return changed, places
}

func patch[T any](old, changed []T, places []uint32) []T {
	list := slices.Clone(old)
	for i, place := range places {
		if int(place) < len(old) {
			list[place] = changed[i]
		} else {
			list = append(list, changed[i])
		}
	}
	return list
}
