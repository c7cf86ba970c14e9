package rules

import (
	"testing"

	"intentledger/internal/tools/jsondoc"
)

func TestWhatARecordShowsOfARequest(t *testing.T) {
	own, others, silent, changed := likeness{shows: true}, likeness{differs: true}, likeness{}, likeness{true, true}
	for _, c := range []struct {
		request, record string
		want            likeness
	}{
		{`{"room": 7}`, `{"id": 1}`, own},
		{`{"room": 7, "title": "Fix", "body": "long"}`, `{"title": " fix"}`, own},
		{`{"room": 7, "title": "Fix"}`, `{"room": 7}`, silent},
		{`{"room": 7, "title": "Fix"}`, `{"room": 7, "title": "Other"}`, others},
		{`{"room": 7, "title": "Fix"}`, `{"room": 70, "title": "Fix"}`, changed},
		{`{"base": "main"}`, `{"base": {"ref": "main"}}`, own},
		{`{"visit": {"note": "Boiler"}}`, `{"note": "Boiler"}`, own},
		{`{"visit": {"note": "Boiler", "kind": "x"}}`, `{"note": "Roof", "kind": "x"}`, changed},
		{`{"people": 2, "payer_id": "bob"}`, `{"people": 2, "payer": {"id": "ann"}}`, others},
		{`{"people": 2, "metadata[payer]": "bob"}`, `{"people": 2, "metadata": {"payer": "ann"}}`, others},
		{`{"people": 2, "payerId": 1}`, `{"people": 2, "id": 1}`, silent},
		{`{"guest": "bob", "kind": "double"}`, `{"for": "ann", "kind": "double"}`, silent},
		{`{"payer_id": "bob", "kind": "meeting"}`, `{"customer": {"id": "ann"}, "kind": "meeting"}`, silent},
		{`{"guest": "bob", "order": 4471}`, `{"order_number": "4471"}`, own},
		{`{"tags": ["a", "b"], "price": 12.5, "draft": 0}`, `{"tags": ["new", "b", "a"], "price": "12.50", "draft": false}`, own},
		{`{"at": "2027-03-01T10:00+01:00"}`, `{"at": "2027-03-01T09:00:00.000+0000"}`, own},
		{`{"at": "2027-03-01"}`, `{"at": "2027-03-01T00:00:00Z"}`, own},
		{`{"at": "2027-03-01 10:00", "title": "Fix"}`, `{"at": "2027-03-01T09:00:00Z", "title": "Fix"}`, own},
		{`{"at": "2027-03-01T10:00Z"}`, `{"at": "2027-03-01T09:00Z"}`, others},
	} {
		asked := Asked{Searched: []string{"room"}, Owners: []string{"guest"}, Task: []string{"order"}}
		var record any
		if jsondoc.Parse([]byte(c.request), &asked.Values) != nil || jsondoc.Parse([]byte(c.record), &record) != nil {
			t.Fatal(c)
		}
		if got, wrapped := asked.compare(record, false), asked.compare(jsondoc.Object{"items": []any{record}}, true); got != c.want || wrapped.shows != got.shows {
			t.Errorf("%s against %s: %+v, and in a whole answer %+v", c.request, c.record, got, wrapped)
		}
	}
}

func TestOnlyWhatItsOwnAnswerRewroteIsForgiven(t *testing.T) {
	asked := Asked{Values: jsondoc.Object{"guest": "bob", "status": "new"}, answered: jsondoc.Object{"guest": "bob", "status": "queued"}}
	for guest, differs := range map[string]bool{"bob": false, "ann": true} {
		if got := asked.compare(jsondoc.Object{"guest": guest, "status": "booked"}, false); got.differs != differs {
			t.Errorf("the record of %s: %+v", guest, got)
		}
	}
}
