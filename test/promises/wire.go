package main

import (
	"encoding/json"
	"time"
)

// The JSON of the API, written out here so that the check depends on no logic of the product.
// One request type and one reply type have the fields of every method.

type attempt struct {
	Task  string `json:"task"`
	Step  string `json:"step"`
	Epoch int    `json:"epoch,string"`
}

type span struct {
	From int `json:"from,string"`
	To   int `json:"to,string"`
}

type intent struct {
	Kind    string `json:"kind"`
	Subject string `json:"subject,omitempty"`
	Span    span   `json:"span,omitzero"`
}

type decision struct {
	Key   string `json:"key"`
	Value []byte `json:"value"`
	Epoch int    `json:"epoch,string,omitempty"`
}

type finding struct {
	Task     string `json:"task"`
	Token    string `json:"token"`
	ChoreID  string `json:"choreId,omitempty"`
	Outcome  string `json:"outcome"`
	Receipt  []byte `json:"receipt,omitempty"`
	Amount   int    `json:"amount,string,omitempty"`
	Manual   bool   `json:"manual,omitempty"`
	Note     string `json:"note,omitempty"`
	Corrects []byte `json:"corrects,omitempty"`
	Pending  bool   `json:"pending,omitempty"`
}

type follows struct {
	Token string `json:"token"`
	How   string `json:"how"`
	Seq   int    `json:"seq,string,omitempty"`
}

type need struct {
	Token string `json:"token"`
}

type rebase struct {
	Needs []need `json:"needs"`
}

type planned struct {
	Intent intent `json:"intent"`
	Budget string `json:"budget,omitempty"`
	Amount int    `json:"amount,omitempty"`
}

type dryRun struct {
	Cancelled []string  `json:"cancelled,omitempty"`
	Beside    []planned `json:"beside,omitempty"`
}

type request struct {
	Task            string         `json:"task,omitempty"`
	Step            string         `json:"step,omitempty"`
	AttemptID       string         `json:"attemptId,omitempty"`
	LeaseMs         int            `json:"leaseMs,omitempty"`
	Takeover        bool           `json:"takeover,omitempty"`
	WaitMs          int            `json:"waitMs,omitempty"`
	Rank            int            `json:"rank,omitempty"`
	Attempt         attempt        `json:"attempt,omitzero"`
	Decision        decision       `json:"decision,omitzero"`
	Decisions       []decision     `json:"decisions,omitempty"`
	Revise          bool           `json:"revise,omitempty"`
	Result          []byte         `json:"result,omitempty"`
	ClaimID         string         `json:"claimId,omitempty"`
	Intent          intent         `json:"intent,omitzero"`
	Provider        string         `json:"provider,omitempty"`
	Request         []byte         `json:"request,omitempty"`
	Budget          string         `json:"budget,omitempty"`
	Amount          int            `json:"amount,omitempty"`
	Token           string         `json:"token,omitempty"`
	Receipt         []byte         `json:"receipt,omitempty"`
	Finish          bool           `json:"finish,omitempty"`
	Declined        bool           `json:"declined,omitempty"`
	Resolution      string         `json:"resolution,omitempty"`
	Provisional     bool           `json:"provisional,omitempty"`
	Seq             int            `json:"seq,omitempty"`
	Budgets         map[string]int `json:"budgets,omitempty"`
	Gate            string         `json:"gate,omitempty"`
	SettingsVersion int            `json:"settingsVersion,omitempty"`
	AfterSeq        int            `json:"afterSeq,omitempty"`
	Limit           int            `json:"limit,omitempty"`
	Findings        []finding      `json:"findings,omitempty"`
	Name            string         `json:"name,omitempty"`
	LateCallBoundMs int            `json:"lateCallBoundMs,omitempty"`
	ChoreTimeoutMs  int            `json:"choreTimeoutMs,omitempty"`
	Capacity        int            `json:"capacity,omitempty"`
	Reopen          int            `json:"reopen,omitempty"`
	Strict          bool           `json:"strict,omitempty"`
	Dry             *dryRun        `json:"dry,omitempty"`
	Read            bool           `json:"read,omitempty"`
	NeedsToken      bool           `json:"needsToken,omitempty"`
	Cancel          bool           `json:"cancel,omitempty"`
	Note            string         `json:"note,omitempty"`
	Needs           []need         `json:"needs,omitempty"`
	CancelOnLoss    bool           `json:"cancelOnLoss,omitempty"`
	Follows         follows        `json:"follows,omitzero"`
	Terms           terms          `json:"terms,omitzero"`
	Rebase          rebase         `json:"rebase,omitzero"`
	Claims          []request      `json:"claims,omitempty"`
	Pending         bool           `json:"pending,omitempty"`
	Outcome         string         `json:"outcome,omitempty"`
	HeedsSearchOnly bool           `json:"heedsSearchOnly,omitempty"`
}

const addition = "PURPOSE_ADD"

type terms struct {
	Purpose  string `json:"purpose,omitempty"`
	Currency string `json:"currency,omitempty"`
	Key      string `json:"key,omitempty"`
	Of       string `json:"of,omitempty"`
}

type claim struct {
	Token       string  `json:"token"`
	Task        string  `json:"task"`
	Step        string  `json:"step"`
	Epoch       int     `json:"epoch,string"`
	Intent      intent  `json:"intent"`
	Fence       int     `json:"fence,string"`
	State       string  `json:"state"`
	Provider    string  `json:"provider"`
	Request     []byte  `json:"request"`
	Receipt     []byte  `json:"receipt,omitempty"`
	Budget      string  `json:"budget,omitempty"`
	Amount      int     `json:"amount,string"`
	CommitSeq   int     `json:"commitSeq,string,omitempty"`
	CommitEpoch int     `json:"commitEpoch,string,omitempty"`
	Pending     bool    `json:"pending,omitempty"`
	Unfounded   bool    `json:"unfounded,omitempty"`
	Follows     follows `json:"follows,omitzero"`
	Amended     []need  `json:"amended,omitempty"`
}

