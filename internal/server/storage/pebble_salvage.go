package storage

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// Pebble can excise a range of keys, but from all levels at once, with the good records that are in
// it. So a broken file is instead replaced by a sound one of the same name.

// tableRecord is a version of a key in a table. It is valid only while it is visited.
type tableRecord struct {
	key    sstable.InternalKey
	value  []byte
	blob   string // The file that holds the value instead, if any.
	handle blob.InlineHandle
}

// salvageTable keeps the newest version of each key that can be read.
func (r *repair) salvageTable(name string) error {
	info, values := r.tables[name], newBlobValues(r.dir)
	defer values.close()
	file := &objstorage.MemObj{}
	table := sstable.NewRawWriter(file, r.options.MakeWriterOptions(0, r.options.FormatMajorVersion.MaxTableFormat()))
	var last []byte
	var nextReference blob.ReferenceID
	lost, err := r.readTable(name, table.EncodeSpan, func(record tableRecord) (err error) {
		if last != nil && bytes.Equal(last, record.key.UserKey) {
			return nil
		}
		last = append(last[:0], record.key.UserKey...)
		// A table must first use its references in the manifest's order. Where the loss of a record has
		// upset that, values move into the table until the order is restored.
		if record.blob != "" && record.handle.ReferenceID <= nextReference {
			nextReference = max(nextReference, record.handle.ReferenceID+1)
			return table.AddWithBlobHandle(record.key, record.handle, 0, false)
		}
		if record.blob != "" {
			record.value, err = values.get(record.blob, record.handle.HandleSuffix)
		}
		if errors.Is(err, ErrDamaged) {
			r.losses.Ranges = append(r.losses.Ranges, OneKey(last))
			return nil
		} else if err != nil {
			return err
		}
		return table.Add(record.key, record.value, false)
	})
	if err := errors.Join(err, table.Close()); err != nil {
		return err
	}
	// Pebble is about to drop the values of the lost keys, which may be their last copy.
	for _, blob := range info.blobs {
		if err := r.dir.keepIn(r.originals, blob); err != nil {
			return err
		}
	}
	r.losses.Ranges = append(r.losses.Ranges, lost...)
	r.losses.Anchors = append(r.losses.Anchors, info.anchors...)
	return r.install(name, file.Data())
}

// readTable visits all that can be read of a table, and returns the keys that the rest may hold.
func (r *repair) readTable(name string, deletion func(sstable.Span) error, visit func(tableRecord) error) ([]KeyRange, error) {
	info := r.tables[name]
	data, err := r.dir.read(name)
	if err != nil {
		return nil, err
	}
	// The table is in memory, so each of the reader's errors is damage.
	everything := []KeyRange{info.bounds}
	reader, damage := sstable.NewMemReader(data, r.options.MakeReaderOptions())
	if damage != nil {
		return everything, nil
	}
	defer reader.Close()
	separators, indexDamage := blockSeparators(reader)
	deletions, deletionDamage := rangeDeletions(reader)
	if indexDamage != nil || deletionDamage != nil {
		return everything, nil
	}
	for _, span := range deletions {
		if err := deletion(span); err != nil {
			return nil, err
		}
	}
	var lost []KeyRange
	for from := info.bounds.Lo; ; {
		stoppedAt, err := readRecords(reader, info, from, visit)
		if stoppedAt == nil || err != nil {
			return lost, err
		}
		// The first block that could hold a key from there on is bad, or has no more keys.
		gap := KeyRange{stoppedAt, info.bounds.Hi}
		i, _ := slices.BinarySearchFunc(separators, stoppedAt, bytes.Compare)
		if i >= len(separators)-1 {
			return append(lost, gap), nil
		}
		from = OneKey(separators[i]).Hi
		lost = append(lost, gap.Intersect(KeyRange{Hi: from}))
	}
}

// readRecords visits the records from a key on. If it meets damage, it returns the first key whose
// newest version it may have missed.
func readRecords(reader *sstable.Reader, info *tableInfo, from []byte, visit func(tableRecord) error) (stoppedAt []byte, err error) {
	it, damage := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.TableBlobContext{References: info.references})
	if damage != nil {
		return from, nil
	}
	defer it.Close()
	next := bytes.Clone(from)
	for kv := it.SeekGE(from, 0); kv != nil; kv = it.Next() {
		record := tableRecord{key: kv.K}
		if kv.V.IsBlobValueHandle() {
			lazy := kv.V.LazyValue()
			reference, _ := info.references.IDByBlobFileID(lazy.Fetcher.BlobFileID)
			record.blob, record.handle.ReferenceID = info.blobs[reference], reference
			record.handle.ValueLen, record.handle.HandleSuffix = lazy.Fetcher.Attribute.ValueLen, blob.DecodeHandleSuffix(lazy.ValueOrHandle)
		} else if record.value, _, damage = kv.Value(nil); damage != nil {
			if bytes.Compare(kv.K.UserKey, next) < 0 {
				continue // Only an older version is lost.
			}
			return next, nil
		}
		if err := visit(record); err != nil {
			return nil, err
		}
		next = append(append(next[:0], kv.K.UserKey...), 0)
	}
	if it.Error() != nil {
		return next, nil
	}
	return nil, nil
}

