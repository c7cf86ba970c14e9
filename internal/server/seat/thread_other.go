//go:build !linux

package seat

import "time"

// Only Linux has seats.

func allowedCores() []int { return nil }

func placeThread([]int, time.Duration) {}

func threadTimes() (ran, waited time.Duration) { return 0, 0 }
