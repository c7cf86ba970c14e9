package metrics

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/room"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

var waitingStates = []v1.ClaimState{
	v1.ClaimState_CLAIM_STATE_IN_DOUBT, v1.ClaimState_CLAIM_STATE_FOUND, v1.ClaimState_CLAIM_STATE_CANCELLING,
	v1.ClaimState_CLAIM_STATE_STRAY, v1.ClaimState_CLAIM_STATE_DUPLICATE,
}

// A scrape turns one sample into series. docs/monitoring.md lists them.
type scrape struct {
	*tally.Vitals
	turnedAway tally.Operations
	backlogs   map[chores.Provider]tally.Backlog
}

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(prefix+name, help, labels, nil)
}

// Describe implements prometheus.Collector. A scrape is alone in its registry, and used once.
func (*scrape) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s *scrape) Collect(out chan<- prometheus.Metric) {
	s.collectOperations(out)
	s.collectWaiting(out)
	s.collectDamage(out)
	s.collectJobs(out)
	s.collectAccounts(out)
	s.collectEnvelopes(out)
	s.collectHealth(out)
	s.collectRoom(out)
	out <- histogram(describe("log_sync_seconds", "Time to write a frame of the log and sync it."), &s.LogSyncs)

	counter := func(name, help string, value uint64) {
		out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.CounterValue, float64(value))
	}
	counter("elections_won_total", "Times that a replica here began to lead, hand-overs included.", s.Elections)
	counter("lease_expiries_total", "Leases that ran out at a leader here.", s.LeaseExpiries)
	counter("rule_faults_total", "Requests that a leader here refused over a bug in the ledger's own rules.", s.RuleFaults)
	counter("late_effects_total", "Effects that turned up at a leader here after their claims were voided.", s.LateEffects)
	counter("attempts_shed_total", "Begin and SetTask requests that a leader here shed under overload.", s.Shed)

	level := func(name, help string, value int) { out <- gauge(describe(name, help), float64(value)) }
	level("member", "1 if this node belongs to a cluster.", bit(s.Member))
	level("disk_stalled", "1 while a write to the disk hangs.", bit(s.DiskStalled))
	level("overloaded", "1 while this node sheds new attempts.", bit(s.Overloaded))
	level("writes_queued", "Writes that are queued or uncommitted at the leaders here.", s.QueuedWrites)
	level("peers_silent", "Nodes that share a group with this one, and do not answer it.", s.SilentPeers)
	level("partitions", "Partitions in the cluster.", s.Partitions)
	level("partitions_held", "Partitions with a replica here.", s.Held)
	level("partitions_led", "Partitions that this node leads and serves.", s.Led)
	level("partitions_leaderless", "Partitions whose replica here knows no leader.", s.Leaderless)
	level("partitions_on_hold", "Partitions that are led here, and grant nothing because they are held or being restored.", s.OnHold)
	level("directory_led", "1 if this node leads the directory.", bit(s.DirectoryLed))
	level("replicas_waiting", "Replicas here that may not take full part yet, as after a lost disk.", s.Waiting)
	level("replicas_moving", "Replicas here whose group is changing its members.", s.Moving)
	level("attempts_live", "Attempts that hold a lease at a leader here.", s.LiveAttempts)
	out <- gauge(describe("standby_behind_seconds", "The partitions of a standby that are led here have every write that is older."), s.Behind.Seconds())
}

func (s *scrape) collectOperations(out chan<- prometheus.Metric) {
	total := describe("operations_total", "Operations that clients sent to this node.", "method", "outcome")
	latency := describe("operation_seconds", "Time from the loop's taking an operation to its answer, waits included.", "method")
	for m, method := range tally.Methods {
		for outcome, count := range s.Operations[m] {
			if count += s.turnedAway[m][outcome]; count > 0 || outcome == 0 && m > 0 {
				out <- prometheus.MustNewConstMetric(total, prometheus.CounterValue, float64(count), method, tally.OutcomeName(outcome))
			}
		}
		if m > 0 {
			out <- histogram(latency, &s.Latency[m], method)
		}
	}
}

func (s *scrape) collectEnvelopes(out chan<- prometheus.Metric) {
	sent := describe("peer_messages_total", "Messages that this node sent to other nodes, by their main purpose.", "purpose")
	for purpose, count := range s.Envelopes {
		out <- prometheus.MustNewConstMetric(sent, prometheus.CounterValue, float64(count), wire.Purpose(purpose).String())
	}
}

