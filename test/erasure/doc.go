// Package erasure checks on real nodes that a tombstoned task's payloads leave every file in time.
package erasure
