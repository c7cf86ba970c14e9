package audit

import (
	"bufio"
	"encoding/json"
	"sync"
)

// history writes events as lines of JSON, for other checkers. A nil history writes nothing.
type history struct {
	opt *Options
	mu  sync.Mutex
	out *bufio.Writer // keeps its first error for flush
}

type line struct {
	Task     string       `json:"task"`
	What     string       `json:"what"`
	SinceNs  int64        `json:"since_ns,omitzero"`
	AtNs     int64        `json:"at_ns,omitzero"`
	Step     *Step        `json:"step,omitzero"`
	Epoch    uint64       `json:"epoch,omitzero"`
	Outcome  string       `json:"outcome,omitzero"`
	Token    Token        `json:"token,omitzero"`
	State    State        `json:"state,omitzero"`
	Seq      uint64       `json:"seq,omitzero"`
	Provider string       `json:"provider,omitzero"`
	Intent   *Intent      `json:"intent,omitzero"`
	Amount   int64        `json:"amount,omitzero"`
	Booking  uint64       `json:"booking,omitzero"`
	Sum      uint64       `json:"sum,omitzero,string"`
	Zombie   bool         `json:"zombie,omitzero"`
	Pending  bool         `json:"pending,omitzero"`
	Follows  Follows      `json:"follows,omitzero"`
	Money    Money        `json:"money,omitzero"`
	Entries  []MoneyEntry `json:"entries,omitzero"`
	Budget   int64        `json:"budget,omitzero"`
	List     []Entry      `json:"list,omitzero"`
	Open     []OpenClaim  `json:"open,omitzero"`
}

// MarshalText writes the step in a history.
func (s Step) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func newHistory(opt *Options) *history {
	return &history{opt: opt, out: bufio.NewWriterSize(opt.History, 1<<20)}
}

func (h *history) open(task uint32, budget int64) {
	if h != nil {
		h.write(task, line{What: "open", Budget: budget})
	}
}

func (h *history) final(task uint32, f *Final) {
	if h != nil {
		h.write(task, line{What: "close", AtNs: int64(f.At), Open: f.Open, Entries: f.Entries})
	}
}

func (h *history) event(task uint32, e *Event, list []Entry) {
	if h != nil {
		h.writeEvent(task, e, list)
	}
}

func (h *history) writeEvent(task uint32, e *Event, list []Entry) {
	l := line{
		What: e.What.String(), SinceNs: int64(e.Since), AtNs: int64(e.At), Epoch: e.Epoch, Token: e.Token, State: e.State,
		Seq: e.Seq, Amount: e.Amount, Booking: e.Booking, Sum: e.Sum, Zombie: e.Zombie, Pending: e.Pending, Follows: e.Follows, Money: e.Money,
	}
	asks := e.What == Claim || e.What == Wanted
	if e.What <= Inherited || e.Epoch > 0 {
		l.Step = new(e.Step)
	}
	if e.What >= Begin && e.What <= Finish || e.What == Called {
		l.Outcome = e.Outcome.String()
	}
	if e.What >= Booked || asks {
		l.Provider = h.opt.Providers[e.Provider].Name
	}
	if e.What == Booked || asks || e.Intent == Charge {
		l.Intent = new(e.Intent)
	}
	if e.What == read {
		l.Seq, l.List = 0, append([]Entry{}, list...)
	}
	h.write(task, l)
}

func (h *history) write(task uint32, l line) {
	l.Task = h.opt.TaskName(task)
	text, err := json.Marshal(l)
	if err != nil {
		panic(err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	_, _ = h.out.Write(append(text, '\n'))
}

func (h *history) flush() error {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.out.Flush()
}
