package erasure

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

type cluster struct {
	*localcluster.Cluster
	tb  testing.TB
	sdk *client.Client
}

func start(tb testing.TB, within time.Duration, o localcluster.Options) *cluster {
	o.Nodes, o.ExtraArgs = 3, []string{"--erase-within", within.String()}
	c := &cluster{Cluster: clustertest.StartWith(tb, o), tb: tb}
	var err error
	c.sdk, err = client.New(client.Options{Addrs: c.Addrs()})
	c.must(err)
	tb.Cleanup(c.sdk.Close)
	c.must(c.sdk.SetProvider(tb.Context(), client.Provider{Name: "hotels"}))
	return c
}

func (c *cluster) must(err error) {
	c.tb.Helper()
	if err != nil {
		c.tb.Fatal(err)
	}
}

// book runs a step whose request, receipt and result are all the payload, and returns its result.
func (c *cluster) book(ctx context.Context, task, step string, payload []byte) ([]byte, error) {
	effect := client.Effect{
		Intent: &client.Intent{Kind: step}, Provider: "hotels", Request: payload,
		Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
			_, err := g.ReadToken()
			return payload, err
		},
	}
	return c.sdk.Run(ctx, client.Step{Task: task, Name: step, Takeover: true}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		_, err := a.Perform(ctx, effect)
		return payload, err
	})
}

// tombstone closes a task, and waits for it to shrink.
func (c *cluster) tombstone(ctx context.Context, task string) error {
	for {
		closure, err := c.sdk.CloseTask(ctx, task, client.Closing{Retention: time.Millisecond})
		if err != nil || closure.GetShrunkAtMs() != 0 {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// search returns the files of a node's folder that hold the marker, and the size of all. A file that
// goes away meanwhile may have moved its bytes to a new one, so the search then starts again.
func (c *cluster) search(n *localcluster.Node, marker string) (files []string, size int64) {
	err := filepath.WalkDir(n.Data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		size += int64(len(data))
		if bytes.Contains(data, []byte(marker)) {
			files = append(files, entry.Name())
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return c.search(n, marker)
	}
	c.must(err)
	return files, size
}

// logged counts the lines of a node's log that have the text.
func (c *cluster) logged(n *localcluster.Node, text string) int {
	log, err := os.ReadFile(n.LogFile)
	c.must(err)
	return bytes.Count(log, []byte(text))
}

// What a node logs when a round of erasure begins and ends.
const (
	roundBegan = "erasing deleted payloads"
	roundEnded = "deleted payloads are erased"
)

// until polls, and fails with the last complaint if there still is one after the time.
func (c *cluster) until(limit time.Duration, complaint func() string) {
	c.tb.Helper()
	for deadline := time.Now().Add(limit); ; time.Sleep(200 * time.Millisecond) {
		late := time.Now().After(deadline)
		text := complaint()
		if text == "" {
			return
		}
		if late {
			c.tb.Fatalf("after %v: %s", limit, text)
		}
	}
}

func (c *cluster) untilLogged(limit time.Duration, n *localcluster.Node, text string) {
	c.tb.Helper()
	c.until(limit, func() string {
		if c.logged(n, text) == 0 {
			return fmt.Sprintf("%s has not logged %q", n.Name, text)
		}
		return ""
	})
}
