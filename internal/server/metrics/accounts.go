package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"intentledger/internal/server/tally"
)

func (s *scrape) collectAccounts(out chan<- prometheus.Metric) {
	out <- histogram(describe("account_wait_seconds", "Time that claims at the leaders here waited for their accounts' answers."), &s.Accounts.Waits)
	mails := describe("account_messages_total", "Messages that the leaders here sent to accounts.", "outcome")
	for i, outcome := range tally.MailOutcomes {
		out <- prometheus.MustNewConstMetric(mails, prometheus.CounterValue, float64(s.Accounts.Mails[i]), outcome)
	}
	overruns := describe("account_overruns_total", "Times that an account here went past its limit, or that two tasks came to hold one slot.")
	out <- prometheus.MustNewConstMetric(overruns, prometheus.CounterValue, float64(s.Accounts.Overruns))
	out <- gauge(describe("account_changes_open", "Tasks' changes that the accounts here count, and that are not final yet."), float64(s.AccountRows))
}
