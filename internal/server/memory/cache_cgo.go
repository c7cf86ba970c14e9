//go:build cgo

package memory

// With cgo, Pebble takes its cache from the C allocator.
const cacheOutsideHeap = true
