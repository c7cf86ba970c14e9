package backup

import (
	"errors"
	"io/fs"

	"intentledger/internal/tools/bucket"
)

const (
	// tailBytes are read along with a file's end. They hold most indexes, and all of a small file.
	tailBytes = 64 << 10
	// aheadBytes are read at once by a reader that goes straight on.
	aheadBytes = 1 << 20
)

// An object is a file in a bucket. It keeps what it last fetched.
type object struct {
	store  *bucketStore
	listed File
	from   int64
	data   []byte
}

func (o *object) Close() error {
	o.store.countOpened(o.listed.Name, -1)
	return nil
}

func (o *object) ReadAt(p []byte, from int64) (int, error) {
	to, fetchedTo := from+int64(len(p)), o.from+int64(len(o.data))
	switch {
	case from < 0 || to > o.listed.Size:
		return 0, damaged(o.listed.Name, "it has no bytes %d to %d", from, to)
	case len(p) == 0:
		return 0, nil
	case from >= o.from && to <= fetchedTo:
		return copy(p, o.data[from-o.from:]), nil
	}
	start := from
	if to == o.listed.Size {
		start = min(from, max(to-tailBytes, 0))
	} else if from > o.from && from <= fetchedTo {
		to = min(max(to, from+aheadBytes), o.listed.Size)
	}
	if err := o.fetch(start, to); err != nil {
		return 0, err
	}
	return copy(p, o.data[from-o.from:]), nil
}

func (o *object) fetch(from, to int64) error {
	data, size, err := o.store.bucket.ReadRange(o.store.ctx, o.listed.Name, from, to)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return o.store.missing(o.listed)
	case errors.Is(err, bucket.ErrTooShort):
		return damaged(o.listed.Name, "it has fewer than %d bytes", o.listed.Size)
	case err != nil:
		return err
	}
	if err := checkSize(o.listed, size); err != nil {
		return err
	}
	o.from, o.data = from, data
	return nil
}
