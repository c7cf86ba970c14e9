package peers

import (
	"math/rand/v2"
	"testing"
)

// packetsUntil sends reports of 20 packets, and gives up after a million.
func packetsUntil(p *Peer, lossy bool, share float64) (packets int) {
	random := rand.New(rand.NewPCG(1, 2))
	for ; p.Lossy() != lossy && packets < 1e6; packets += 20 {
		lost := 0
		for range 20 {
			if random.Float64() < share {
				lost++
			}
		}
		p.Sent(0, 20, lost)
	}
	return packets
}

func TestOnlyLastingHeavyLossMakesALinkLossy(t *testing.T) {
	p := new(Table).Of(2)
	p.Sent(0, 300, 200)
	if n := packetsUntil(p, true, 0.03); n < 1e6 {
		t.Errorf("a burst and a loss of 3%% made it lossy after %d packets", n)
	}
	if n := packetsUntil(p, true, 0.15); n > 300 {
		t.Errorf("a loss of 15%% took %d packets to show", n)
	}
	if n := packetsUntil(p, false, 0.15); n < 1e6 {
		t.Errorf("it passed for clean after %d packets", n)
	}
	if n := packetsUntil(p, false, 0.001); n > 300 {
		t.Errorf("it took %d packets to be clean again", n)
	}
	if n := packetsUntil(p, true, 0.05); n > 10_000 {
		t.Errorf("a loss of 5%% took %d packets to show", n)
	}
}

func TestALinkThatIsNoLongerMeteredIsNotLossyForGood(t *testing.T) {
	p := new(Table).Of(2)
	p.Neighbour = true
	packetsUntil(p, true, 0.15)
	if p.Tick(verdictHoldsFor, &Observer{}); p.Lossy() {
		t.Error("it is still lossy")
	}
}
