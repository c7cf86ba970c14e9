//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

func systemFS() vfs.FS { return vfs.Default }

func dropCached(File) {}
