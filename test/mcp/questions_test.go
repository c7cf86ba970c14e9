package mcp

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// confirmFirst makes a tool ask the user before it acts, and ignore the cancellation of its call.
// The channel gets nil for each call that was confirmed, and otherwise why it was not.
func (w *world) confirmFirst(name string) <-chan error {
	outcomes := make(chan error, 64)
	w.Server.AddReceivingMiddleware(func(next mcp.MethodHandler) mcp.MethodHandler {
		return func(ctx context.Context, method string, req mcp.Request) (mcp.Result, error) {
			call, isCall := req.(*mcp.CallToolRequest)
			if !isCall || call.Params.Name != name {
				return next(ctx, method, req)
			}
			// Without the call's context the question has a stream of its own, which outlasts the call.
			reply, err := call.Session.Elicit(w.Context(), &mcp.ElicitParams{Message: "Go ahead?"})
			if err == nil && reply.Action != "accept" {
				err = fmt.Errorf("the user chose to %s", reply.Action)
			}
			var result mcp.Result
			if err == nil {
				result, err = next(context.WithoutCancel(ctx), method, req)
			}
			outcomes <- err
			return result, err
		}
	})
	return outcomes
}

// userAccepts has the agent accept each question once ready is closed, and counts the questions.
func (w *world) userAccepts(ready <-chan struct{}) *atomic.Int32 {
	asked := new(atomic.Int32)
	w.client = &mcp.ClientOptions{ElicitationHandler: func(context.Context, *mcp.ElicitRequest) (*mcp.ElicitResult, error) {
		asked.Add(1)
		select {
		case <-ready:
		case <-w.Context().Done():
		}
		return &mcp.ElicitResult{Action: "accept"}, nil
	}}
	return asked
}

func atOnce() <-chan struct{} {
	ready := make(chan struct{})
	close(ready)
	return ready
}

func (w *world) expectUnconfirmed(outcomes <-chan error) {
	w.Helper()
	select {
	case err := <-outcomes:
		if err == nil {
			w.Error("the tool was told to go ahead")
		}
	case <-time.After(time.Minute):
		w.Error("the tool's question was never answered")
	}
}

func questionInACall(w *world) {
	w.set("pass", `["elicitation"]`)
	outcomes, asked := w.confirmFirst("harbour_book"), w.userAccepts(atOnce())
	a := w.start()
	a.expect(harbour("Quayside"), `ok: .*"id":"B1"`)
	a.expect(harbour("Quayside"), repeated)
	a.expect(summit("Alpine"), instead)
	w.holds("Quayside")
	if len(outcomes) != 1 || asked.Load() != 1 {
		w.Errorf("the tool was called %d times, and the user asked %d times", len(outcomes), asked.Load())
	}
}

func noQuestionByDefault(w *world) {
	w.protocol = "2025-11-25"
	outcomes, asked := w.confirmFirst("search_hotels"), w.userAccepts(atOnce())
	w.start().expect(tool("search_hotels"), `broken`)
	w.expectUnconfirmed(outcomes)
	if asked.Load() != 0 {
		w.Error("the user was asked")
	}
}

// The user says yes only after the call has timed out, its slot was freed, and a retry has booked elsewhere.
func lateAnswer(w *world) {
	w.set("pass", `["elicitation"]`)
	w.set("timeout", `"3s"`)
	w.set("providers.harbour.late_call_bound", `"1s"`)
	ready := make(chan struct{})
	outcomes, asked := w.confirmFirst("harbour_book"), w.userAccepts(ready)
	a := w.start()
	a.expect(harbour("Quayside"), `error: Not done: .*had no effect`)
	a.expect(summit("Alpine"), `ok`)
	close(ready)
	w.expectUnconfirmed(outcomes)
	w.holds("Alpine")
	if asked.Load() != 1 {
		w.Errorf("the user was asked %d times", asked.Load())
	}
}

// Any proxy may be given the chore, so its user may know nothing of the task.
func choreAsks(w *world) {
	w.set("pass", `["elicitation"]`)
	w.set("wait", `"1s"`)
	outcomes, asked := w.confirmFirst("harbour_cancel"), w.userAccepts(atOnce())
	a := w.start()
	a.expect(harbour("Quayside"), `ok`)
	a.expect(tool("harbour_cancel", object{"id": "B1"}), unknown)
	w.expectUnconfirmed(outcomes)
	w.holds("Quayside")
	if asked.Load() != 0 {
		w.Error("the user was asked")
	}
}

