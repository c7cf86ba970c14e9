// Package prefetch asks the processor to load memory that will soon be used, and does not wait for it.
//
// A call that has waited in a queue is in none of the processor's caches, and each of its parts would
// cost a wait of about 100 ns in turn. A prefetch changes nothing, and any address is safe.
package prefetch

import "unsafe"

// Value loads what a pointer points to. It may be nil.
func Value[T any](value *T) { lines(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value)) }

// From loads size bytes from a value's start, which may go on into the struct that holds it.
func From[T any](value *T, size uintptr) { lines(uintptr(unsafe.Pointer(value)), size) }

// Bytes loads a slice.
func Bytes(b []byte) { lines(uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))) }

// Text loads a string.
func Text(s string) { lines(uintptr(unsafe.Pointer(unsafe.StringData(s))), uintptr(len(s))) }

// Slice loads a slice's items, and the place of the next.
func Slice[T any](s []T) {
	lines(uintptr(unsafe.Pointer(unsafe.SliceData(s))), uintptr(len(s)+1)*unsafe.Sizeof(s[0]))
}
