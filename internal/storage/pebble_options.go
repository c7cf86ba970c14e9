package storage

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// pebbleOptions suit keys in random order, most of whose bytes are in values of a few KB that are
// written once and do not compress.
func pebbleOptions() *pebble.Options {
	o := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true, // The Raft log is the write-ahead log.

		// Memtables start small, and count against the cache.
		CacheSize:                   224 << 20,
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 3,

		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 64,
		LBaseMaxBytes:         1 << 30,
		FlushSplitBytes:       1 << 30,
		MaxOpenFiles:          4096,
	}
	for i := range o.Levels {
		o.TargetFileSizes[i] = 128 << 20
		o.Levels[i] = pebble.LevelOptions{
			BlockSize:      8 << 10,
			IndexBlockSize: 32 << 10,
			FilterPolicy:   bloom.FilterPolicy(10),
			Compression:    func() *sstable.CompressionProfile { return sstable.NoCompression },
		}
	}
	o.Experimental.ReadSamplingMultiplier = -1
	o.Experimental.EnableColumnarBlocks = func() bool { return true }
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           256,
			MaxBlobReferenceDepth: 1000,
			RewriteMinimumAge:     5 * time.Minute,
			TargetGarbageRatio:    0.2,
		}
	}
	return o
}
