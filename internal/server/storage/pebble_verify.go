package storage

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// verify checks a table or a blob file by Pebble's own checksums. It does no I/O, so every error is
// damage.
func verify(name string, data []byte, o *pebble.Options) error {
	var err error
	if isTable(name) {
		err = verifyTable(data, o)
	} else {
		err = verifyBlob(data)
	}
	if err != nil {
		return damaged("%s: %s", name, err.Error())
	}
	return nil
}

func verifyTable(data []byte, o *pebble.Options) error {
	reader, err := sstable.NewMemReader(data, o.MakeReaderOptions())
	if err != nil {
		return err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	for _, at := range layout.ValueBlock { // ValidateBlockChecksums leaves these out.
		values, err := reader.ReadValueBlockExternal(context.Background(), at)
		if err != nil {
			return err
		}
		values.Release()
	}
	return reader.ValidateBlockChecksums()
}

func verifyBlob(data []byte) error {
	file, err := sstable.NewSimpleReadable(vfs.NewMemFile(data))
	if err != nil {
		return err
	}
	reader, err := blob.NewFileReader(context.Background(), file, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	return verifyBlobBlocks(reader)
}

func verifyBlobBlocks(reader *blob.FileReader) error {
	index, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	// The index has a header of 4 bytes, and its second column holds the blocks' bounds.
	columns := colblk.DecodeBlock(index.BlockData(), 4)
	bounds := colblk.DecodeColumn(&columns, 1, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range columns.Rows() {
		at := block.Handle{Offset: bounds.At(i), Length: bounds.At(i+1) - bounds.At(i) - block.TrailerLen}
		values, err := reader.ReadValueBlock(context.Background(), block.NoReadEnv, nil, at)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}
