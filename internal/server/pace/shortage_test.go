package pace

import "testing"

func TestANodeThatShedsEveryWriteForMemoryIsNotTakenForIdle(t *testing.T) {
	var p Pacer
	p.NoteShortage()
	if p.Tick(window, window.Milliseconds()); p.Share() > 0.1 {
		t.Errorf("jobs get %v of the time in a shortage", p.Share())
	}
	if p.Tick(2*window, 2*window.Milliseconds()); p.Share() != 1 {
		t.Errorf("jobs get %v of an idle node's time", p.Share())
	}
}
