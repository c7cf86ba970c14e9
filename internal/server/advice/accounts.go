package advice

import (
	"fmt"

	v1 "intentledger/api/intentledger/v1"
)

var periodWords = map[v1.Period]string{v1.Period_PERIOD_DAY: " today", v1.Period_PERIOD_WEEK: " this week", v1.Period_PERIOD_MONTH: " this month"}

// AtAccount is the headline of a refusal that has an account or a holder.
func AtAccount(r *v1.Refusal) string {
	if a := r.Account; a != nil {
		next := "Choose something cheaper, or tell the user. Only an operator can raise the limit."
		if r.MayPass {
			next = "Other requests that are under way may leave more. Try again later."
		}
		return fmt.Sprintf("Not done: it is over the limit of %s, which other requests share. What is left%s is %d, in minor units of %s. %s",
			asData(a.Name), periodWords[a.Period], max(a.Limit-a.Used, 0), asData(a.Currency), next)
	}
	span := ""
	if r.Holder.From != nil {
		from, to := SpanEnds(*r.Holder.From, r.Holder.GetTo())
		span = " from " + from + " to " + to
	}
	if r.MayPass {
		return fmt.Sprintf("Not done: another request, %s, may be arranging the same%s, and its outcome is not known yet. "+
			"Do not try an alternative; try again later.", asData(r.Holder.Task), span)
	}
	return fmt.Sprintf("Not done: another request, %s, has already arranged the same%s. You cannot change that from here. "+
		"Ask only for what it leaves open, or tell the user.", asData(r.Holder.Task), span)
}
