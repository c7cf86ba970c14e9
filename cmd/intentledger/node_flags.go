package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"intentledger/internal/common/certs"
	"intentledger/internal/common/netaddr"
	"intentledger/internal/server/frontend"
	"intentledger/internal/server/host"
	"intentledger/internal/server/memory"
	"intentledger/internal/server/node"
	"intentledger/internal/server/tracing"
)

type nodeOptions struct {
	host          host.Config
	listen, pprof string
	certs         *certs.Node // Nil if keyless.
	trustKeysFor  time.Duration
	memory        memory.Budget
	logLevel      slog.Level
	logFormat     string
	tracesTo      *url.URL // Nil if the node emits no spans.
}

func parseNode(args []string) (*nodeOptions, error) {
	var (
		o              nodeOptions
		join, joinPeer list
	)
	f := newFlags("node", nodeHelp)
	f.StringVar(&o.host.Dir, "data", "", "`DIR` for this node's data")
	f.StringVar(&o.listen, "listen", "", "`HOST:PORT` to listen on")
	f.StringVar(&o.host.Addr, "advertise", "", "`HOST:PORT` at which others reach this node (default: --listen)")
	f.StringVar(&o.host.PeerAddr, "advertise-peer", "", "`HOST:PORT` at which nodes reach this one (default: the advertised port + 1)")
	f.StringVar(&o.host.Name, "name", "", "the node's `NAME`, for good (default: the advertised address)")
	f.StringVar(&o.host.Site, "site", "", "the data centre or region, `SITE`, that its rack is in (default: the rack is a site)")
	f.StringVar(&o.host.Rack, "rack", "", "the `RACK` or zone that fails with this node")
	f.Var(&join, "join", "other nodes' advertised addresses, `ADDR,...`; its own may be among them")
	f.Var(&joinPeer, "join-peer", "as --join, for nodes with --advertise-peer: those addresses, `ADDR,...`")
	f.DurationVar(&o.host.RepairAfter, "repair-after", node.DefaultRepairAfter, "rebuild a silent neighbour's replicas elsewhere after this `TIME`")
	f.DurationVar(&o.host.ScrubEvery, "scrub-every", node.DefaultScrubEvery, "read all files once in this `TIME`, to find damage")
	f.DurationVar(&o.host.EraseWithin, "erase-within", node.DefaultEraseWithin, "leave a tombstoned task's payloads in no file after this `TIME`")
	// This keeps a snapshot of a disk, which a node may not notice, from granting forgotten slots again. It is off
	// because its hold stops all new work. Give it only when a folder was put back. See journal/noticing-old-disks.md.
	f.BoolVar(&o.host.Restored, "restored", false, "the data folder was put back from a copy: hold its partitions until release-hold")
	// This lets a node serve after a reboot or a power cut without hearing from every peer. It is off because it needs a second
	// disk that no snapshot of the first includes, and adds a sync there to each write. Give it where there is such a
	// disk, best a fast local one. See journal/lasting-witness.md.
	f.StringVar(&o.host.WitnessDir, "witness", "", "a `DIR` on another disk, which is in no snapshot, for the proof that the data folder is not an old copy")
	memoryLimit := f.String("memory", "", "keep the process within this `SIZE`, such as 768MiB or 4GiB (default: four fifths of the container's, or else the machine's)")
	diskReserve := f.String("disk-reserve", "", "begin no new tasks with less than this `SIZE` free on the disk (default: a tenth of the disk, up to 1GiB)")
	f.IntVar(&o.host.Shards, "shards", 0, "serve requests on `N` loops (default: one for every two cores)")
	// TLS and keys are off so that a node on loopback needs no setup. Any other node must have them. See journal/security.md.
	certsDir := f.String("certs", "", "this node's `DIR` from intentledger certs; turns on TLS and API keys")
	f.DurationVar(&o.trustKeysFor, "trust-keys-for", frontend.DefaultTrustKeysFor, "take no API key after this `TIME` without the directory, which may have revoked it")
	// Profiles show where a node's time and memory go. They are off because the port asks for no key, and shows the
	// command line. Turn them on while you measure. journal/where-the-time-goes.md has what they showed.
	f.StringVar(&o.pprof, "pprof", "", "serve Go's profiles at this loopback `HOST:PORT`")
	addTracesTo(f, &o.tracesTo)
	f.TextVar(&o.logLevel, "log-level", slog.LevelInfo, "`LEVEL`: debug, info, warn or error")
	f.StringVar(&o.logFormat, "log-format", "text", "`FORMAT` of the log: text or json")
	if err := f.parse(args, "data", "listen"); err != nil {
		return nil, err
	}
	if o.logFormat != "text" && o.logFormat != "json" {
		return nil, f.mistake("--log-format must be text or json")
	}
	if err := o.resolve(join, joinPeer); err != nil {
		return nil, f.mistake("%w", err)
	}

	if err := o.divideMemory(*memoryLimit); err != nil {
		return nil, f.mistake("--memory: %w", err)
	}

	if err := o.setDiskReserve(*diskReserve); err != nil {
		return nil, f.mistake("--disk-reserve: %w", err)
	}
	if *certsDir == "" {
		for _, addr := range slices.Concat([]string{o.listen, o.host.Addr, o.host.PeerAddr}, join, joinPeer) {
			if !netaddr.Loopback(addr) {
				return nil, f.mistake("%s is not on loopback, so this node needs TLS and API keys: make them with intentledger certs, and give --certs", addr)
			}
		}
		return &o, nil
	}
	var err error
	if o.certs, err = certs.LoadNode(*certsDir, netaddr.Host(o.host.Addr), netaddr.Host(o.host.PeerAddr)); err != nil {
		return nil, fmt.Errorf("--certs: %w", err)
	}
	o.host.PeerTLS = o.certs.PeerTLS
	return &o, o.certs.Recall(o.host.Dir)
}

