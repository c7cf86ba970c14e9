//go:build !linux

package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"intentledger/internal/server/aio"
)

func systemFS() vfs.FS { return vfs.Default }

func dropCached(File) {}

func pagesAfterLastWrite(File, int64) func([]byte) aio.Write { return nil }
