package storage

import (
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// pebbleOptions suit keys in random order. In format 2, most of the bytes are in values of a few KB that are
// written once and do not compress. Such values go to blob files, where compactions leave them.
// journal/log.md has the measurements.
func pebbleOptions() *pebble.Options {
	o := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true, // The Raft log is the write-ahead log.

		MemTableStopWritesThreshold: 2,

		// Every flush overlaps every table, so merging keys is most of the work. Letting many
		// flushes gather costs a read only a Bloom filter for each.
		L0CompactionThreshold: 24,
		L0StopWritesThreshold: 96,
		FlushSplitBytes:       1 << 30, // One table and one blob file for each flush.
		MaxOpenFiles:          4096,
	}
	for i := range o.Levels {
		o.Levels[i] = pebble.LevelOptions{
			BlockSize:      8 << 10,
			IndexBlockSize: 32 << 10,
			FilterPolicy:   bloom.FilterPolicy(10),
			Compression:    func() *sstable.CompressionProfile { return sstable.NoCompression },
		}
	}
	o.Experimental.LevelMultiplier = 4
	o.Experimental.ReadSamplingMultiplier = -1 // Reads start no compactions.
	o.Experimental.EnableColumnarBlocks = func() bool { return true }
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:     true,
			MinimumSize: 256,
			// At any finite depth, the whole store is rewritten at once and writes stall.
			MaxBlobReferenceDepth: math.MaxInt32,
			TargetGarbageRatio:    0.2,
		}
	}
	return o
}

// sizeLevels aims at tables as large as a history file. Pebble counts the values in blob files as part of the table that names them.
func sizeLevels(o *pebble.Options, table, blobBytes int64) {
	firstLevel := 8 * table
	if blobBytes > 1<<30 {
		table, firstLevel = 256<<20, 512<<20
	}
	o.LBaseMaxBytes = firstLevel
	for i := range o.TargetFileSizes {
		o.TargetFileSizes[i] = table
	}
}
