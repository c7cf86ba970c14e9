//go:build !cgo

package memory

// Without cgo, as in the image and the archives, Pebble takes its cache from Go's heap.
const cacheOutsideHeap = false
