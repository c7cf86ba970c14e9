package core

// A Slot is a kind of effect, for a subject, over the span [From, To). An empty subject stands for all.
type Slot struct {
	Kind, Subject string
	From, To      int64
}

// Overlaps reports whether effects in the two slots would double each other.
func (s Slot) Overlaps(o Slot) bool {
	return s.From < o.To && o.From < s.To && s.Kind == o.Kind &&
		(s.Subject == o.Subject || s.Subject == "" || o.Subject == "")
}

// A Claim is what the core knows of one.
type Claim struct {
	ID    ID
	Slot  Slot
	State State
	Base  ID // The effect whose place it takes, by replacing, swapping or amending it.
}

// firstIn returns the first of some claims that overlaps c and is in its way, or nil.
func (c *Claim) firstIn(others []Claim, inTheWay func(*Claim) bool) *Claim {
	for i := range others {
		if o := &others[i]; o.ID != c.ID && o.State.Holds() && o.Slot.Overlaps(c.Slot) && inTheWay(o) {
			return o
		}
	}
	return nil
}
