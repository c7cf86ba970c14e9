package directory

import (
	"slices"

	"intentledger/internal/server/wire"
)

// Includes reports whether d has all the changes that led to a version.
func Includes(d *wire.Directory, version uint64) bool {
	inRun := func(run *wire.Versions) bool { return run.First <= version && version <= run.Last }
	return d.Generation <= version && version <= d.Version || slices.ContainsFunc(d.Merged, inRun)
}
