package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheCacheGrowsWithTheTablesUpToItsLimit(t *testing.T) {
	const room = 16 << 20
	cache := newBlockCache(baseCache(1<<40) + room)
	defer cache.Unref()
	defer cache.Reserve(int(baseCache(cache.MaxSize())))() // Only the growth is left to fill.
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Cache: cache.Cache, MemTableSize: 256 << 10, DisableAutomaticCompactions: true, L0StopWritesThreshold: 1000})
	check(t, err)
	defer func() { check(t, db.Close()) }()
	for i := range 10_000 {
		check(t, db.Set(fmt.Appendf(nil, "%05d", i), make([]byte, 3000), pebble.NoSync))
	}
	check(t, db.Flush())

	for _, c := range []struct{ tableBytes, least, most int64 }{
		{0, 0, 1 << 20},
		{room / 2 * tableBytesPerCacheByte, room / 4, room / 2},
		{1 << 40, room * 3 / 4, room},
		{0, 0, 1 << 20},
	} {
		cache.fit(c.tableBytes)
		it, err := db.NewIter(nil)
		check(t, err)
		for ok := it.First(); ok; {
			ok = it.Next()
		}
		check(t, it.Close())
		if size := cache.Size(); size < c.least || size > c.most {
			t.Errorf("with %d bytes of tables, the cache holds %d", c.tableBytes, size)
		}
	}
}