// underWay is false for a claim that is in a task's open ones only for a person to see.
func (c claim) underWay() bool {
	return c.State != duplicate && c.State != committed && c.State != compensated && c.State != void
}

type budget struct {
	Name     string `json:"name"`
	Limit    int    `json:"limit,string"`
	Reserved int    `json:"reserved,string"`
	Spent    int    `json:"spent,string"`
}

type effect struct {
	Seq   int   `json:"seq,string"`
	Claim claim `json:"claim"`
}

type chore struct {
	ID    string `json:"id"`
	Kind  string `json:"kind"`
	Claim claim  `json:"claim"`
}

type reply struct {
	Attempt         attempt           `json:"attempt,omitzero"`
	Done            bool              `json:"done,omitempty"`
	Result          []byte            `json:"result,omitempty"`
	Decision        decision          `json:"decision,omitzero"`
	Decisions       []decision        `json:"decisions,omitempty"`
	Inherited       []claim           `json:"inherited,omitempty"`
	Granted         bool              `json:"granted,omitempty"`
	Claim           claim             `json:"claim,omitzero"`
	NeedsToken      bool              `json:"needsToken,omitempty"`
	Differs         bool              `json:"differs,omitempty"`
	Finish          int               `json:"finish,omitempty"`      // Of an UNDONE refusal, as Result may be.
	RefusedOver     []string          `json:"refusedOver,omitempty"` // The tokens of a refusal's claims.
	Finished        bool              `json:"finished,omitempty"`
	SettingsVersion int               `json:"settingsVersion,string,omitempty"`
	Budgets         []budget          `json:"budgets,omitempty"`
	Open            []claim           `json:"open,omitempty"`
	Effects         []effect          `json:"effects,omitempty"`
	More            bool              `json:"more,omitempty"`
	Chores          []chore           `json:"chores,omitempty"`
	Claims          []claim           `json:"claims,omitempty"`
	Needs           []claim           `json:"needs,omitempty"`
	Totals          map[string]string `json:"totals,omitempty"`
	Members         []reply           `json:"members,omitempty"` // The claims of ClaimAll.
}

// readReply takes the JSON of a response.
func (e *event) readReply(body []byte) error {
	if e.Method != "ClaimAll" {
		return json.Unmarshal(body, &e.Reply)
	}
	var group struct{ Claims []reply }
	err := json.Unmarshal(body, &group)
	e.Reply.Members = group.Claims
	return err
}

// everyClaim returns the claims that the reply shows, wherever they are.
func (r *reply) everyClaim() (all []*claim) {
	if r.Claim.Token != "" {
		all = append(all, &r.Claim)
	}
	for _, list := range [][]claim{r.Inherited, r.Open, r.Claims} {
		for i := range list {
			all = append(all, &list[i])
		}
	}
	for i := range r.Effects {
		all = append(all, &r.Effects[i].Claim)
	}
	for i := range r.Members {
		all = append(all, &r.Members[i].Claim)
	}
	for i := range r.Chores {
		all = append(all, &r.Chores[i].Claim)
	}
	return all
}

// An event is one line of the history: one request with its answer, or one action of a provider.
type event struct {
	Task     string        `json:"task"`
	Method   string        `json:"method"`
	Node     string        `json:"node,omitempty"`
	Streamed bool          `json:"streamed,omitempty"`
	Sent     time.Duration `json:"sent"` // Since the start, on this process's monotonic clock.
	Answered time.Duration `json:"answered"`
	Request  request       `json:"request,omitzero"`
	Outcome  string        `json:"outcome"` // ok, unknown, a refusal's reason, or an error's code.
	Message  string        `json:"message,omitempty"`
	Reply    reply         `json:"reply,omitzero"`
}

const (
	ok      = "ok"
	unknown = "unknown"            // The request may take effect at any time after it was sent, or never.
	shed    = "resource_exhausted" // It is sent again like an unknown one, but this copy must have no effect.

	malformed = "malformed"

	// Methods of events that are not requests. Reply.Claim says which call they are about.
	providerActed     = "ProviderActed"
	providerUndid     = "ProviderUndid"
	providerConfirmed = "ProviderConfirmed"
	providerEnded     = "ProviderEnded"
	toolNeverRead     = "ToolNeverRead" // It was given up, with its token unread and that acknowledged.
	taskNeverEnded    = "TaskNeverEnded"
)

const (
	claimed     = "CLAIM_STATE_CLAIMED"
	inDoubt     = "CLAIM_STATE_IN_DOUBT"
	found       = "CLAIM_STATE_FOUND"
	committed   = "CLAIM_STATE_COMMITTED"
	cancelling  = "CLAIM_STATE_CANCELLING"
	compensated = "CLAIM_STATE_COMPENSATED"
	void        = "CLAIM_STATE_VOID"
	stray       = "CLAIM_STATE_STRAY"
	duplicate   = "CLAIM_STATE_DUPLICATE"

	exists    = "OUTCOME_EXISTS"
	barred    = "OUTCOME_BARRED"
	absent    = "OUTCOME_ABSENT"
	cancelled = "OUTCOME_CANCELLED"
	kept      = "OUTCOME_KEPT"

	adopt  = "RESOLUTION_ADOPT"
	cancel = "RESOLUTION_CANCEL"

	replace = "SUCCESSION_REPLACE"
	swap    = "SUCCESSION_SWAP"
	amend   = "SUCCESSION_AMEND"

	reportConfirmed = "REPORT_CONFIRMED"
	reportEnded     = "REPORT_ENDED"
)
