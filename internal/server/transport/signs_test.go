package transport

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"intentledger/internal/server/socket"
	"intentledger/internal/server/wire"
)

func raftMessage(kind pb.MessageType) *wire.GroupMessage {
	return &wire.GroupMessage{Kind: &wire.GroupMessage_Raft{Raft: &wire.RaftMessage{Type: int32(kind)}}}
}

// firstEnvelope reads only as much of a connection as a small envelope takes. It returns nil if the first is larger.
func firstEnvelope(t *testing.T, conn net.Conn) (first *wire.Envelope) {
	in := bufio.NewReader(conn)
	_, err := readGreeting(in)
	must(t, err)
	frames, next := frameReader{deliver: func(e *wire.Envelope) { first = e }}, make([]byte, 1)
	for first == nil && frames.Held() < 1000 {
		_, err := io.ReadFull(in, next)
		must(t, err)
		must(t, frames.Receive(next))
	}
	return first
}

func TestSignsOfLifePassAFrameThatNobodyReads(t *testing.T) {
	t.Parallel()
	a := plain(t)
	addr, conns := rawPeer(t)
	e := envelope(1, 30<<20)
	e.Cluster, e.Ping, e.Messages = "ours", true, append(e.Messages, raftMessage(pb.MsgHeartbeat))
	a.Send(addr, e)
	for range 2 {
		if got := firstEnvelope(t, receive(t, conns)); got != nil {
			if !got.Ping || got.From != 1 || len(got.Messages) != 1 || got.Messages[0].GetRaft() == nil {
				t.Fatalf("got %v", got)
			}
			return
		}
	}
	t.Fatal("they wait behind it")
}

// A field that is added to Envelope must be given to one of the parts.
func TestSplitLosesNoField(t *testing.T) {
	e := &wire.Envelope{Cluster: "ours"}
	fields := e.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		switch m, field := e.ProtoReflect(), fields.Get(i); {
		case field.IsList():
			m.Mutable(field).List().AppendMutable()
		case field.Message() != nil:
			m.Mutable(field)
		case field.Kind() != protoreflect.StringKind:
			m.Set(field, map[protoreflect.Kind]protoreflect.Value{
				protoreflect.BoolKind: protoreflect.ValueOf(true), protoreflect.Int64Kind: protoreflect.ValueOf(int64(1)),
				protoreflect.Uint32Kind: protoreflect.ValueOf(uint32(1)), protoreflect.Uint64Kind: protoreflect.ValueOf(uint64(1)),
				protoreflect.Fixed64Kind: protoreflect.ValueOf(uint64(1)), protoreflect.EnumKind: protoreflect.ValueOfEnum(1),
			}[field.Kind()])
		}
	}
	signs, data := Split(e)
	if proto.Merge(signs, data); !signs.EqualVT(e) {
		t.Errorf("the parts of %v make %v", e, signs)
	}
}

func TestALongTransferIsReportedBeforeItEnds(t *testing.T) {
	t.Parallel()
	b := plain(t)
	frame := frameOf(envelope(1, 1<<20))
	conn := connect(t, b, hello)
	for deadline := time.Now().Add(patience); b.arriving.Load() < 2; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it was not reported")
		}
		_, err := conn.Write(frame[:1])
		must(t, err)
		frame = frame[1:]
	}
	_, err := conn.Write(frame)
	must(t, err)
	receive(t, b.got)
}

func TestAStrangerGetsASecondConnectionOnlyBehindMuchData(t *testing.T) {
	t.Parallel()
	a := plain(t)
	addr, conns := rawPeer(t)
	a.Send(addr, &wire.Envelope{Cluster: "ours", Ping: true, Forwards: []*wire.Forward{{Id: 1}}})
	if got := firstEnvelope(t, receive(t, conns)); !got.Ping || len(got.Forwards) != 1 {
		t.Fatalf("the first connection has %v", got)
	}
	large := &wire.Command{Namespace: strings.Repeat("n", socket.LightBytes)}
	a.Send(addr, &wire.Envelope{Cluster: "ours", Forwards: []*wire.Forward{{Id: 2, Command: large}}})
	a.Send(addr, &wire.Envelope{Cluster: "ours", Pong: true})
	if got := firstEnvelope(t, receive(t, conns)); !got.Pong {
		t.Fatalf("the second connection has %v", got)
	}
}
