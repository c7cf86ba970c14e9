//go:build !linux

package storage

func dropCached(File) {}
