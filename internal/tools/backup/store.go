package backup

import (
	"fmt"
	"io"
	"time"
)

// A store holds a backup's files: a local folder, or a prefix in a bucket. It keeps two writers apart.
type store interface {
	fmt.Stringer
	// list returns each file's size.
	list() (map[string]int64, error)
	// open returns a file that stays readable until it is closed, even if it is removed. It or a read
	// fails with ErrDamaged if the file is missing or of another size.
	open(listed File) (storedFile, error)
	// missing returns the error for a listed file that is not there.
	missing(listed File) error
	create(name string) (unfinishedFile, error)
	// remove may leave files that no manifest lists until a later purge.
	remove(names ...string) error
	// purge finishes the removals that are due, or all.
	purge(all bool) error

	readManifest() ([]byte, error)
	// writeManifest replaces it in one step, and durably. The files that it lists must have been finished.
	writeManifest(data []byte) error

	// run is part of each name and manifest that this process writes. It is empty where a lock keeps writers apart.
	run() string
	// patrolEvery is the least time between two looks for damage.
	patrolEvery() time.Duration
	// outlastOutages has it wait for ever from now on.
	outlastOutages()
	close()
}

type storedFile interface {
	io.ReaderAt
	io.Closer
}

// An unfinishedFile is only appended to.
type unfinishedFile interface {
	append(data []byte) error
	// finish makes it durable.
	finish() error
	// discard is for one that was not finished. What it fails to remove, the next backup does.
	discard()
}

func checkSize(listed File, size int64) error {
	if size != listed.Size {
		return damaged(listed.Name, "it has %d bytes, not %d", size, listed.Size)
	}
	return nil
}
