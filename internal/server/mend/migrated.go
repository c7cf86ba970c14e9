package mend

import (
	"slices"

	"intentledger/internal/server/format1"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A store that was migrated with a format1.Loss cannot say of any range that it has no other task. Several can
// together, if no old key is lost in all of them: every task's first chunk has the same key in each.

// A sieve says that some recent stores have shown all tasks in keys, but for those whose first chunks are in lost.
type sieve struct{ keys, lost []storage.KeyRange }

// addMigrated takes a recent page of such a store.
func (a *Assembly) addMigrated(page *wire.Salvage) {
	added := sieve{fromWire(page.Migrated), format1.DecodeLoss(page.MigrationLoss)}
	for _, earlier := range slices.Clone(a.sieves) {
		switch both := (sieve{common(earlier.keys, added.keys), common(earlier.lost, added.lost)}); {
		case len(both.keys) == 0:
		case len(both.lost) == 0:
			a.readable = append(a.readable, both.keys...)
		default:
			a.sieves = append(a.sieves, both)
		}
	}
	a.sieves = append(a.sieves, added)
}

func common(a, b []storage.KeyRange) []storage.KeyRange {
	return storage.Subtract(a, storage.Subtract(a, b))
}
