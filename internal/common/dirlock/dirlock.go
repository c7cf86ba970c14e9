// Package dirlock keeps two processes from using one folder. A lock ends when its file is closed,
// or its process dies.
package dirlock

import "errors"

// Mode says whom a lock keeps out.
type Mode int

const (
	// Exclusive keeps out every other lock.
	Exclusive Mode = iota
	// Shared keeps out only exclusive locks.
	Shared
)

// ErrHeld says that another lock is in the way.
var ErrHeld = errors.New("the folder is locked")
