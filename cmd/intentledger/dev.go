package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"intentledger/internal/server/memory"
	"intentledger/internal/tools/localcluster"
)

const devHelp = `Usage: intentledger dev --dir DIR [--nodes 3] [--racks 3] [--base-port 7400] [--traces-to URL]

Starts a cluster on loopback that asks for no key, or resumes the one in DIR. Each node is a
process of its own, and node i listens on the base port + 2i. Once every partition can serve,
DIR/cluster.json lists the nodes, with the command line that starts each.

The nodes share the memory that one would take by default.
It stays in the foreground, restarts nothing, and stops its nodes when it ends.

Examples:
  intentledger dev --dir ledger-data
  intentledger dev --dir five --nodes 5 --base-port 7500`

func runDev(ctx context.Context, args []string) error {
	f := newFlags("dev", devHelp)
	o := localcluster.Options{Memory: memory.Share}
	f.StringVar(&o.Dir, "dir", "", "`DIR` for the nodes' data and logs")
	f.IntVar(&o.Nodes, "nodes", 3, "number of nodes, `N`")
	f.IntVar(&o.Racks, "racks", 3, "number of racks, `N`")
	f.IntVar(&o.BasePort, "base-port", 7400, "the first node's `PORT`")
	var collector *url.URL
	addTracesTo(f, &collector)
	if err := f.parse(args, "dir"); err != nil {
		return err
	}
	if collector != nil {
		o.ExtraArgs = []string{"--traces-to", collector.String()}
	}
	for name, value := range map[string]*int{"nodes": &o.Nodes, "racks": &o.Racks, "base-port": &o.BasePort} {
		if *value < 1 {
			return f.mistake("--%s must be at least 1", name)
		}
		if localcluster.Exists(o.Dir) && !f.given(name) {
			*value = 0
		}
	}
	var err error
	if o.Binary, err = os.Executable(); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP)
	defer stop()

	// Scripts wait for this file, so an earlier run's must go; but not that of a dev that is
	// still running, whose ports would not have been free.
	manifest := filepath.Join(o.Dir, "cluster.json")
	o.BeforeNodes = func() error {
		if err := os.Remove(manifest); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	cluster, err := localcluster.Start(ctx, o)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err := writeManifest(manifest, cluster); err != nil {
		return err
	}

	w := newTable()
	fmt.Fprintln(w, "NODE\tRACK\tADDRESS\tPID\tLOG")
	member := ""
	for _, n := range cluster.Nodes {
		if member == "" && !n.Removed {
			member = n.Addr
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\n", n.Name+either(n.Removed, " (removed)", ""), n.Rack, n.Addr, n.Pid(), n.LogFile)
	}
	fmt.Fprintf(w, "\nEvery partition can serve. Try: intentledger status --addr %s\nThe console is at http://%[1]s/. Ctrl-C stops the nodes.\n", member)
	if err := w.Flush(); err != nil {
		return err
	}
	// From here on, losing the reader of the output must not end the cluster.
	signal.Ignore(syscall.SIGPIPE)
	for _, n := range cluster.Nodes {
		go func() {
			err := n.Wait()
			if ctx.Err() == nil {
				fmt.Printf("%s has ended (%s). Its argv in %s starts it again.\n", n.Name, either(err == nil, "cleanly", fmt.Sprint(err)), manifest)
			}
		}()
	}
	<-ctx.Done()
	return nil
}

func writeManifest(path string, cluster *localcluster.Cluster) error {
	type entry struct {
		Name string   `json:"name"`
		Rack string   `json:"rack"`
		Addr string   `json:"addr"`
		Pid  int      `json:"pid"`
		Data string   `json:"data"`
		Argv []string `json:"argv"`
	}
	var nodes []entry
	for _, n := range cluster.Nodes {
		nodes = append(nodes, entry{n.Name, n.Rack, n.Addr, n.Pid(), n.Data, n.Argv})
	}
	return localcluster.WriteJSON(path, map[string][]entry{"nodes": nodes})
}
