package memory

import "time"

// sheddingBeginsIn is about how long the leaders go on letting work in, after a collection has shown that memory is short.
const sheddingBeginsIn = 200 * time.Millisecond

// A trend is how the live heap grew between the last two collections.
type trend struct {
	survives  float64 // the part of what was allocated
	bytesPerS float64
}

func trendOf(earlier, later heap) trend {
	grown := max(float64(later.live)-float64(earlier.live), 0)
	return trend{
		survives:  min(grown/float64(later.allocated-earlier.allocated+1), 1),
		bytesPerS: grown / max(later.at.Sub(earlier.at), sheddingBeginsIn).Seconds(),
	}
}

// grown estimates what the live heap has gained since a collection.
func (t trend) grown(collected, now heap) int64 {
	return int64(t.survives * float64(now.allocated-collected.allocated))
}

// stillToCome is what the live heap would gain even if the node were found short now.
func (t trend) stillToCome() int64 { return int64(t.bytesPerS * sheddingBeginsIn.Seconds()) }