// addTracesTo is off by default, since there is no collector to assume. It costs only the sampled operations, so turn it
// on wherever callers trace. See journal/traces.md.
func addTracesTo(f flags, collector **url.URL) {
	f.Func("traces-to", "send the spans of sampled callers to the OTLP/HTTP collector at this `URL`, such as http://HOST:4318", func(text string) (err error) {
		*collector, err = tracing.CollectorURL(text)
		return err
	})
}

// divideMemory sizes the heap and the caches. An empty limit is the default.
func (o *nodeOptions) divideMemory(text string) error {
	available := uint64(memory.Available())
	limit := uint64(memory.Default())
	if text != "" {
		var err error
		if limit, err = humanize.ParseBytes(text); err != nil {
			return fmt.Errorf("%q is not a size, such as 768MiB or 4GiB", text)
		}
	}
	switch {
	case limit < memory.LeastLimit:
		return fmt.Errorf("a node needs at least %s, and has %s", humanize.IBytes(memory.LeastLimit), humanize.IBytes(limit))
	case limit > available:
		return fmt.Errorf("%s is more than the %s that the machine, the container and ulimit -v allow", text, humanize.IBytes(available))
	}
	o.memory = memory.Divide(int64(limit), runtime.GOMAXPROCS(0))
	o.host.StoreCacheBytes, o.host.IdleBytes = o.memory.StoreCache, int(o.memory.IdleTasks)
	o.host.AfterSurgeBytes = int(o.memory.AfterSurge)
	return nil
}

// setDiskReserve leaves the default if the text is empty.
func (o *nodeOptions) setDiskReserve(text string) error {
	if text == "" {
		return nil
	}
	reserve, err := humanize.ParseBytes(text)
	if err != nil || reserve < humanize.MiByte || reserve > humanize.PiByte {
		return fmt.Errorf("%q is not a size of at least 1MiB, such as 4GiB", text)
	}
	o.host.DiskReserve = int64(reserve)
	return nil
}

// resolve checks the addresses and names, and fills in those that follow from others.
func (o *nodeOptions) resolve(join, joinPeer []string) (err error) {
	h := &o.host
	if min(h.RepairAfter, h.ScrubEvery, h.EraseWithin, o.trustKeysFor) < time.Second {
		return errors.New("--repair-after, --scrub-every, --trust-keys-for and --erase-within: must be at least 1s")
	}
	if h.Shards < 0 || h.Shards > node.MostShards {
		return fmt.Errorf("--shards: must be from 1 to %d", node.MostShards)
	}
	if h.PeerListen, err = netaddr.Peer(o.listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	h.Addr = cmp.Or(h.Addr, o.listen)
	next, err := netaddr.Peer(h.Addr)
	if err != nil {
		return fmt.Errorf("--advertise: %w", err)
	}
	h.PeerAddr = cmp.Or(h.PeerAddr, next)
	if _, _, err := netaddr.Split(h.PeerAddr); err != nil {
		return fmt.Errorf("--advertise-peer: %w", err)
	}
	if netaddr.Wildcard(h.Addr) || netaddr.Wildcard(h.PeerAddr) {
		return fmt.Errorf("nobody can dial an address that means every interface: give --advertise, and --certs, since it is not on loopback")
	}

	for _, addr := range joinPeer {
		if _, _, err := netaddr.Split(addr); err != nil {
			return fmt.Errorf("--join-peer: %w", err)
		}
		h.Join = append(h.Join, addr)
	}
	for _, addr := range join {
		peer, err := netaddr.Peer(addr)
		if err != nil {
			return fmt.Errorf("--join: %w", err)
		}
		h.Join = append(h.Join, peer)
	}
	slices.Sort(h.Join)
	h.Join = slices.DeleteFunc(slices.Compact(h.Join), func(peer string) bool { return peer == h.PeerAddr || peer == next })

	if o.pprof != "" && !netaddr.Loopback(o.pprof) {
		return fmt.Errorf("--pprof: %s is not on loopback, and profiles are served without a key", o.pprof)
	}
	h.Name = cmp.Or(h.Name, h.Addr)
	if strings.Contains(h.Site, ",") || h.Site != strings.TrimSpace(h.Site) {
		return fmt.Errorf("--site: %q has a comma, or a space at one end", h.Site)
	}
	return cmp.Or(checkLabel("name", h.Name), checkLabel("site", h.Site), checkLabel("rack", h.Rack))
}

func checkLabel(flag, label string) error {
	if len(label) > frontend.MaxNodeNameBytes || !utf8.ValidString(label) || strings.ContainsFunc(label, unicode.IsControl) {
		return fmt.Errorf("--%s must be at most %d bytes of text, without control characters", flag, frontend.MaxNodeNameBytes)
	}
	return nil
}
