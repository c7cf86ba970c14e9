package backup

import (
	"io/fs"
	"os"
	"path/filepath"

	"intentledger/internal/common/dirlock"
)

const spoolPattern = "intentledger-spool-*"

// newSpool makes a folder for files that no manifest lists. It removes those that killed commands have left, since they hold payloads.
func newSpool(parent string) (*Folder, error) {
	left, _ := fs.Glob(os.DirFS(parent), spoolPattern+"/*.facts") // The pattern is well-formed.
	for _, name := range left {
		if unused, err := lockDir(filepath.Join(parent, filepath.Dir(name)), dirlock.Exclusive); err == nil {
			(&Folder{store: unused}).removeSpool()
		}
	}
	path, err := os.MkdirTemp(parent, spoolPattern)
	if err != nil {
		return nil, err
	}
	return Create(path)
}

func (f *Folder) removeSpool() {
	_ = os.RemoveAll(f.store.String()) // Or else the next command does.
	f.Close()
}
