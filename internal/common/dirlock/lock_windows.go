package dirlock

import (
	"errors"
	"os"
)

// Lock always fails. Windows can neither lock nor sync a folder, so what is kept in one would not be safe.
func Lock(*os.File, Mode) error {
	return errors.New("nodes, backups and restores need Linux or macOS")
}