func (s *scrape) collectHealth(out chan<- prometheus.Metric) {
	heldUp := describe("held_up_ratio", "The share of this node's time, packets or pings that a cause has lately held up.", "cause")
	sick := describe("sick", "1 while a cause makes this node much worse than its peers, so that it hands its leaderships over.", "cause")
	for cause := range peers.Causes {
		out <- gauge(heldUp, s.HeldUp[cause].Ratio(), cause.String())
		out <- gauge(sick, float64(bit(s.Sick[cause])), cause.String())
	}
}

func (s *scrape) collectRoom(out chan<- prometheus.Metric) {
	out <- gauge(describe("disk_free_bytes", "Room that is left on the data folder's file system."), float64(s.Space.Free))
	out <- gauge(describe("disk_reserve_bytes", "The room that is kept for work under way."), float64(s.Space.Reserve))
	out <- gauge(describe("disk_short", "1 while the disk is below its reserve, or refuses writes for lack of room."), float64(bit(s.Room >= room.Short)))
}

func (s *scrape) collectWaiting(out chan<- prometheus.Metric) {
	byState := describe("claims_waiting", "Claims that are unresolved or DUPLICATE, at the leaders here.", "state")
	for _, state := range waitingStates {
		out <- gauge(byState, float64(s.Claims[state]), strings.ToLower(strings.TrimPrefix(state.String(), "CLAIM_STATE_")))
	}
	out <- gauge(describe("effects_unfounded", "Effects here that are unfounded, or have another loose end."), float64(s.Claims[v1.ClaimState_CLAIM_STATE_COMMITTED]))
	out <- gauge(describe("effects_pending", "Effects here whose result is still to come."), float64(s.PendingEffects))
	out <- gauge(describe("calls_hanging", "Calls here that have run for over a minute."), float64(s.Claims[v1.ClaimState_CLAIM_STATE_CLAIMED]))
	var oldest time.Duration
	for p, b := range s.backlogs {
		oldest = max(oldest, b.Oldest)
		level := func(name, help string, value float64) {
			out <- gauge(describe("provider_"+name, help, "ledger_namespace", "provider"), value, p.Namespace, p.Name)
		}
		level("claims_waiting", "The provider's waiting claims, at the leaders here.", float64(b.Claims))
		level("oldest_claim_seconds", "How long the oldest of the provider's waiting claims has been in its state.", b.Oldest.Seconds())
		level("outage_seconds", "How long the provider's new claims have had to wait, because its calls were failing.", b.Outage.Seconds())
		level("failed_calls", "How many more of the provider's calls have lately failed than not, and are still in doubt.", float64(b.FailedCalls))
		level("chores_queued", "Chores that are due, if the provider's queue is here.", float64(b.Chores))
		level("chores_unattended", "Those chores, while no worker holds a batch of their provider's, or has taken one in the last minute.", float64(b.Unattended))
		level("batches_out", "Batches of chores that workers hold.", float64(b.BatchesOut))
		level("batches_limit", "Most batches out at once, at present.", float64(b.Limit))
	}
	out <- gauge(describe("oldest_claim_seconds", "How long the oldest waiting claim here has been in its state."), oldest.Seconds())
}

func (s *scrape) collectDamage(out chan<- prometheus.Metric) {
	found := describe("damage_found_total", "Damaged files that the scrub, a read or a start has found in this data folder.")
	out <- prometheus.MustNewConstMetric(found, prometheus.CounterValue, float64(s.DamageFound))
	out <- gauge(describe("holes", "Ranges of keys here that wait to be mended from other replicas."), float64(s.Holes))
	out <- gauge(describe("data_set_aside", "1 while this node keeps a log and a state that it could not use."), float64(bit(s.SetAside)))
	out <- gauge(describe("scrub_progress_ratio", "How much of its present pass the scrub has read."), s.ScrubProgress)
	out <- gauge(describe("scrub_finished_timestamp_seconds", "When the scrub last finished a pass, or 0."), float64(s.ScrubFinishedAtMs)/1e3)
	out <- gauge(describe("erasure_owed_seconds", "How long the oldest deleted payload has waited to leave this node's files, or 0."), s.ErasureAge.Seconds())
	out <- gauge(describe("erase_within_seconds", "The longest that it should wait."), s.EraseWithin.Seconds())
}

func gauge(d *prometheus.Desc, value float64, labels ...string) prometheus.Metric {
	return prometheus.MustNewConstMetric(d, prometheus.GaugeValue, value, labels...)
}

func histogram(d *prometheus.Desc, h *tally.Histogram, labels ...string) prometheus.Metric {
	buckets, count := make(map[float64]uint64, tally.Buckets), uint64(0)
	for i := range tally.Buckets {
		count += h.Counts[i]
		buckets[float64(tally.Bound(i).Microseconds())/1e6] = count
	}
	return prometheus.MustNewConstHistogram(d, count+h.Counts[tally.Buckets], h.Seconds, buckets, labels...)
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}
