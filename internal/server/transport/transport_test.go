package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"intentledger/internal/server/wire"
)

const hello = greeting + "127.0.0.1:1\n"

func TestEnvelopesArriveInOrderAndStayIntact(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": clusterTLS(t)} {
		t.Run(name, func(t *testing.T) {
			a := start(t, Config{Advertise: "node-a.example:7", TLS: always(config)}, defaultLimits)
			b := start(t, Config{TLS: always(config)}, defaultLimits)
			sent := []*wire.Envelope{{}}
			for i := range 300 {
				sent = append(sent, envelope(uint64(i), []int{0, 100, 5000, 70_000}[i%4]))
			}
			sent = append(sent, envelope(7, 5<<20))
			var got []delivery
			for _, e := range sent {
				a.Send(b.Addr(), e.CloneVT())
			}
			for range sent {
				got = append(got, receive(t, b.got))
			}
			for i, d := range got {
				if d.from != "node-a.example:7" || !d.EqualVT(sent[i]) {
					t.Fatalf("envelope %d from %q differs", i, d.from)
				}
			}
		})
	}
}

func TestTheLargestEnvelopePassesAndALargerOneIsDropped(t *testing.T) {
	t.Parallel()
	a, b := plain(t), plain(t)
	overhead := envelope(1, 60<<20).SizeVT() - 60<<20
	a.Send(b.Addr(), envelope(2, MaxEnvelopeSize-overhead+1))
	receive(t, a.broken)
	a.Send(b.Addr(), envelope(1, MaxEnvelopeSize-overhead))
	if got := receive(t, b.got); got.SizeVT() != MaxEnvelopeSize {
		t.Errorf("got %d bytes", got.SizeVT())
	}
}

func TestADeadPeerIsReportedUnaskedAndReachedWhenItIsBack(t *testing.T) {
	a, b := plain(t), plain(t) // Not parallel: another test could take the port.
	sendUntilHeard(t, a, b)
	must(t, b.Close())
	for !receive(t, a.broken) {
	}
	sendUntilHeard(t, a, start(t, Config{Listen: b.Addr()}, defaultLimits))
}

func TestAClosedConnectionToALivePeerIsNotARefusal(t *testing.T) {
	t.Parallel()
	a := plain(t)
	addr, conns := rawPeer(t)
	a.Send(addr, envelope(1, 0))
	for range maxProbes + 1 {
		conn := receive(t, conns)
		if line, _ := bufio.NewReader(conn).ReadString('\n'); line != greeting+a.Addr()+"\n" {
			t.Fatalf("the first line is %q", line)
		}
		must(t, conn.Close())
		if receive(t, a.broken) {
			t.Fatal("it was reported as refused")
		}
	}
}

func TestAConnectionThatHasLongBeenUnusedIsNotDialledAgain(t *testing.T) {
	t.Parallel()
	a := plain(t)
	addr, conns := rawPeer(t)
	a.Send(addr, envelope(1, 0))
	conn := receive(t, conns)
	a.mu.Lock()
	a.peers[route{addr: addr}].sentAt = time.Now().Add(-probeWithin)
	a.mu.Unlock()
	must(t, conn.Close())
	receive(t, a.broken)
	select {
	case <-conns:
		t.Error("it dialled with nothing to send")
	case <-time.After(4 * maxPause):
	}
}

func TestASlowPeerCostsBoundedMemoryAndHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	l := defaultLimits
	l.queueBytes = 1 << 20
	a, slow, other := start(t, Config{}, l), plain(t), plain(t)
	e := envelope(1, 100<<10)
	for range 5000 {
		a.Send(slow.Addr(), e.CloneVT())
		a.mu.Lock()
		queued := len(a.peers[route{addr: slow.Addr()}].queue)
		a.mu.Unlock()
		if queued > 10 {
			t.Fatalf("%d envelopes are queued", queued)
		}
	}
	sendUntilHeard(t, a, other)
	receive(t, a.broken)
	sendUntilHeard(t, a, slow)
}