// blockSeparators returns, for each data block, a key that none in the block is above.
func blockSeparators(reader *sstable.Reader) (separators [][]byte, err error) {
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	for _, at := range layout.Index {
		index, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, at, blockkind.SSTableIndex,
			func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			return nil, err
		}
		var it colblk.IndexIter
		err = it.Init(reader.Comparer, index.BlockData(), sstable.NoTransforms)
		for ok := err == nil && it.First(); ok; ok = it.Next() {
			separators = append(separators, bytes.Clone(it.Separator()))
		}
		index.Release()
		if err != nil {
			return nil, err
		}
	}
	return separators, nil
}

func rangeDeletions(reader *sstable.Reader) (spans []sstable.Span, err error) {
	it, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if it == nil || err != nil {
		return nil, err
	}
	defer it.Close()
	span, err := it.First()
	for ; span != nil; span, err = it.Next() {
		spans = append(spans, span.Clone())
	}
	return spans, err
}

// blobUse is a value of a blob file that some table refers to.
type blobUse struct {
	key  []byte
	size int
}

// salvageBlob writes each value that is in use under the same block and value id as before. A lost
// one becomes a placeholder, since the tables that refer to it stay as they are.
func (r *repair) salvageBlob(name string) error {
	blocks, err := r.blobUses(name)
	if err != nil {
		return err
	}
	values := newBlobValues(r.dir)
	defer values.close()
	file, options := &objstorage.MemObj{}, r.options.MakeBlobWriterOptions(0)
	options.FlushGovernor = block.MakeFlushGovernor(math.MaxInt32, 100, 100, nil) // Only this loop ends a block.
	writer := blob.NewFileWriter(0, file, options)
	for blockID := range highest(blocks) + 1 {
		for valueID := range highest(blocks[blockID]) + 1 {
			var value []byte
			use, used := blocks[blockID][valueID]
			if used && err == nil {
				value, err = values.get(name, blob.HandleSuffix{BlockID: blockID, ValueID: valueID})
			}
			if errors.Is(err, ErrDamaged) {
				value, err = placeholder(use.size), nil
				r.losses.Values = append(r.losses.Values, use.key)
			}
			writer.AddValue(value)
		}
		writer.FlushForTesting() // The only exported way to end a block.
	}
	_, closeErr := writer.Close()
	if err := errors.Join(err, closeErr); err != nil {
		return err
	}
	return r.install(name, file.Data())
}

func (r *repair) blobUses(name string) (map[blob.BlockID]map[blob.BlockValueID]blobUse, error) {
	blocks := map[blob.BlockID]map[blob.BlockValueID]blobUse{}
	for _, table := range r.tablesThatUse(name) {
		lost, err := r.readTable(table, func(sstable.Span) error { return nil }, func(record tableRecord) error {
			if at := record.handle; record.blob == name {
				if blocks[at.BlockID] == nil {
					blocks[at.BlockID] = map[blob.BlockValueID]blobUse{}
				}
				blocks[at.BlockID][at.ValueID] = blobUse{bytes.Clone(record.key.UserKey), int(at.ValueLen)}
			}
			return nil
		})
		if err == nil && len(lost) > 0 {
			err = damaged("%s went bad while %s was being repaired", table, name)
		}
		if err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

// highest returns the highest id, or 0.
func highest[ID ~uint32, V any](byID map[ID]V) (top ID) {
	for id := range byID {
		top = max(top, id)
	}
	return top
}

// placeholder stands for a lost value until its hole is mended. A true value that looks the same
// would only be fetched from a peer for nothing.
func placeholder(size int) []byte {
	return bytes.Repeat([]byte(placeholderText), size/len(placeholderText)+1)[:size]
}

const placeholderText = "<lost to damage>"

func isPlaceholder(value []byte) bool {
	return len(value) > 0 && value[0] == placeholderText[0] && bytes.Equal(value, placeholder(len(value)))
}
