package frontend

import (
	"time"

	"intentledger/internal/server/budget"
	ledgerlimits "intentledger/internal/server/ledger/limits"
)

// Every limit on clients is in this file, and listed in docs/api.md. Limits on the fields
// of one operation belong to the ledger.

const (
	kib = 1 << 10
	mib = 1 << 20
)

// Limits on one message.
const (
	// maxMessageBytes fits the largest operation, even in base64.
	maxMessageBytes = ledgerlimits.MaxRequestBytes * 3 / 2
	// maxMessageParts bounds the nested messages and list elements of a request. An empty
	// one takes 2 bytes to send and up to 200 to hold, so size alone would allow a gigabyte.
	maxMessageParts = 1 << 17
	// maxBatchOps bounds the operations in one message of a stream.
	maxBatchOps = 1 << 14
	// resultBatchBytes bounds one message of results, unless it holds a single result.
	resultBatchBytes = 64 * kib
	// resultFramingBytes covers a result's tag and length within that message, and its quiet_ms.
	resultFramingBytes = 16
	maxHeaderBytes     = 16 * kib

	// smallMessageBytes of a message that is arriving, and a result of up to smallResultBytes,
	// take no room of their own. The room for their requests and operations bounds them,
	// and so large messages cannot crowd out renewals and commits.
	smallMessageBytes = 16 * kib
	smallResultBytes  = 1 * kib
	// A result of up to modestResultBytes, for a client that has less than that unread, may use room
	// that clients who do not read cannot fill.
	modestResultBytes = 64 * kib
)

// MaxNodeNameBytes bounds the names of nodes and racks.
const MaxNodeNameBytes = 256

// Limits on connections.
const (
	maxRequestsPerConnection = 4096
	maxFrameBytes            = 64 * kib
	headerTimeout            = 5 * time.Second
	idleTimeout              = 2 * time.Minute
	// maxMonitors bounds the open requests for status and metrics, which count against nothing else.
	maxMonitors = 256
	// pingAfter this much silence, an HTTP/2 client has as long again to show that it exists.
	pingAfter = 15 * time.Second
)

// Limits on unknown keys.
const (
	// keyLookupEvery spaces the reads of the directory that unknown keys cause. Up to
	// maxKeyLookups requests share the next one.
	keyLookupEvery = 100 * time.Millisecond
	maxKeyLookups  = 256
)

const (
	// A stream that is owed results stays silent for keepAliveEvery, and until the next sweep. 100 ms are promised.
	keepAliveEvery = 70 * time.Millisecond
	keepAliveSweep = 10 * time.Millisecond
	// Each waiting stream past fewWaitingStreams adds quietPerStream to that, for clients that allow
	// it. Otherwise a slow node would spend its time on saying that it is alive, and get slower.
	fewWaitingStreams = 200
	quietPerStream    = 500 * time.Microsecond
	longestQuiet      = time.Second
	// superviseEvery is how soon a stalled stream, or a wait under a revoked key, is noticed.
	superviseEvery = 250 * time.Millisecond
	// lastMessageWithin is how long a client has to read why its stream ends.
	lastMessageWithin = time.Second
	// answerTimeout is more than a node takes to answer, beyond the call's wait_ms.
	answerTimeout = 10 * time.Second
	// closeGrace is how long requests may go on after the server began to close.
	closeGrace = 250 * time.Millisecond
)

// limits are those that depend on the node, or that tests lower.
type limits struct {
	connections   int64
	requests      int64 // Unary calls and streams.
	streams       int64
	arrivingBytes int64         // Messages that have been read in part.
	node, stream  budget.Limits // Of operations and results, in bytes.
	// transfer is the longest that a message may take to arrive, or to be taken.
	transfer time.Duration
}

const (
	// About what an open request takes, with a connection of its own and TLS.
	bytesPerConnection = 48 * kib
	// callBytes is what an outstanding operation takes, with the first coveredBytes of its encoding.
	callBytes, coveredBytes = 1 * kib, 256
	// renewedAttemptBytes is what each attempt of a Renew takes beyond its encoding.
	renewedAttemptBytes = 256
	// The store and the peers need this many open files, or half of what there are.
	filesForOthers = 5 << 10
)

// limitsFor sizes the limits by the node's memory, in bytes, and the files that it may open.
func limitsFor(memory, files int64) limits {
	requests := memory / bytesPerConnection
	room := min(memory/8, 256*mib)
	streamRoom := min(room/2, 64*mib) // No stream may fill its node.
	return limits{
		connections:   min(requests, files-min(filesForOthers, files/2)),
		requests:      requests,
		streams:       requests * 5 / 8, // Less than the share of new work, so that unary calls find room.
		arrivingBytes: min(memory/32, 128*mib),
		node:          budget.Limits{budget.Plain: room, budget.Waiting: room / 2, budget.Large: room / 2, budget.Unread: room / 2, budget.Polling: room / 2},
		stream:        budget.Limits{budget.Plain: streamRoom, budget.Waiting: streamRoom / 2, budget.Large: room / 8, budget.Unread: room / 8, budget.Polling: streamRoom / 2},
		transfer:      10 * time.Second,
	}
}
