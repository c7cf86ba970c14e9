package storage

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// blobValues reads values from the blob files of a closed store. It remembers each failure, because
// Pebble searches a bad block for a flipped bit whenever it reads one, which is slow.
type blobValues struct {
	dir       folder
	fetcher   *blob.ValueFetcher
	badFiles  map[string]error
	badBlocks map[blobBlock]error
}

type blobBlock struct {
	file string
	id   blob.BlockID
}

func newBlobValues(dir folder) *blobValues {
	v := &blobValues{dir: dir, fetcher: &blob.ValueFetcher{}, badFiles: map[string]error{}, badBlocks: map[blobBlock]error{}}
	var info pebble.BlobFileRewriteInfo
	source := newBlobSource(v, info.Input.BlobFileID, info.Input.DiskFileNum)
	v.fetcher.Init(source, source, block.NoReadEnv)
	return v
}

// get returns a value that is valid until the next call.
func (v *blobValues) get(name string, at blob.HandleSuffix) ([]byte, error) {
	where := blobBlock{name, at.BlockID}
	if err := errors.Join(v.badFiles[name], v.badBlocks[where]); err != nil {
		return nil, err
	}
	value, _, err := v.fetcher.Fetch(context.Background(), convertLike(blob.Handle{}.BlobFileID, pebbleNumber(name)), at.BlockID, at.ValueID)
	if err != nil {
		v.badBlocks[where] = classify(err)
	}
	return value, classify(err)
}

func (v *blobValues) open(name string) (*blob.FileReader, error) {
	_, reader, err := openBlob(v.dir.fs, v.dir.join(name))
	if err == nil {
		var index block.BufferHandle
		if index, err = reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil); err == nil {
			index.Release()
			return reader, nil
		}
		_ = reader.Close()
	}
	v.badFiles[name] = classify(err)
	return nil, err
}

func (v *blobValues) close() { _ = v.fetcher.Close() } // Nothing was written.

// blobSource gives a ValueFetcher its files, taking each file's number for its id. It is generic
// only because Pebble does not export the two types, so they must be inferred.
type blobSource[ID, Number ~uint64] struct{ values *blobValues }

func newBlobSource[ID, Number ~uint64](v *blobValues, _ ID, _ Number) blobSource[ID, Number] {
	return blobSource[ID, Number]{v}
}

func convertLike[T ~uint64](_ T, n uint64) T { return T(n) }

func (blobSource[ID, Number]) Lookup(id ID) (Number, bool) { return Number(id), true }

func (s blobSource[ID, Number]) GetValueReader(_ context.Context, n Number) (blob.ValueReader, func(), error) {
	reader, err := s.values.open(fmt.Sprintf("%06d%s", uint64(n), blobSuffix))
	if err != nil {
		return nil, nil, err
	}
	return reader, func() { _ = reader.Close() }, nil
}