func TestAStuckConnectionIsReplaced(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux counts a closed window as stuck")
	}
	t.Parallel()
	a := plain(t)
	addr, conns := rawPeer(t)
	a.Send(addr, envelope(1, 30<<20))
	receive(t, conns)
	if receive(t, a.broken) {
		t.Error("it was reported as refused")
	}
	receive(t, conns)
}

func TestIdleConnectionsCloseQuietly(t *testing.T) {
	t.Parallel()
	l := defaultLimits
	l.idle = 50 * time.Millisecond
	a := start(t, Config{}, l)
	addr, conns := rawPeer(t)
	for range 2 {
		a.Send(addr, envelope(1, 0))
		wantClosed(t, receive(t, conns))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.peers) > 0 || len(a.broken) > 0 {
		t.Errorf("%d peers are left, and %d were reported broken", len(a.peers), len(a.broken))
	}
	wantClosed(t, connect(t, a, hello))
}

func TestBadInputClosesOnlyItsConnection(t *testing.T) {
	t.Parallel()
	l := defaultLimits
	l.handshake = time.Hour
	a, b := plain(t), start(t, Config{}, l)
	flipped := frameOf(envelope(2, 10))
	flipped[len(flipped)-1] ^= 1
	for _, input := range []string{
		"GET / HTTP/1.1\r\n\r\n",
		"intentledger/1 127.0.0.1:1\n",
		"intentledger/3 127.0.0.1:1\n",
		greeting + "no port\n",
		greeting + "\x1b[2J:1\n",
		greeting + strings.Repeat("x", 1000),
		hello + string(flipped),
		hello + "\x00\x00\x00\x00\x00\x00\x00\x00",
		hello + "\x00\x00\x00\x00\x01\x00\x00\x04",
	} {
		wantClosed(t, connect(t, b, input))
	}
	a.Send(b.Addr(), envelope(1, 0))
	if got := receive(t, b.got); got.From != 1 {
		t.Errorf("got envelope %d", got.From)
	}
}

func TestInboundConnectionsAreBounded(t *testing.T) {
	t.Parallel()
	l := defaultLimits
	l.inbound, l.handshake = 1, time.Hour
	b := start(t, Config{}, l)
	first := connect(t, b, hello+string(frameOf(envelope(1, 0))))
	receive(t, b.got)
	wantClosed(t, connect(t, b, hello))
	must(t, first.Close())
	sendUntilHeard(t, plain(t), b)
}

func TestAHandshakeHasADeadline(t *testing.T) {
	t.Parallel()
	l := defaultLimits
	l.handshake = 50 * time.Millisecond
	wantClosed(t, connect(t, start(t, Config{}, l), greeting))
	secure := start(t, Config{TLS: always(clusterTLS(t))}, l)
	wantClosed(t, connect(t, secure, ""))
	addr, _ := rawPeer(t)
	secure.Send(addr, envelope(1, 0))
	receive(t, secure.broken)
}

func TestTLSIsMutual(t *testing.T) {
	t.Parallel()
	ours, theirs := clusterTLS(t), clusterTLS(t)
	member := start(t, Config{TLS: always(ours)}, defaultLimits)
	for name, config := range map[string]*tls.Config{
		"no TLS":              nil,
		"no certificate":      {RootCAs: ours.RootCAs},
		"another certificate": {RootCAs: ours.RootCAs, Certificates: theirs.Certificates},
	} {
		stranger := start(t, Config{TLS: always(config)}, defaultLimits)
		stranger.Send(member.Addr(), envelope(1, 0))
		receive(t, stranger.broken)
		sender := start(t, Config{TLS: always(ours)}, defaultLimits)
		sender.Send(stranger.Addr(), envelope(1, 0))
		receive(t, sender.broken)
		select {
		case <-member.got:
			t.Errorf("a node with %s was heard", name)
		case <-stranger.got:
			t.Errorf("a node with %s was told something", name)
		case <-time.After(50 * time.Millisecond):
		}
	}
	if _, err := Listen(Config{Listen: "127.0.0.1:0", TLS: always(&tls.Config{Certificates: ours.Certificates})}); err == nil {
		t.Error("the system's authorities would be trusted")
	}
}

