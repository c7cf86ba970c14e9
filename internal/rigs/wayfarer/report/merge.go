package report

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Shard is one generator's part in a run. It is zero for a whole run.
type Shard struct {
	Index int `json:"index"`
	Of    int `json:"of"`
}

func (s Shard) String() string { return fmt.Sprint(s.Index, "/", s.Of) }

// Merge joins the reports of all of a run's shards. It passes only if each of them did.
func Merge(shards []*Report) (*Report, error) {
	if err := checkShards(shards); err != nil {
		return nil, err
	}
	sums, err := sumHistograms(shards)
	if err != nil {
		return nil, err
	}
	first := shards[0]
	all := &Report{
		Workload: first.Workload, Seed: first.Seed, Scale: first.Scale, Unprotected: first.Unprotected,
		WarmupS: first.WarmupS, DurationS: first.DurationS, StartedAt: first.StartedAt, Passed: true,
		Failures: []string{}, Violations: []string{}, Notes: []string{fmt.Sprintf("merged from %d generators", len(shards))},
		Shapes: maps.Clone(first.Shapes), Audit: map[string]int64{}, Generator: Generator{KeptUp: true}, Events: []*Event{},
	}
	for _, e := range first.Events {
		all.Events = append(all.Events, &Event{Do: e.Do, AtS: e.AtS, ForS: e.ForS, Nodes: e.Nodes})
	}
	for _, r := range shards {
		all.add(r)
	}
	all.eachWaits(true, func(name string, w *Waits) {
		if *w = (Waits{}); sums[name].Histogram != nil {
			*w = sums[name].waits()
		}
	})
	for _, e := range all.Events {
		if e.ResolvedP99S = e.Resolved.P99; e.ResolvedP99S < Infinite {
			e.ResolvedP99S = min(e.ResolvedP99S/1000, e.ResolvedAllS)
		}
	}
	all.explainTails()
	all.encodeHistograms()
	return all, nil
}

func checkShards(shards []*Report) error {
	if len(shards) == 0 {
		return errors.New("there are no reports")
	}
	first, seen := shards[0], map[int]bool{}
	for _, r := range shards {
		switch {
		case r.Shard.Index < 0 || r.Shard.Index >= r.Shard.Of:
			return errors.New("a report does not come from a run with --shard")
		case r.Shard.Of != first.Shard.Of || r.Workload != first.Workload || r.Seed != first.Seed || r.Scale != first.Scale ||
			r.DurationS != first.DurationS || len(r.Events) != len(first.Events) || !r.StartedAt.Equal(first.StartedAt):
			return fmt.Errorf("shards %v and %v are of different runs: the workload, --seed, --scale and --start-at must be the same", first.Shard, r.Shard)
		case seen[r.Shard.Index]:
			return fmt.Errorf("shard %v is given twice", r.Shard)
		case slices.Contains(r.Events, nil):
			return fmt.Errorf("shard %v has an empty event", r.Shard)
		}
		seen[r.Shard.Index] = true
	}
	for i := range first.Shard.Of {
		if !seen[i] {
			return fmt.Errorf("shard %v is missing, so its trips would go unaudited", Shard{i, first.Shard.Of})
		}
	}
	return nil
}

// blend is the mean of two means.
func blend[N int | int64 | float64](a float64, aCount N, b float64, bCount N) float64 {
	return (a*float64(aCount) + b*float64(bCount)) / float64(max(aCount+bCount, 1))
}

func (r *Report) add(s *Report) {
	r.Passed = r.Passed && s.Passed
	for _, failure := range s.Failures {
		r.Failures = append(r.Failures, fmt.Sprintf("shard %v: %s", s.Shard, failure))
	}
	r.Violations = append(r.Violations, s.Violations...)
	r.DrainedS = max(r.DrainedS, s.DrainedS)
	r.ProviderRequestsPerEffect = blend(r.ProviderRequestsPerEffect, r.EffectsBooked, s.ProviderRequestsPerEffect, s.EffectsBooked)
	r.ServerCPUPer1000 = blend(r.ServerCPUPer1000, r.EffectsPerS, s.ServerCPUPer1000, s.EffectsPerS) // At most one shard has measured the nodes.
	r.NodeRSSMiBMax = max(r.NodeRSSMiBMax, s.NodeRSSMiBMax)
	r.EffectsPerS += s.EffectsPerS
	r.LiveAttemptsMean += s.LiveAttemptsMean
	r.HealthyAttemptsFenced += s.HealthyAttemptsFenced
	r.ParkedSteps += s.ParkedSteps
	r.LateEffects += s.LateEffects
	r.MoneyLost += s.MoneyLost
	r.EffectsBooked += s.EffectsBooked
	r.PaidTrips += s.PaidTrips
	r.ListedTrips += s.ListedTrips
	r.Drawn.add(s.Drawn)
	for item, n := range s.Audit {
		r.Audit[item] += n
	}
	g := &r.Generator
	g.KeptUp, g.Cores, g.RSSMiBMax = g.KeptUp && s.Generator.KeptUp, g.Cores+s.Generator.Cores, max(g.RSSMiBMax, s.Generator.RSSMiBMax)
	g.StealPercent, g.Collections = max(g.StealPercent, s.Generator.StealPercent), append(g.Collections, s.Generator.Collections...)
	for i, second := range s.Series {
		if i == len(r.Series) {
			r.Series = append(r.Series, Second{AtS: second.AtS})
		}
		r.Series[i].Commits += second.Commits
		r.Series[i].LiveAttempts += second.LiveAttempts
		r.Series[i].Orphans += second.Orphans
		r.Series[i].NodeCores += second.NodeCores
		r.Series[i].NodeRSSMiB += second.NodeRSSMiB
		r.Series[i].StealPercent = max(r.Series[i].StealPercent, second.StealPercent)
	}
	for i, e := range s.Events {
		r.Events[i].add(e)
	}
}

func (d *Drawn) add(s Drawn) {
	d.Crashes += s.Crashes
	d.Pauses += s.Pauses
	d.Holds += s.Holds
	d.Captures += s.Captures
	d.Refunds += s.Refunds
	d.Swapped += s.Swapped
	d.Amended += s.Amended
	d.Unfounded += s.Unfounded
	d.Ended += s.Ended
	d.Assumed += s.Assumed
	d.Adopted += s.Adopted
	d.Compensated += s.Compensated
	d.Voided += s.Voided
	d.FencedCommits += s.FencedCommits
	d.Redelivered += s.Redelivered
	d.OverBudget += s.OverBudget
	d.HeldByOthers += s.HeldByOthers
}

func (e *Event) add(s *Event) {
	e.LateS = max(e.LateS, s.LateS)
	e.ChecksPerClaim = blend(e.ChecksPerClaim, e.Claims, s.ChecksPerClaim, s.Claims)
	e.Connections += s.Connections
	e.Workers += s.Workers
	e.Orphans += s.Orphans
	e.Claims += s.Claims
	e.ResolvedAllS, e.StepsDoneS = max(e.ResolvedAllS, s.ResolvedAllS), max(e.StepsDoneS, s.StepsDoneS)
	if s.Service == nil {
		return
	}
	if e.Service == nil {
		e.Service = new(Service)
	}
	e.Probes += s.Probes
	e.ServingAgainMs = max(e.ServingAgainMs, s.ServingAgainMs)
	if s.LongestProbeMs > e.LongestProbeMs {
		e.LongestProbeMs, e.LongestProbeS = s.LongestProbeMs, s.LongestProbeS
	}
}
