// Package report measures a run and presents it: as JSON, as text and as a plot.
// workloads/FORMAT.md defines the waits and rates. Times that end in _s are in seconds, and 1e308 means never.
package report

import "time"

// Report is the outcome of a run.
type Report struct {
	Workload    string   `json:"workload"`
	Seed        uint64   `json:"seed"`
	Scale       float64  `json:"scale"`
	Unprotected bool     `json:"unprotected"`
	WarmupS     float64  `json:"warmup_s"`
	DurationS   float64  `json:"duration_s"`
	DrainedS    float64  `json:"drained_s"`
	Passed      bool     `json:"passed"`
	Failures    []string `json:"failures"`
	Notes       []string `json:"notes"`

	Shard     Shard     `json:"shard,omitzero"`
	StartedAt time.Time `json:"started_at,omitzero"` // if it was set beforehand

	EffectsPerS               float64 `json:"effects_per_s"`                 // committed between the warm-up and the end, and never cancelled
	LiveAttemptsMean          float64 `json:"live_attempts_mean"`            // paused ones are not live
	ServerCPUPer1000          float64 `json:"server_cpu_s_per_1000_effects"` // of all nodes; 0 with --addr
	NodeRSSMiBMax             float64 `json:"node_rss_mib_max"`              // of any node; 0 with --addr
	HealthyAttemptsFenced     int64   `json:"healthy_attempts_fenced"`
	ParkedSteps               int64   `json:"parked_steps"`
	PaidTrips                 int64   `json:"paid_trips"`   // whose payment step was due
	ListedTrips               int64   `json:"listed_trips"` // whose money is wrong, as the ledger openly says
	LateEffects               int     `json:"late_effects"`
	MoneyLost                 int64   `json:"money_lost"`
	EffectsBooked             int64   `json:"effects_booked"`
	ProviderRequestsPerEffect float64 `json:"provider_requests_per_effect"`

	LedgerWait       Waits `json:"ledger_wait"`       // of first attempts, less the check of their own failed calls
	RetryLedgerWait  Waits `json:"retry_ledger_wait"` // with earlier attempts' checks and cancellations
	ProviderWait     Waits `json:"provider_wait"`
	ReadWait         Waits `json:"read_wait"`
	LateEffectsStood Waits `json:"late_effects_stood"`

	Slowest   []SlowSecond     `json:"slowest"`
	Shapes    map[string]Shape `json:"shapes"`
	Events    []*Event         `json:"events"`
	Drawn     Drawn            `json:"drawn"`
	Audit     map[string]int64 `json:"audit"`
	Generator Generator        `json:"generator"`

	Violations []string `json:"violations"`
	Series     []Second `json:"series"`
	// Histograms holds the main waits in microseconds, in HdrHistogram's compressed
	// encoding, so that the runs of several generators can be merged.
	Histograms map[string]string `json:"histograms"`
}

// Waits are in milliseconds.
type Waits struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
	Count int64   `json:"count"`

	source histogram
}

// Shape is the new work of one shape of trip.
type Shape struct {
	Gate         string `json:"gate"`
	LedgerWait   Waits  `json:"ledger_wait"`
	ProviderWait Waits  `json:"provider_wait"`
}

// Event is an event and what followed it.
type Event struct {
	Do    string  `json:"do"`
	AtS   float64 `json:"at_s"`
	ForS  float64 `json:"for_s,omitzero"`
	LateS float64 `json:"late_s"` // how long after AtS it began
	Nodes []int   `json:"nodes,omitzero"`
	// Connections is how many were reset.
	Connections int `json:"connections,omitzero"`

	LedgerWaitPrior   Waits `json:"ledger_wait_prior_30s"`
	LedgerWaitNext    Waits `json:"ledger_wait_next_30s"`
	ProviderWaitPrior Waits `json:"provider_wait_prior_30s"`
	ProviderWaitNext  Waits `json:"provider_wait_next_30s"`
	LatenessNext      Waits `json:"lateness_next_30s"` // the generator's

	SlowestNext []SlowSecond `json:"slowest_next_30s"`

	Recovery
	*Service
}