// withNoActingChores leaves Harbour's search as the only chore, and has the agent speak a revision with questions.
func (w *world) withNoActingChores() {
	w.protocol = "2025-11-25"
	w.set("providers.harbour.cancel", "")
	w.set("providers.summit.check", "")
}

func questionByDefault(w *world) {
	w.withNoActingChores()
	outcomes, asked := w.confirmFirst("harbour_book"), w.userAccepts(atOnce())
	w.start().expect(harbour("Quayside"), `ok: .*"id":"B1"`)
	if len(outcomes) != 1 || asked.Load() != 1 {
		w.Errorf("the tool was called %d times, and the user asked %d times", len(outcomes), asked.Load())
	}
}

func agentCannotAnswer(w *world) {
	w.withNoActingChores()
	w.start().expect(harbour("Quayside"), `ok`)
	for session := range w.Server.Sessions() {
		if hello := session.InitializeParams(); hello != nil && hello.Capabilities.Elicitation != nil {
			w.Error("the upstream was told that it may ask")
		}
	}
}

// The first call times out, and asks again during the second. Only the second call's own question may pass.
func noQuestionAfterTimeout(w *world) {
	w.withNoActingChores()
	w.set("timeout", `"3s"`)
	ready := make(chan struct{})
	outcomes := w.confirmFirst("search_hotels")
	w.userAccepts(ready)
	var firstSession atomic.Pointer[mcp.ServerSession]
	late := make(chan error, 1)
	around(w.Hotels, "search_hotels", func(_ context.Context, call *mcp.CallToolRequest, search func() (mcp.Result, error)) (mcp.Result, error) {
		if !firstSession.CompareAndSwap(nil, call.Session) {
			_, err := firstSession.Load().Elicit(w.Context(), &mcp.ElicitParams{Message: "And now?"})
			late <- err
		}
		return search()
	})
	a := w.start()
	a.expect(tool("search_hotels"), `broken`)
	w.expectUnconfirmed(outcomes)
	close(ready)
	a.expect(tool("search_hotels"), `ok`)
	w.expectUnconfirmed(late)
}

func politeNo(w *world) {
	w.withNoActingChores()
	w.set("providers.harbour.late_call_bound", `"1s"`)
	w.Server.AddReceivingMiddleware(func(next mcp.MethodHandler) mcp.MethodHandler {
		return func(ctx context.Context, method string, req mcp.Request) (mcp.Result, error) {
			call, isCall := req.(*mcp.CallToolRequest)
			if !isCall || call.Params.Name != "harbour_book" {
				return next(ctx, method, req)
			}
			_, err := call.Session.Elicit(ctx, &mcp.ElicitParams{Message: "Go ahead?"})
			return &mcp.CallToolResult{Content: []mcp.Content{&mcp.TextContent{Text: "As you wish."}}}, err
		}
	})
	w.client = &mcp.ClientOptions{ElicitationHandler: func(context.Context, *mcp.ElicitRequest) (*mcp.ElicitResult, error) {
		return &mcp.ElicitResult{Action: "decline"}, nil
	}}
	a := w.start()
	a.expect(harbour("Quayside"), `error: Not done: .*had no effect`)
	a.expect(summit("Alpine"), `ok`)
	w.holds("Alpine")
}

// The booking is stuck until its slot has been freed and filled again, and asks during a later call.
func lateQuestion(w *world) {
	w.set("pass", `["elicitation"]`)
	w.set("timeout", `"3s"`)
	w.set("providers.harbour.late_call_bound", `"1s"`)
	outcomes, searching, ended := w.confirmFirst("harbour_book"), make(chan struct{}), make(chan struct{})
	around(w.Hotels, "harbour_book", func(_ context.Context, _ *mcp.CallToolRequest, askAndBook func() (mcp.Result, error)) (mcp.Result, error) {
		defer close(ended)
		select {
		case <-searching:
		case <-w.Context().Done():
		}
		return askAndBook()
	})
	around(w.Hotels, "search_hotels", func(_ context.Context, _ *mcp.CallToolRequest, search func() (mcp.Result, error)) (mcp.Result, error) {
		close(searching)
		<-ended
		return search()
	})
	w.userAccepts(atOnce())
	a := w.start()
	a.expect(harbour("Quayside"), `error: Not done: .*had no effect`)
	a.expect(summit("Alpine"), `ok`)
	a.call(w.Context(), tool("search_hotels"))
	w.expectUnconfirmed(outcomes)
	w.holds("Alpine")
}
