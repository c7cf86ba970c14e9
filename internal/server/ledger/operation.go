package ledger

import (
	"reflect"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// An Operation is what the server must know of one kind of request. They are listed in operations.go.
type Operation struct {
	Name     string // Of its method, and its label in the metrics.
	Priority Priority
	Access   Access
	Home     Home

	level uint32 // The cluster level that it needs, if that is above the lowest that serves.

	request reflect.Type
	rules[any]
}

// Priority says what a node that lacks room turns away first.
type Priority uint8

// The priorities, lowest first.
const (
	NewWork Priority = iota + 1 // Turning it away loses nothing.
	Ongoing                     // It carries on an attempt.
	Urgent                      // Turning it away would lose a lease, or leave a claim in doubt.
)

// Access says how a leader serves an operation.
type Access uint8

// The kinds of access.
const (
	Writes    Access = iota + 1 // Through the log.
	Reads                       // Once a majority has confirmed the leader.
	SoftState                   // From what only the leader keeps: leases and chores.
)

// Home says which leader serves an operation.
type Home uint8

// The homes.
const (
	AtTask      Home = iota + 1 // That of the partition of the request's task, or of its attempt's.
	AtProvider                  // That of the partition which hands out the provider's chores.
	AtDirectory                 // The directory's.
	AtSeveral                   // The node splits it, and joins the answers.
	AtAccount                   // That of the account's partition.
)

// rules are the functions of an operation whose request is an R. All but check may be nil.
type rules[R any] struct {
	check   func(*requests.Checker, R)    // Validates and normalizes. The request may be a nil pointer.
	apply   func(*call, R) *v1.Result     // For a write to a task.
	read    func(presenter, R) *v1.Result // For a read of a task.
	blocked func(rulebook, R) bool        // For a request with wait_ms. See Task.Blocked.
}

// describe completes an entry of the table.
func describe[R any](o Operation, r rules[R]) Operation {
	o.request = reflect.TypeFor[R]()
	o.check = func(c *requests.Checker, request any) { r.check(c, request.(R)) }
	o.apply, o.read, o.blocked = untyped(r.apply), untyped(r.read), untyped(r.blocked)
	return o
}

func untyped[Receiver, R, Result any](rule func(Receiver, R) Result) func(Receiver, any) Result {
	if rule == nil {
		return nil
	}
	return func(receiver Receiver, request any) Result { return rule(receiver, request.(R)) }
}

// noOperation stands for an empty request, or one of a later release.
var noOperation = Operation{
	Name: "none", Priority: NewWork,
	rules: rules[any]{check: (*requests.Checker).NoRequest},
}

// OperationOf describes a request, as Op.Message or Command.Request returns it. For anything else
// it returns an operation with no access and no home.
func OperationOf(request any) *Operation {
	if i := place(operations[:], request); i >= 0 {
		return &operations[i]
	}
	if i := place(reviews[:], request); i >= 0 {
		return &reviews[i]
	}
	return &noOperation
}

// place is -1 for a request that the table lacks. A map would take longer to find the first few.
func place(table []Operation, request any) int {
	wanted := reflect.TypeOf(request)
	for i := range table {
		if table[i].request == wanted {
			return i
		}
	}
	return -1
}

// Prepare validates an operation, fills in its defaults and normalizes it in place, before
// it enters the log. The error is invalid_argument, and names the first bad field. Prepare
// is idempotent and safe on any goroutine.
func Prepare(op *v1.Op) *v1.Error {
	var c requests.Checker
	request := op.Message()
	OperationOf(request).check(&c, request)
	c.Whole(op)
	return c.Err()
}

// PrepareReview is Prepare for the commands of the Review service.
func PrepareReview(r *wire.Review) *v1.Error {
	var c requests.Checker
	request := r.Message()
	OperationOf(request).check(&c, request)
	return c.Err()
}

// LevelFor returns the lowest cluster level at which a command of this operation may be carried out.
func (o *Operation) LevelFor(c *wire.Command) uint32 { return max(c.Level(), o.level) }

// Methods is how many numbers MethodNumber has.
const Methods = 1 + len(operations)

// MethodNumber numbers the operations of the Ledger service, for counting them. An empty one is 0.
func MethodNumber(op *v1.Op) int { return 1 + place(operations[:], op.Message()) }

// Method is the inverse of MethodNumber.
func Method(number int) *Operation {
	if number == 0 {
		return &noOperation
	}
	return &operations[number-1]
}
