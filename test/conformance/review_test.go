package conformance

import (
	"fmt"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// settings returns what the cluster holds for a provider.
func (s *scenario) settings(provider string) fields {
	listed, err := s.review.ListProviders(s.t.Context(), &v1.ListProvidersRequest{})
	for _, p := range listed.GetProviders() {
		if p.Name == provider {
			return fields{"late_call_bound_ms": p.GetLateCallBoundMs(), "version": p.Version, "needs_token": p.NeedsToken}
		}
	}
	return fields{"error": fmt.Sprint("not listed: ", err)}
}

// listed checks that one claim waits at a provider, and that a person is shown its real age.
func (s *scenario) listed(provider string, atLeastMs int) (problem string) {
	list, err := s.review.ListWaiting(s.t.Context(), &v1.ListWaitingRequest{Provider: provider, MinAgeMs: uint64(atLeastMs)})
	if err != nil {
		return err.Error()
	}
	if len(list.Claims) != 1 {
		return fmt.Sprintf("%d claims have waited for %d ms, want 1", len(list.Claims), atLeastMs)
	}
	age, most := time.Duration(list.Claims[0].AgeMs)*time.Millisecond, time.Since(s.began)
	if age > most {
		return fmt.Sprintf("the claim is listed as %v old, in a scenario that began %v ago", age, most)
	}
	return ""
}

// account opens a limit in dollars, or else waits until as much of it is used as a line says.
func (s *scenario) account(name string, l line) (problem string) {
	if l.args["limit"] != nil {
		if _, err := s.review.SetAccount(s.t.Context(), &v1.SetAccountRequest{Name: name, Limit: int64(l.args.number("limit")), Currency: "usd"}); err != nil {
			return err.Error()
		}
		return ""
	}
	return eventually(func() string {
		got, err := s.review.GetAccount(s.t.Context(), &v1.GetAccountRequest{Name: name})
		if err != nil {
			return err.Error()
		}
		return fields{"used": got.Account.Used}.mismatch(l.want)
	})
}
