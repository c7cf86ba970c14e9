package ledger

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/rights"
	"intentledger/internal/server/wire"
)

// everyCommand has one command for each request that an Op or a Review can hold.
func everyCommand() (commands []*wire.Command) {
	for _, empty := range []proto.Message{&v1.Op{}, &wire.Review{}} {
		fields := empty.ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
		for i := range fields.Len() {
			if fields.Get(i).Message() == nil {
				continue // Upkeep, which no client sends.
			}
			holder := empty.ProtoReflect().New()
			holder.Mutable(fields.Get(i))
			switch m := holder.Interface().(type) {
			case *v1.Op:
				commands = append(commands, wire.ForOp("", m))
			case *wire.Review:
				commands = append(commands, wire.ForReview("", m))
			}
		}
	}
	return commands
}

func TestEveryRequestOfTheProtosHasAWholeEntry(t *testing.T) {
	commands := everyCommand()
	if entries := len(operations) + len(reviews); entries != len(commands) {
		t.Errorf("there are %d entries for %d requests", entries, len(commands))
	}
	for _, c := range commands {
		request := c.Request()
		o := OperationOf(request)
		if o == &noOperation {
			t.Errorf("%T has no entry in operations.go", request)
			continue
		}
		atTask, isOp := o.Home == AtTask, c.GetOp() != nil
		_, waits := request.(interface{ GetWaitMs() uint32 })
		for lack, lacks := range map[string]bool{
			"a priority, an access or a home": o.Priority == 0 || o.Access == 0 || o.Home == 0,
			"a level that this release has":   o.level > release.Level,
			"a rule to apply":                 atTask && o.Access == Writes && o.apply == nil,
			"a rule to read":                  atTask && o.Access == Reads && isOp && o.read == nil,
			"a rule for its wait":             atTask && waits && o.blocked == nil,
			"a rule that keeps readers out":   o.Access != Reads && rights.Check(&v1.Key{Role: v1.Role_ROLE_READER}, request) == nil,
		} {
			if lacks {
				t.Errorf("%s lacks %s", o.Name, lack)
			}
		}
		OperationOf(request).check(&requests.Checker{}, request) // It panics if there is no check.
	}
}

func TestEveryMethodOfTheLedgerServiceIsAnOperationOfItsName(t *testing.T) {
	methods := v1.File_intentledger_v1_ledger_proto.Services().ByName("Ledger").Methods()
	if methods.Len() != len(operations) {
		t.Errorf("there are %d entries for %d methods", len(operations), methods.Len())
	}
	for _, c := range everyCommand()[:len(operations)] {
		request := c.Request().(proto.Message)
		o := Method(MethodNumber(wire.OpOf(request)))
		method := methods.ByName(protoreflect.Name(o.Name))
		if method == nil || method.Input() != request.ProtoReflect().Descriptor() {
			t.Errorf("%T is named %s", request, o.Name)
		}
	}
}

// A request whose task cannot be told would go to the partition of the empty name.
func TestEveryOperationOnATaskNamesItsTask(t *testing.T) {
	for _, c := range everyCommand() {
		o, request := OperationOf(c.Request()), c.Request().(proto.Message).ProtoReflect()
		setEveryString(request, "trip", 2)
		task := c.GetOp().Task() + c.GetReview().Task()
		if c.GetReview().GetSlots() != nil && task == wire.SlotAccount("trip", "trip") {
			task = "trip"
		}
		if (task == "trip") != (o.Home == AtTask || o.Home == AtAccount) {
			t.Errorf("%s has the home %d and the task %q", o.Name, o.Home, task)
		}
	}
}

func setEveryString(m protoreflect.Message, text string, depth int) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		switch f := fields.Get(i); {
		case f.Kind() == protoreflect.StringKind && !f.IsList():
			m.Set(f, protoreflect.ValueOfString(text))
		case f.Message() == nil || f.IsMap() || depth == 0:
		case f.IsList():
			setEveryString(m.Mutable(f).List().AppendMutable().Message(), text, depth-1)
		default:
			setEveryString(m.Mutable(f).Message(), text, depth-1)
		}
	}
}
