package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/replica/refetch"
	"intentledger/internal/server/wire"
)

func (w *world) tracef(who any, format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%10.6f %-14v %s\n", w.now.Seconds(), who, sprintf(format, args...))
	}
}

// sprintf shows messages in a shorter form than their own, and the same in every build.
func sprintf(format string, args ...any) string {
	shown := slices.Clone(args)
	for i, arg := range args {
		switch arg := arg.(type) {
		case proto.Message:
			shown[i] = describe(arg.ProtoReflect())
		case []*wire.Reply:
			var each []string
			for _, r := range arg {
				each = append(each, describe(r.ProtoReflect()))
			}
			shown[i] = each
		}
	}
	return fmt.Sprintf(format, shown...)
}

func describe(m protoreflect.Message) string {
	if !m.IsValid() {
		return "nothing"
	}
	switch m := m.Interface().(type) {
	case *v1.Attempt:
		return fmt.Sprintf("%s/%s#%d", m.Task, m.Step, m.Epoch)
	case *v1.Claim:
		return fmt.Sprintf("<%s %s/%s#%d %s at %s, %d, commit %d by #%d>",
			m.Token, m.Task, m.Step, m.Epoch, short(m.State), m.Provider, m.Amount, m.CommitSeq, m.CommitEpoch)
	}
	var parts []string
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		switch f := fields.Get(i); {
		case !m.Has(f) || f.Name() == "namespace" || f.Name() == "cluster" || f.Name() == "run":
		case f.IsMap():
			parts = append(parts, fmt.Sprintf("%s:(%d)", f.Name(), m.Get(f).Map().Len()))
		case f.IsList():
			for j, list := 0, m.Get(f).List(); j < list.Len(); j++ {
				parts = append(parts, describeField(f, list.Get(j)))
			}
		default:
			parts = append(parts, describeField(f, m.Get(f)))
		}
	}
	return "{" + strings.Join(parts, " ") + "}"
}

func describeField(f protoreflect.FieldDescriptor, v protoreflect.Value) string {
	text := v.String()
	switch {
	case f.FullName() == "intentledger.wire.RaftMessage.type":
		return pb.MessageType(v.Int()).String()
	case f.Kind() == protoreflect.MessageKind:
		text = describe(v.Message())
	case f.Kind() == protoreflect.EnumKind:
		text = string(f.Enum().Values().ByNumber(v.Enum()).Name())
	case f.Kind() == protoreflect.BytesKind:
		text = fmt.Sprintf("%.16q", v.Bytes())
	}
	return fmt.Sprintf("%s:%s", f.Name(), text)
}

// short is an enum's name without its type's.
func short(value fmt.Stringer) string {
	return strings.TrimPrefix(strings.TrimPrefix(value.String(), "CLAIM_STATE_"), "REASON_")
}

// describeReplicas is for the report of a cluster that is stuck.
func (w *world) describeReplicas() string {
	var lines []string
	for _, m := range w.machines {
		if p := m.process; !w.history.member(p) {
			lines = append(lines, fmt.Sprintf("  %v is down, or outside the cluster", m))
		} else {
			for _, v := range p.views {
				lines = append(lines, sprintf("  %v, group %d: %v", m, v.Group(), v.Status(p.dir.Name)))
			}
		}
	}
	return strings.Join(lines, "\n")
}

// logHandler traces a node's log, and counts its messages as branches that ran.
type logHandler struct {
	m     *machine
	attrs []slog.Attr
}

func (h *logHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h *logHandler) WithGroup(string) slog.Handler { return h }

func (h *logHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return &logHandler{h.m, slices.Concat(h.attrs, attrs)}
}

func (h *logHandler) Handle(_ context.Context, r slog.Record) error {
	w := h.m.w
	if w.count("log: " + r.Message); strings.Contains(r.Message, "snapshot") {
		w.moment(momentSnapshot, h.m)
	}
	if r.Message == "folding the log again" {
		w.count("replica: rewound")
	}
	if r.Message == refetch.DroppedInDoubt {
		h.m.droppedInDoubt(uint32(h.number(r, "group")), h.number(r, "entry"))
	}
	if w.Trace != nil {
		w.tracef(h.m, "logs: %s %v", r.Message, h.attrsWith(r))
	}
	return nil
}

func (h *logHandler) attrsWith(r slog.Record) []slog.Attr {
	return slices.AppendSeq(slices.Clone(h.attrs), r.Attrs)
}

func (h *logHandler) number(r slog.Record, key string) uint64 {
	attrs := h.attrsWith(r)
	return attrs[slices.IndexFunc(attrs, func(a slog.Attr) bool { return a.Key == key })].Value.Uint64()
}
