package erasure

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

func TestBelowTheReserveNewTasksAreRefusedAndErasureGoesOn(t *testing.T) {
	c := startWithSecrets(t)
	for _, n := range c.Nodes {
		n.Argv = append(n.Argv, "--disk-reserve", "1PB")
		c.must(errors.Join(n.Terminate(), n.Start(), c.WaitServing(t.Context())))
	}
	api, err := apiclient.New(c.Nodes[0].Addr, c.Credentials)
	c.must(err)
	defer api.Close()
	c.until(time.Minute, func() string {
		status, _ := api.Admin.Status(t.Context(), &v1.StatusRequest{})
		for _, n := range c.Nodes {
			if !slices.ContainsFunc(status.GetWarnings(), func(w string) bool { return strings.Contains(w, "disk of \""+n.Name) }) {
				return "the status does not name " + n.Name
			}
		}
		return ""
	})

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if _, err := c.book(ctx, "new", "night", nil); err == nil || !strings.Contains(err.Error(), "nearly full") {
		t.Errorf("a new task got %v", err)
	}
	c.tombstoneSecrets()
	c.requireErased(c.Nodes...)
}
