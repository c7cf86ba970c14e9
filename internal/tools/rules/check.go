package rules

import "time"

// Check says how the answers of a provider's check are read. What is sent depends on the protocol.
type Check struct {
	Exists      Matchers `json:"exists"`
	Absent      Matchers `json:"absent"`
	Barred      Matchers `json:"barred"`
	Pending     Matchers `json:"pending"`
	Confirmed   Matchers `json:"confirmed"`
	Ended       Matchers `json:"ended"`
	Result      string   `json:"result"`
	KeyLifetime Duration `json:"key_lifetime"`
	// Unique is the owner's word that the search goes by a field which no two effects share, in place of the token.
	Unique bool `json:"unique"`
}

// Repeats reports whether the check sends the call again.
func (k *Check) Repeats() bool { return k.KeyLifetime.Duration > 0 }

// NeedsToken reports whether the provider is idempotent or fencing.
func (k *Check) NeedsToken() bool { return k.Repeats() || k.Barred != nil }

// Fences reports whether the check bars tokens, and never repeats a call.
func (k *Check) Fences() bool { return k.Barred != nil && !k.Repeats() }

// CanGoWithoutToken reports whether the check finds a call that carried none.
func (k *Check) CanGoWithoutToken() bool { return k.Unique && !k.NeedsToken() }

// Lists returns the matchers by their keys.
func (k *Check) Lists() map[string]Matchers {
	return map[string]Matchers{"exists": k.Exists, "absent": k.Absent, "barred": k.Barred, "pending": k.Pending, "confirmed": k.Confirmed, "ended": k.Ended}
}

// A Search is the request of a check, as far as the rules care.
type Search struct {
	Given           bool
	Refs            Template
	Key, ContentKey string // In the file: that which names the request, and that which holds its placeholders.
}

// Validate takes the check's key in the file.
func (k *Check) Validate(m *Mistakes, key string, s Search) {
	k.Exists.Validate(m, key+".exists")
	k.Absent.ValidateNegative(m, key+".absent")
	k.Barred.ValidateNegative(m, key+".barred")
	k.Pending.Validate(m, key+".pending")
	k.Confirmed.Validate(m, key+".confirmed")
	k.Ended.ValidateNegative(m, key+".ended")
	m.Add(k.Pending != nil && k.Confirmed == nil, key+".confirmed", `is needed with pending, to say which record is final, such as [{"path": "status", "equals": "paid"}]`)
	m.Add(k.Repeats() && k.KeyLifetime.Duration < 10*time.Minute, key+".key_lifetime", "must be at least 10m, since repeats stop 5m or more before its end")
	if !s.Given {
		readsSearch := k.Exists != nil || k.Absent != nil || k.Pending != nil || k.Confirmed != nil || k.Ended != nil || k.Result != "" || k.Unique
		m.Add(!k.Repeats() || s.Refs != nil || readsSearch, key+"."+s.Key, "is needed, unless the check has only key_lifetime and barred")
		return
	}
	content := key + "." + s.ContentKey
	m.Add(!k.Unique && !s.Refs.Uses(FromToken), content, `must pass {token}; to search by a field of the call that no two effects share, add "unique": true`)
	m.Add(k.Unique && !s.Refs.Uses(FromArgs, FromBody, FromQuery, FromPath, FromHeader), content, "must pass the field of the call that is unique")
	m.Add(k.Unique && k.Fences(), key+".unique", "cannot bar a call, since its retry would have the same value; give absent")
	m.Add(s.Refs.Uses(FromResult), content, "a call in doubt has no {result.FIELD}")
	m.Add(s.Refs.Uses(FromCancelKey), content, "{cancel_key} is only for a cancel")
	m.Add(k.Exists == nil, key+".exists", "is needed, to say which answer shows the effect")
	m.Add(!k.Repeats() && (k.Absent == nil) == (k.Barred == nil), key, "give either absent (it searches) or barred (it also refuses the token for good)")
}

// Cancel says how the answers of a cancellation are read.
type Cancel struct {
	Cancelled Matchers `json:"cancelled"`
	Kept      Matchers `json:"kept"`
}

// Validate takes the cancel's key in the file, and its placeholders with theirs.
func (u *Cancel) Validate(m *Mistakes, key, contentKey string, refs Template) {
	m.Add(!refs.Uses(FromToken, FromResult), key+"."+contentKey, "must name the effect, by {token} or {result.FIELD}")
	m.Add(u.Cancelled == nil, key+".cancelled", "is needed, and must match the answer to a repeat too")
	u.Cancelled.Validate(m, key+".cancelled")
	u.Kept.ValidateNegative(m, key+".kept")
}