// Recovery follows the attempts that an orphan event crashed. It is zero for other events.
type Recovery struct {
	Workers                  int                `json:"workers,omitzero"` // that died
	Orphans                  int                `json:"orphans"`
	Claims                   int                `json:"claims"`
	ResolvedP99S             float64            `json:"resolved_p99_s"` // until they were seen committed, void or compensated
	ResolvedAllS             float64            `json:"resolved_all_s"`
	Resolved                 Waits              `json:"resolved,omitzero"`
	StepsDoneS               float64            `json:"steps_done_s"`
	ChecksPerClaim           float64            `json:"checks_per_claim"`
	ChecksPerClaimByProvider map[string]float64 `json:"checks_per_claim_by_provider,omitzero"`
}

// Service is what probes of every partition saw after a node event.
type Service struct {
	ServingAgainMs float64 `json:"serving_again_ms"` // until each had answered a linearizable read sent after the event
	LongestProbeMs float64 `json:"longest_probe_ms"` // until 10 s after the event's end
	LongestProbeS  float64 `json:"longest_probe_s"`  // when that was sent, after the event
	Probes         int     `json:"probes"`           // about 250 a second, so a short stop of one node among hundreds may be missed
}

// Drawn shows that the rare paths ran.
type Drawn struct {
	Crashes       int64 `json:"crashes"`
	Pauses        int64 `json:"pauses"`
	Adopted       int64 `json:"adopted"`
	Compensated   int64 `json:"compensated"`
	Voided        int64 `json:"voided"`
	FencedCommits int64 `json:"fenced_commits"`
	Redelivered   int64 `json:"redelivered"`
	OverBudget    int64 `json:"over_budget"`
	HeldByOthers  int64 `json:"held_by_others"`
	Holds         int64 `json:"holds"`
	Captures      int64 `json:"captures"`
	Refunds       int64 `json:"refunds"`
	Swapped       int64 `json:"swapped"`
	Amended       int64 `json:"amended"`
	Unfounded     int64 `json:"unfounded"` // finishes refused as that
	Ended         int64 `json:"ended"`     // pending effects that failed
	Assumed       int64 `json:"assumed"`
}

// Generator says whether the figures can be trusted.
type Generator struct {
	KeptUp    bool    `json:"kept_up"`  // its p99 lateness was within 100 ms
	Punctual  bool    `json:"punctual"` // within 10 ms, also in the 30 s after each event
	Lateness  Waits   `json:"lateness"`
	Cores     float64 `json:"cores"`
	RSSMiBMax float64 `json:"rss_mib_max"`
	// StealPercent is the share of this machine's time that its host gave to others.
	StealPercent float64      `json:"steal_percent"`
	Collections  []Collection `json:"collections,omitzero"`
}

// Collection is one of the generator's garbage collections.
type Collection struct {
	AtS  float64 `json:"at_s"`
	ForS float64 `json:"for_s"`
}

// Second is the second that ends at AtS.
type Second struct {
	AtS          int     `json:"at_s"`
	Commits      int64   `json:"commits"`
	LiveAttempts int64   `json:"live_attempts"`
	Orphans      int64   `json:"orphans"`
	NodeRSSMiB   float64 `json:"node_rss_mib"`
	NodeCores    float64 `json:"node_cores"`
	StealPercent float64 `json:"steal_percent"`
	Lateness     Waits   `json:"lateness"` // the generator's
	LedgerWait   Waits   `json:"ledger_wait"`
	ProviderWait Waits   `json:"provider_wait"`
	// BegunWait is of the ledger waits that began in this second, where the others ended in it.
	BegunWait Waits `json:"ledger_wait_begun"`
}
