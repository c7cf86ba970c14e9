// Package requests tests that no request crashes a real node or fills its memory, and that each answer is its own caller's.
package requests
