package main

import (
	"strings"
	"testing"
)

func TestEveryBugStillFitsTheCode(t *testing.T) {
	for _, b := range bugs {
		if _, err := b.plant("../.."); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}

func TestABugThatNoLongerFitsIsAnError(t *testing.T) {
	for _, old := range []string{"no such text", "func "} {
		_, err := bug{edits: []edit{{"node/node.go", old, ""}}}.plant("../..")
		if err == nil || !strings.Contains(err.Error(), "node/node.go") {
			t.Errorf("replacing %q: %v", old, err)
		}
	}
}
