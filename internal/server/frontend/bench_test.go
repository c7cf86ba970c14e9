package frontend

import (
	"encoding/binary"
	"fmt"
	"io"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

func claimBatch(n int) []byte {
	return must((&v1.ExchangeRequest{Ops: series(1, uint64(n), func(id uint64) *v1.Op {
		return &v1.Op{Id: id, Request: &v1.Op_Claim{Claim: &v1.ClaimRequest{
			Attempt: &v1.Attempt{Task: fmt.Sprint("trip-0000", id), Step: "hotel", Epoch: 1}, ClaimId: "0123456789abcdef",
			Intent:   &v1.Intent{Kind: "lodging", Subject: "traveller-17", Span: &v1.Span{From: 3, To: 6}},
			Provider: "hotels", Request: make([]byte, 128), Budget: "usd", Amount: 12_000, WaitMs: 5000,
		}}}
	})}).MarshalVT())
}

// BenchmarkExchange sends claims, one batch at a time, to a host that answers at once. The
// CPU time includes the client's HTTP/2, but no encoding of its own.
func BenchmarkExchange(b *testing.B) {
	granted := &v1.Result_Claim{Claim: &v1.ClaimResponse{Granted: true, Claim: &v1.Claim{Token: "0123456789ABCDEFGHIJ", Fence: 1}}}
	for _, batch := range []int{1, 16, 256} {
		b.Run(fmt.Sprint("batch=", batch), func(b *testing.B) {
			f := start(b, setup{answer: func(*wire.Command) *wire.Reply { return &wire.Reply{Result: &v1.Result{Response: granted}} }})
			requests, responses := f.openRaw()
			message := claimBatch(batch)
			message = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
			buffer, began := make([]byte, resultBatchBytes), cpuTime()
			for b.Loop() {
				must(requests.Write(message))
				for owed := batch; owed > 0; {
					must(io.ReadFull(responses, buffer[:envelopeBytes]))
					data := buffer[:binary.BigEndian.Uint32(buffer[1:])]
					must(io.ReadFull(responses, data))
					for ; len(data) > 0; data = data[2+data[1]:] { // Each result is under 128 bytes.
						owed--
					}
				}
			}
			b.ReportMetric(float64(cpuTime()-began)/float64(b.N*batch), "cpu-ns/claim")
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkDecode compares the ways to decode a batch of 256 claims.
func BenchmarkDecode(b *testing.B) {
	data := claimBatch(256)
	for _, way := range []struct {
		name   string
		decode func(*v1.ExchangeRequest) error
	}{
		{"reflection", func(m *v1.ExchangeRequest) error { return proto.Unmarshal(data, m) }},
		{"copying", func(m *v1.ExchangeRequest) error { return m.UnmarshalVT(data) }},
		{"counting-parts", func(m *v1.ExchangeRequest) error {
			return new(census).add(data, shapeOf(m.ProtoReflect().Descriptor()))
		}},
		{"aliasing", func(m *v1.ExchangeRequest) error { return m.UnmarshalVTUnsafe(append([]byte(nil), data...)) }},
	} {
		b.Run(way.name, func(b *testing.B) {
			for b.Loop() {
				if err := way.decode(new(v1.ExchangeRequest)); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*256), "ns/claim")
		})
	}
}

// answeringHost answers each encoded call at once, without decoding it.
type answeringHost struct {
	Host
	result []byte
}

func (h answeringHost) Submit(calls ...*node.Call) {
	for _, c := range calls {
		c.Reuser.Answered(h.result)
	}
}

// BenchmarkDoor takes batches of claims from their bytes to their answers' bytes, on one goroutine and with no socket.
func BenchmarkDoor(b *testing.B) {
	const batch = 256
	f := start(b, setup{answer: holdAll})
	server := &Server{host: answeringHost{result: make([]byte, 300)}, streamRoom: f.streamRoom}
	x := new(server.newExchange(&request{who: keyless, share: f.shareOf(DefaultNamespace)}, nil, nil))
	x.outbox.claim() // This goroutine is the sender.
	data := claimBatch(batch)
	b.ReportAllocs()
	for b.Loop() {
		if err := x.submitEncoded(data); err != nil {
			b.Fatal(err)
		}
		for m := x.take(false); m != nil; m = x.take(false) {
			x.sent(m)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batch), "ns/claim")
}
