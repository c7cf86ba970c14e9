package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

const (
	// A preview that has not seen every task by then scales up what it has seen.
	previewFor     = 10 * time.Second
	previewsAtOnce = 4
)

// A sample is what a preview has seen of one partition.
type sample struct {
	partition         uint32
	first, next, last uint64 // Hashes.
	whole             bool
	pages             []*v1.PreviewRetentionResponse
}

func (s *sample) share() float64 {
	if s.whole {
		return 1
	}
	return float64(s.next-s.first) / float64(s.last-s.first)
}

func (s *sample) readPage(ctx context.Context, client *apiclient.Client, r *v1.Retention) error {
	return apiclient.Retry(ctx, func() error {
		page, err := client.Review.PreviewRetention(ctx, &v1.PreviewRetentionRequest{Retention: r, Partition: s.partition, FromHash: s.next})
		if err == nil {
			s.pages, s.next, s.whole = append(s.pages, page), page.NextHash, page.NextHash == 0
		}
		return err
	})
}

func previewRetention(ctx context.Context, client *apiclient.Client, r *v1.Retention) error {
	routes, err := client.Stream.GetRoutes(ctx, &v1.GetRoutesRequest{})
	if err != nil {
		return err
	}
	var samples []*sample
	last := uint64(math.MaxUint64)
	for _, route := range slices.Backward(routes.Routes) {
		samples, last = append(samples, &sample{partition: route.Partition, first: route.FirstHash, next: route.FirstHash, last: last}), route.FirstHash-1
	}
	for left, until := slices.Clone(samples), time.Now().Add(previewFor); len(left) > 0 && time.Now().Before(until); {
		var pages errgroup.Group
		pages.SetLimit(previewsAtOnce)
		for _, s := range left {
			pages.Go(func() error { return s.readPage(ctx, client, r) })
		}
		if err := pages.Wait(); err != nil {
			return err
		}
		left = slices.DeleteFunc(left, func(s *sample) bool { return s.whole })
	}
	printPreview(samples)
	return nil
}

func printPreview(samples []*sample) {
	var seen, due, recent, busy, own float64
	unknown := map[string]float64{}
	for _, s := range samples {
		seen += s.share()
		for _, page := range s.pages {
			scaled := func(count uint64) float64 { return float64(count) / s.share() }
			due, recent, busy, own = due+scaled(page.Due), recent+scaled(page.Recent), busy+scaled(page.Busy), own+scaled(page.OwnRetention)
			for kind, count := range page.UnknownSpans {
				unknown[kind] += scaled(count)
			}
		}
	}
	if seen < float64(len(samples)) {
		fmt.Printf("These counts are estimates, from %.2g%% of the tasks.\n", 100*seen/float64(len(samples)))
	}
	fmt.Printf("%.0f tasks would be closed and erased now.\n", due)
	kept := func(count float64, why string, args ...any) {
		if count > 0 {
			fmt.Printf("%.0f would be kept: %s.\n", count, fmt.Sprintf(why, args...))
		}
	}
	kept(recent, "they have changed within the period, or have a span that has not been over for that long")
	kept(busy, "something in them is open, pending, watched, held, listed, awaits approval or is exclusive with no end")
	kept(own, "they were closed with a retention of their own")
	for _, kind := range slices.Sorted(maps.Keys(unknown)) {
		kept(unknown[kind], "their spans of %q are not dates, so say what those count with --span", kind)
	}
}
