package frontend

import (
	"time"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/ledger"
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
	maxMessageBytes = ledger.MaxRequestBytes * 3 / 2
	// maxMessageParts bounds the nested messages and list elements of a request. An empty
	// one takes 2 bytes to send and up to 200 to hold, so size alone would allow a gigabyte.
	maxMessageParts = 1 << 17
	// maxBatchOps bounds the operations in one message of a stream.
	maxBatchOps = 1 << 14
	// resultBatchBytes bounds one message of results, unless it holds a single result.
	resultBatchBytes = 1 * mib
	// resultFramingBytes covers a result's id, tag and length within that message.
	resultFramingBytes = 16
	// maxSpareResults bounds the queue space that a stream keeps after a burst.
	maxSpareResults = 1024
	maxHeaderBytes  = 16 * kib

	// smallMessageBytes of a message that is arriving, and a result of up to smallResultBytes,
	// count against no quota of bytes. The numbers of requests and of operations bound them,
	// and so large messages cannot crowd out renewals and commits.
	smallMessageBytes = 16 * kib
	smallResultBytes  = 1 * kib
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

// Limits on keys. Every node holds, and is sent, all of them. Revoked keys count.
const (
	maxKeysPerNamespace = 1_000
	// maxKeys leaves room in the directory for the keys that operate the cluster.
	maxKeys = directory.MaxKeys - maxKeysPerNamespace
	// keyLookupEvery spaces the reads of the directory that unknown keys cause. Up to
	// maxKeyLookups requests share the next one.
	keyLookupEvery = 100 * time.Millisecond
	maxKeyLookups  = 256
)

const (
	// keepAliveEvery is the longest that a stream which is owed results stays silent. 100 ms are promised.
	keepAliveEvery = 80 * time.Millisecond
	// Each waiting stream past fewWaitingStreams adds quietPerStream to that, for clients that allow
	// it. Otherwise a slow node would spend its time on saying that it is alive, and get slower.
	fewWaitingStreams = 200
	quietPerStream    = 500 * time.Microsecond
	longestQuiet      = time.Second
	// superviseEvery is how soon a stalled stream, or a wait under a revoked key, is noticed.
	superviseEvery = 250 * time.Millisecond
	// answerTimeout is more than a node takes to answer, beyond the call's wait_ms.
	answerTimeout = 10 * time.Second
	// closeGrace is how long requests may go on after the server began to close.
	closeGrace = 250 * time.Millisecond
	// retryAfterMs is the advice in a refusal for want of room.
	retryAfterMs = 100
	// retryLargeAfterMs is longer, since a large message is read whole each time that it is refused.
	retryLargeAfterMs = 1000
)

// A priority is how much of a quota may be in use, in eighths, before a request is refused.
type priority int64

const (
	newWork priority = 6 // Begin, reads, settings and administration.
	ongoing priority = 7 // Claim, Decide and Resolve.
	urgent  priority = 8 // What ends work, or keeps it from being orphaned.
	// lightUser is any request of a namespace that holds less than one assuredPart of the quota.
	lightUser priority = 10
)

const assuredPart = 16

// of returns how much of a limit may be in use.
func (p priority) of(limit int64) int64 { return limit * int64(p) / int64(urgent) }

// workLimits bound what a node, or one stream, has in hand. Bytes are counted as encoded.
type workLimits struct {
	ops         int64 // Operations whose results have not been sent.
	waiters     int64 // Those of them with a wait_ms. PollChores is exempt: it ends waits.
	opBytes     int64 // Of small operations, and as many again of large ones.
	unsentBytes int64 // Results that the client has not taken.
	refusals    int64 // Those that it has not taken. With no room for one, its stream ends.
}

// limits are those that depend on the node, or that tests lower.
type limits struct {
	connections   int64
	requests      int64 // Unary calls and streams.
	streams       int64
	arrivingBytes int64 // Messages that have been read in part.
	node, stream  workLimits
	// transfer is the longest that a message may take to arrive, or to be taken.
	transfer time.Duration
}

const (
	// About what an open request takes, with a connection of its own and TLS.
	bytesPerConnection = 48 * kib
	// An outstanding operation takes under 1 KiB, besides its own bytes. So they get an eighth of the memory.
	bytesPerOp = 8 * kib
	// The store and the peers need this many open files, or half of what there are.
	filesForOthers = 5 << 10
)

// limitsFor sizes the limits by the node's memory, in bytes, and the files that it may open.
func limitsFor(memory, files int64) limits {
	requests := memory / bytesPerConnection
	ops, bytes := min(memory/bytesPerOp, 1<<18), min(memory/16, 256*mib)
	return limits{
		connections:   min(requests, files-min(filesForOthers, files/2)),
		requests:      requests,
		streams:       requests * 5 / 8, // Less than the share of new work, so that unary calls find room.
		arrivingBytes: bytes / 2,
		node:          workLimits{ops: ops, waiters: ops / 2, opBytes: bytes, unsentBytes: bytes, refusals: ops},
		stream:        workLimits{ops: 1 << 16, waiters: 1 << 15, opBytes: 64 * mib, unsentBytes: 64 * mib, refusals: 1 << 16},
		transfer:      10 * time.Second,
	}
}
