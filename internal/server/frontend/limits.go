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
	// keepAliveEvery is a stream's tick. Silence lasts under two, and 100 ms are promised.
	keepAliveEvery = 40 * time.Millisecond
	// superviseEvery is how soon a stalled stream, or a wait under a revoked key, is noticed.
	superviseEvery = 250 * time.Millisecond
	// answerTimeout is more than a node takes to answer, beyond the call's wait_ms.
	answerTimeout = 10 * time.Second
	// closeGrace is how long requests may go on after the server began to close.
	closeGrace = 250 * time.Millisecond
	// retryAfterMs is the advice in a refusal for want of room.
	retryAfterMs = 100
)

// A priority is how much of a quota may be in use, in eighths, before a request is refused.
type priority int64

const (
	newWork priority = 6 // Begin, reads, settings and administration.
	ongoing priority = 7 // Claim, Decide and Resolve.
	urgent  priority = 8 // What ends work, or keeps it from being orphaned.
)

// workLimits bound what a node, or one stream, has in hand. Bytes are counted as encoded.
type workLimits struct {
	ops         int64 // Operations whose results have not been sent.
	waiters     int64 // Those of them with a wait_ms. PollChores is exempt: it ends waits.
	opBytes     int64
	unsentBytes int64 // Results that the client has not taken.
	refusals    int64 // Those that it has not taken. With no room for one, its stream ends.
}

// limits are those that tests lower.
type limits struct {
	connections   int64
	requests      int64 // Unary calls and streams.
	streams       int64
	arrivingBytes int64 // Messages that have been read in part.
	node, stream  workLimits
	// transfer is the longest that a message may take to arrive, or to be taken.
	transfer time.Duration
}

var defaultLimits = limits{
	connections:   4096,
	requests:      16_384,
	streams:       2048,
	arrivingBytes: 128 * mib,
	node:          workLimits{ops: 1 << 18, waiters: 1 << 17, opBytes: 256 * mib, unsentBytes: 256 * mib, refusals: 1 << 18},
	stream:        workLimits{ops: 1 << 16, waiters: 1 << 15, opBytes: 64 * mib, unsentBytes: 64 * mib, refusals: 1 << 16},
	transfer:      10 * time.Second,
}
