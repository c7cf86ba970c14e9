package main

import "testing"

func TestEveryBugStillFitsTheCode(t *testing.T) {
	for _, b := range allBugs() {
		if _, err := plant([]bug{b}); err != nil {
			t.Error(err)
		}
	}
}
