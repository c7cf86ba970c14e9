package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"intentledger/internal/tools/localcluster"
)

const profileSeconds = 3

// enableProfiles restarts the nodes, since a local cluster starts them all with the same arguments.
func (r *rig) enableProfiles(ctx context.Context) error {
	port, held, err := localcluster.ReservePorts(0, nodeCount)
	if err != nil {
		return err
	}
	for i, n := range r.cluster.Nodes {
		defer held[i].Close()
		r.pprofAddrs = append(r.pprofAddrs, fmt.Sprint("127.0.0.1:", port+i))
		n.Argv = append(n.Argv, "--pprof", r.pprofAddrs[i])
	}
	if err := os.MkdirAll(r.profiles, 0o755); err != nil {
		return err
	}
	return r.restartAll(ctx)
}

// startProfiles returns a function that waits for them to be written. A node that the case kills has none.
func (r *rig) startProfiles(ctx context.Context) func() {
	var fetches errgroup.Group
	for i, addr := range r.pprofAddrs {
		fetches.Go(func() error {
			profile, err := get(ctx, fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", addr, profileSeconds))
			if err != nil {
				return fmt.Errorf("profiling: %w", err)
			}
			return os.WriteFile(r.keptFile(r.cluster.Nodes[i], ".pprof"), profile, 0o644)
		})
	}
	return func() {
		if err := fetches.Wait(); err != nil {
			fmt.Fprintln(os.Stderr, "stalls:", err)
		}
	}
}

func (r *rig) keepLogs() error {
	if r.profiles == "" {
		return nil
	}
	for _, n := range r.cluster.Nodes {
		log, err := os.ReadFile(n.LogFile)
		if err != nil {
			return err
		}
		if err := os.WriteFile(r.keptFile(n, ".log"), log, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) keptFile(n *localcluster.Node, extension string) string {
	return filepath.Join(r.profiles, r.name+"-"+n.Name+extension)
}

func get(ctx context.Context, url string) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return fetch(http.DefaultClient, req)
}

func fetch(via *http.Client, req *http.Request) ([]byte, error) {
	res, err := via.Do(req)
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	if res.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", req.URL.Path, res.Status)
	}
	return io.ReadAll(res.Body)
}
