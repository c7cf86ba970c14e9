package directory

import (
	"reflect"
	"slices"

	"intentledger/internal/server/wire"
)

// Diff returns what a node that has old needs in order to have d.
func Diff(old, d *wire.Directory) *wire.Delta {
	delta := &wire.Delta{Base: old.Version, Changed: shallowCopy(d)}
	delta.Changed.Founders = nil // They never change.
	delta.Changed.Members, delta.Members = diff(old.Members, d.Members)
	delta.Changed.Placements, delta.Placements = diff(old.Placements, d.Placements)
	delta.Changed.Providers, delta.Providers = diff(old.Providers, d.Providers)
	delta.Changed.Keys, delta.Keys = diff(old.Keys, d.Keys)
	delta.Changed.Audit, delta.Audit = diff(old.Audit, d.Audit)
	return delta
}

// Patch applies a delta to its base, with which the result shares all that is unchanged.
func Patch(old *wire.Directory, delta *wire.Delta) *wire.Directory {
	d := shallowCopy(delta.Changed)
	d.Founders = old.Founders
	d.Members = patch(old.Members, d.Members, delta.Members)
	d.Placements = patch(old.Placements, d.Placements, delta.Placements)
	d.Providers = patch(old.Providers, d.Providers, delta.Providers)
	d.Keys = patch(old.Keys, d.Keys, delta.Keys)
	d.Audit = patch(old.Audit, d.Audit, delta.Audit)
	return d
}

// shallowCopy names no field, so that a new one cannot be forgotten, and keeps those of later releases.
func shallowCopy(d *wire.Directory) *wire.Directory {
	duplicate := &wire.Directory{}
	reflect.ValueOf(duplicate).Elem().Set(reflect.ValueOf(d).Elem())
	return duplicate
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
		if int(place) < len(list) {
			list[place] = changed[i]
		} else {
			list = append(list, changed[i])
		}
	}
	return list
}
