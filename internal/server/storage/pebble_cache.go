package storage

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// baseCachePerCore is for unflushed writes and for recently read blocks. A node's rate grows with
	// its cores, and so does this room, from 2 cores to 8.
	baseCachePerCore = 64 << 20
	// About one byte in 25 of a table is its Bloom filter and its index. This leaves room for them, and
	// half as much again for the cache's own choice of what to keep.
	tableBytesPerCacheByte = 16
)

// blockCache grows with the store, up to a limit. Each lookup reads the Bloom filters of many
// tables, and a filter that is not in the cache is read whole: up to megabytes for one key. Other
// blocks are served nearly as well by the system's page cache, so they get no more than the base.
//
// A cache of Pebble's has a fixed size. So it is made as large as the limit, and the part that is
// not needed yet is reserved, which takes no memory.
type blockCache struct {
	*pebble.Cache
	unreserve func()
}

// baseCache is the size of an empty store's cache.
func baseCache(limit int64) int64 {
	cores := min(max(runtime.GOMAXPROCS(0), 2), 8)
	return min(limit, int64(cores)*baseCachePerCore)
}

func newBlockCache(limit int64) *blockCache {
	c := &blockCache{Cache: pebble.NewCache(limit), unreserve: func() {}}
	c.fit(0)
	return c
}

// fit sizes the cache for tables of so many bytes in all. It reports whether all their filters have room.
func (c *blockCache) fit(tableBytes int64) bool {
	needed := baseCache(c.MaxSize()) + tableBytes/tableBytesPerCacheByte
	c.unreserve()
	c.unreserve = c.Reserve(int(max(0, c.MaxSize()-needed)))
	return tableBytes/tableBytesPerCacheByte <= c.MaxSize()
}
