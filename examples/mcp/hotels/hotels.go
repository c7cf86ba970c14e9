// Package hotels is an MCP server for two made-up providers, and knows nothing of the ledger.
// Harbour takes a reference that can be searched for. Summit takes an idempotency key.
package hotels

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// Booking is a room that a provider holds.
type Booking struct {
	ID        string `json:"id"`
	Hotel     string `json:"hotel"`
	Guest     string `json:"guest"`
	Reference string `json:"reference"`
	Status    string `json:"status"`
}

// Hotels is both providers' records. The hotel "Full" is sold out, and "Saver" gives no refunds.
type Hotels struct {
	Server *mcp.Server

	mu       sync.Mutex
	bookings []Booking
	booked   func() error
}

type harbourRequest struct {
	Hotel     string  `json:"hotel"`
	Guest     string  `json:"guest"`
	CheckIn   string  `json:"check_in"`
	CheckOut  string  `json:"check_out"`
	Price     float64 `json:"price"`
	Notes     string  `json:"notes,omitempty"`
	Reference string  `json:"reference"`
}

type summitRequest struct {
	Hotel      string `json:"hotel"`
	Traveller  string `json:"traveller"`
	FirstNight string `json:"first_night"`
	LastNight  string `json:"last_night"`
	Cents      int64  `json:"cents"`
	Key        string `json:"idempotency_key"`
}

type (
	byReference struct {
		Reference string `json:"reference"`
	}
	byID struct {
		ID string `json:"id"`
	}
	found struct {
		Bookings []Booking `json:"bookings"`
	}
)

// New returns providers with no bookings.
func New() *Hotels {
	h := &Hotels{Server: mcp.NewServer(&mcp.Implementation{Name: "hotels", Version: "1"}, nil)}
	add(h, "search_hotels", "List the hotels.", func(struct{}) (map[string]string, error) {
		return map[string]string{"Quayside": "harbour", "Alpine": "summit"}, nil
	})
	add(h, "harbour_book", "Book a room at Harbour.", func(r harbourRequest) (Booking, error) {
		return h.book(Booking{Hotel: r.Hotel, Guest: r.Guest, Reference: r.Reference}, false)
	})
	add(h, "summit_reserve", "Book a room at Summit.", func(r summitRequest) (Booking, error) {
		return h.book(Booking{Hotel: r.Hotel, Guest: r.Traveller, Reference: r.Key}, true)
	})
	add(h, "harbour_find", "Find Harbour bookings by reference.", func(r byReference) (found, error) {
		return found{slices.DeleteFunc(h.Standing(), func(b Booking) bool { return b.Reference != r.Reference })}, nil
	})
	add(h, "harbour_cancel", "Cancel a Harbour booking.", h.cancel)
	return h
}

func add[In, Out any](h *Hotels, name, description string, do func(In) (Out, error)) {
	mcp.AddTool(h.Server, &mcp.Tool{Name: name, Description: description},
		func(_ context.Context, _ *mcp.CallToolRequest, in In) (*mcp.CallToolResult, Out, error) {
			out, err := do(in)
			return nil, out, err
		})
}

// Handler serves streamable HTTP.
func (h *Hotels) Handler() http.Handler {
	return mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return h.Server }, nil)
}

// AfterNextBooking runs f once, between a booking and its answer. An error replaces the answer.
func (h *Hotels) AfterNextBooking(f func() error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.booked = f
}

// Standing returns the bookings that have not been cancelled.
func (h *Hotels) Standing() []Booking {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(append([]Booking{}, h.bookings...), func(b Booking) bool { return b.Status != "confirmed" })
}

func (h *Hotels) book(b Booking, idempotent bool) (Booking, error) {
	if b.Hotel == "Full" {
		return Booking{}, errors.New("sold out")
	}
	h.mu.Lock()
	if idempotent {
		if i := slices.IndexFunc(h.bookings, func(old Booking) bool { return old.Reference == b.Reference }); i >= 0 {
			defer h.mu.Unlock()
			return h.bookings[i], nil
		}
	}
	b.ID, b.Status = fmt.Sprint("B", len(h.bookings)+1), "confirmed"
	booked := h.booked
	h.bookings, h.booked = append(h.bookings, b), nil
	h.mu.Unlock()
	if booked != nil {
		return b, booked()
	}
	return b, nil
}

func (h *Hotels) cancel(r byID) (Booking, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch i := slices.IndexFunc(h.bookings, func(b Booking) bool { return b.ID == r.ID }); {
	case i < 0:
		return Booking{}, errors.New("no such booking")
	case h.bookings[i].Hotel == "Saver":
		return Booking{}, errors.New("not refundable")
	default:
		h.bookings[i].Status = "cancelled"
		return h.bookings[i], nil
	}
}
