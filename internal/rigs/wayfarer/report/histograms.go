package report

import (
	"fmt"
	"maps"
	"slices"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// eachWaits visits every summary that is merged, under its name in Histograms. Those of
// single seconds are many, so only a shard keeps their histograms.
func (r *Report) eachWaits(seconds bool, visit func(name string, w *Waits)) {
	visit("ledger_wait", &r.LedgerWait)
	visit("retry_ledger_wait", &r.RetryLedgerWait)
	visit("provider_wait", &r.ProviderWait)
	visit("read_wait", &r.ReadWait)
	visit("late_effects_stood", &r.LateEffectsStood)
	visit("generator.lateness", &r.Generator.Lateness)
	for _, name := range slices.Sorted(maps.Keys(r.Shapes)) {
		s := r.Shapes[name]
		visit("shapes."+name+".ledger_wait", &s.LedgerWait)
		visit("shapes."+name+".provider_wait", &s.ProviderWait)
		r.Shapes[name] = s
	}
	for i, e := range r.Events {
		at := fmt.Sprintf("events.%d.", i)
		visit(at+"ledger_wait_prior_30s", &e.LedgerWaitPrior)
		visit(at+"ledger_wait_next_30s", &e.LedgerWaitNext)
		visit(at+"provider_wait_prior_30s", &e.ProviderWaitPrior)
		visit(at+"provider_wait_next_30s", &e.ProviderWaitNext)
		visit(at+"lateness_next_30s", &e.LatenessNext)
		visit(at+"resolved", &e.Resolved)
	}
	for i := 0; seconds && i < len(r.Series); i++ {
		visit(fmt.Sprintf("series.%d.ledger_wait", i), &r.Series[i].LedgerWait)
		visit(fmt.Sprintf("series.%d.provider_wait", i), &r.Series[i].ProviderWait)
		visit(fmt.Sprintf("series.%d.ledger_wait_begun", i), &r.Series[i].BegunWait)
		visit(fmt.Sprintf("series.%d.lateness", i), &r.Series[i].Lateness)
	}
}

// encodeHistograms moves the histograms from behind the summaries into Histograms.
func (r *Report) encodeHistograms() {
	r.Histograms = map[string]string{}
	r.eachWaits(r.Shard.Of > 0, func(name string, w *Waits) {
		if w.Count == 0 {
			return
		}
		text, err := w.source.EncodeV2()
		if err != nil {
			panic(err)
		}
		r.Histograms[name], w.source = string(text), histogram{}
	})
}

// sumHistograms adds up the histograms of each name.
func sumHistograms(reports []*Report) (map[string]histogram, error) {
	sums := map[string]histogram{}
	for _, r := range reports {
		for name, text := range r.Histograms {
			h, err := hdr.Decode([]byte(text))
			if err != nil {
				return nil, fmt.Errorf("shard %v, histogram %q: %w", r.Shard, name, err)
			}
			if sum, ok := sums[name]; ok {
				sum.Merge(h)
			} else {
				sums[name] = histogram{h}
			}
		}
	}
	return sums, nil
}