func TestCloseReturnsWhileReceiveBlocks(t *testing.T) {
	t.Parallel()
	a, b := plain(t), plain(t)
	conn := connect(t, b, hello+string(frameOf(envelope(1, 0)))+string(frameOf(envelope(2, 0))))
	receive(t, b.got)
	a.Send(b.Addr(), envelope(1, 30<<20))
	must(t, a.Close())
	must(t, b.Close())
	wantClosed(t, conn)
	a.Send(b.Addr(), envelope(1, 0))
}

func BenchmarkStream(b *testing.B) {
	for _, c := range []struct {
		name   string
		config *tls.Config
	}{{"plain", nil}, {"TLS", clusterTLS(b)}} {
		b.Run(c.name, func(b *testing.B) {
			from, to := start(b, Config{TLS: always(c.config)}, defaultLimits), start(b, Config{TLS: always(c.config)}, defaultLimits)
			e := envelope(1, 64<<10)
			b.SetBytes(int64(e.SizeVT()))
			for range 8 {
				from.Send(to.Addr(), e.CloneVT())
			}
			for b.Loop() {
				from.Send(to.Addr(), e.CloneVT())
				<-to.got
			}
		})
	}
}

func TestIdleStrangersKeepNoMemberOutAndHoldFewFiles(t *testing.T) {
	t.Parallel()
	l := defaultLimits
	l.inbound, l.handshake = inboundFor(256), time.Hour
	member, b := plain(t), start(t, Config{}, l)
	sendUntilHeard(t, member, b)
	var strangers []net.Conn
	for range 300 {
		strangers = append(strangers, connect(t, b, ""))
	}
	for _, conn := range strangers[:len(strangers)-256/8] {
		wantClosed(t, conn)
	}
	sendUntilHeard(t, plain(t), b)
	if len(member.broken) > 0 {
		t.Error("a member lost its connection to a stranger")
	}
}

func TestASlowNameServerDelaysOnlyTheFirstDial(t *testing.T) {
	t.Parallel()
	var lookups atomic.Int32
	l := defaultLimits
	l.lookUp = func(ctx context.Context, _ string) ([]netip.Addr, error) {
		took := dialTimeout * 3 / 2
		if lookups.Add(1) > 1 {
			took = time.Hour
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(took):
			return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
		}
	}
	logged := make(logLines, 10)
	a := start(t, Config{Log: slog.New(slog.NewTextHandler(logged, nil))}, l)
	addr, conns := rawPeer(t)
	a.Send(strings.Replace(addr, "127.0.0.1", "node-b.example", 1), envelope(1, 0))
	must(t, receive(t, conns).Close())
	receive(t, conns)
	if line := receive(t, logged); !strings.Contains(line, "DNS is slow") {
		t.Errorf("it logged %q", line)
	}
}

type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestSmallEnvelopesStayInOrderWhenTheSocketFills(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": clusterTLS(t)} {
		t.Run(name, func(t *testing.T) {
			a, b := start(t, Config{TLS: always(config)}, defaultLimits), start(t, Config{TLS: always(config)}, defaultLimits)
			a.Send(b.Addr(), envelope(0, 0))
			receive(t, b.got)
			const count, size = 1000, 20_000 // More than the system buffers, and less than the queue holds.
			for id := range uint64(count) {
				a.Send(b.Addr(), envelope(id, size))
			}
			for id := range uint64(count) {
				if got := receive(t, b.got); !got.EqualVT(envelope(id, size)) {
					t.Fatalf("envelope %d came in the place of %d, or differs", got.From, id)
				}
			}
		})
	}
}
