package wire

import v1 "intentledger/api/intentledger/v1"

// An AnswerRoom holds the usual answer to one operation of a step, which is garbage once it has been encoded.
// It has each part once. When that is taken, or the room is nil, its methods allocate.
type AnswerRoom struct {
	begin  part[beginAnswer]
	claim  part[claimAnswer]
	commit part[commitAnswer]
	mark   part[markAnswer]
	finish part[finishAnswer]
	shown  part[v1.Claim]
	intent part[v1.Intent]
	span   part[v1.Span]
}

type beginAnswer struct {
	result   v1.Result
	kind     v1.Result_Begin
	response v1.BeginResponse
	attempt  v1.Attempt
}

type claimAnswer struct {
	result   v1.Result
	kind     v1.Result_Claim
	response v1.ClaimResponse
}

type commitAnswer struct {
	result   v1.Result
	kind     v1.Result_Commit
	response v1.CommitResponse
}

type markAnswer struct {
	result   v1.Result
	kind     v1.Result_Mark
	response v1.MarkResponse
}

type finishAnswer struct {
	result   v1.Result
	kind     v1.Result_Finish
	response v1.FinishResponse
}

type part[T any] struct {
	taken bool
	value T
}

func (p *part[T]) take() *T {
	if p.taken {
		return new(T)
	}
	p.taken = true
	return &p.value
}

func (p *part[T]) clear() {
	if p.taken {
		*p = part[T]{}
	}
}

// noRoom stands in for nil. Nothing writes to it.
var noRoom = AnswerRoom{
	begin: part[beginAnswer]{taken: true}, claim: part[claimAnswer]{taken: true}, commit: part[commitAnswer]{taken: true},
	mark: part[markAnswer]{taken: true}, finish: part[finishAnswer]{taken: true},
	shown: part[v1.Claim]{taken: true}, intent: part[v1.Intent]{taken: true}, span: part[v1.Span]{taken: true},
}

func (r *AnswerRoom) orNone() *AnswerRoom {
	if r == nil {
		return &noRoom
	}
	return r
}

// Begin returns a result with an empty BeginResponse, and an attempt to which that may point.
func (r *AnswerRoom) Begin() (*v1.Result, *v1.Attempt) {
	a := r.orNone().begin.take()
	a.result.Response, a.kind.Begin = &a.kind, &a.response
	return &a.result, &a.attempt
}

// Claim returns a result with an empty ClaimResponse.
func (r *AnswerRoom) Claim() *v1.Result {
	a := r.orNone().claim.take()
	a.result.Response, a.kind.Claim = &a.kind, &a.response
	return &a.result
}

// Commit returns a result with an empty CommitResponse.
func (r *AnswerRoom) Commit() *v1.Result {
	a := r.orNone().commit.take()
	a.result.Response, a.kind.Commit = &a.kind, &a.response
	return &a.result
}

// Mark returns a result with an empty MarkResponse.
func (r *AnswerRoom) Mark() *v1.Result {
	a := r.orNone().mark.take()
	a.result.Response, a.kind.Mark = &a.kind, &a.response
	return &a.result
}

// Finish returns a result with an empty FinishResponse.
func (r *AnswerRoom) Finish() *v1.Result {
	a := r.orNone().finish.take()
	a.result.Response, a.kind.Finish = &a.kind, &a.response
	return &a.result
}

// Shown returns a claim with an empty intent, which may have an empty span.
func (r *AnswerRoom) Shown(spanned bool) *v1.Claim {
	r = r.orNone()
	shown := r.shown.take()
	shown.Intent = r.intent.take()
	if spanned {
		shown.Intent.Span = r.span.take()
	}
	return shown
}

// Clear ends the use of all that the room has given out.
func (r *AnswerRoom) Clear() {
	r.begin.clear()
	r.claim.clear()
	r.commit.clear()
	r.mark.clear()
	r.finish.clear()
	r.shown.clear()
	r.intent.clear()
	r.span.clear()
}

// Vacant returns the room if nothing has been taken since its last Clear, and otherwise a new one. What was taken then stays valid.
func (r *AnswerRoom) Vacant() *AnswerRoom {
	if r == nil || r.begin.taken || r.claim.taken || r.commit.taken || r.mark.taken || r.finish.taken || r.shown.taken {
		return new(AnswerRoom)
	}
	return r
}
