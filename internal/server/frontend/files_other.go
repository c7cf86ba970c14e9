//go:build !unix

package frontend

import "math"

func maxOpenFiles() int64 { return math.MaxInt32 }
