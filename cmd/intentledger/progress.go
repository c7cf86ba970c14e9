package main

import (
	"fmt"
	"os"
	"sync"
	"time"
)

const progressEvery = 2 * time.Second

// withProgress runs work, and meanwhile prints what describe says, unless that is nothing. It prints
// whole lines, since its reader is as often a log as a terminal.
func withProgress(work func() error, describe func() string) error {
	done := make(chan struct{})
	var printing sync.WaitGroup
	printing.Go(func() {
		ticks := time.Tick(progressEvery)
		for {
			select {
			case <-done:
				return
			case <-ticks:
				if line := describe(); line != "" {
					fmt.Fprintln(os.Stderr, plain(line))
				}
			}
		}
	})
	defer printing.Wait()
	defer close(done)
	return work()
}

// timeLeft is a sentence to follow another, or nothing if there is no telling.
func timeLeft(began time.Time, done, left int64) string {
	if done <= 0 || left <= 0 {
		return ""
	}
	return fmt.Sprintf(" About %s to go.", (time.Duration(float64(time.Since(began))*float64(left)/float64(done)) + time.Second).Truncate(time.Second))
}

func byteSize(bytes int64) string {
	switch {
	case bytes >= 1e9:
		return fmt.Sprintf("%.1f GB", float64(bytes)/1e9)
	case bytes >= 1e6:
		return fmt.Sprintf("%.1f MB", float64(bytes)/1e6)
	}
	return fmt.Sprintf("%.1f kB", float64(bytes)/1e3)
}
