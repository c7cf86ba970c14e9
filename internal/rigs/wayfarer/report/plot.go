package report

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"math"
	"strings"
)

const (
	plotWidth, plotHeight = 900, 500
	plotLeft, plotRight   = 70.0, 880.0
)

// panel is one of the two charts, which share the time axis.
type panel struct {
	svg         *bytes.Buffer
	top, bottom float64
	seconds     float64
	height      func(value float64) float64 // 0 at the bottom, 1 at the top
	legendAt    float64
}

func (p *panel) x(s float64) float64 { return plotLeft + (plotRight-plotLeft)*s/p.seconds }

func (p *panel) y(v float64) float64 {
	return p.bottom - (p.bottom-p.top)*min(max(p.height(v), 0), 1)
}

func (p *panel) text(x, y float64, anchor, color, text string) {
	fmt.Fprintf(p.svg, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">`, x, y, anchor, color)
	_ = xml.EscapeText(p.svg, []byte(text))
	p.svg.WriteString("</text>\n")
}

func (p *panel) rule(x1, y1, x2, y2 float64, style string) {
	fmt.Fprintf(p.svg, `<line x1="%.1f" y1="%.1f" x2="%.1f" y2="%.1f" %s/>`+"\n", x1, y1, x2, y2, style)
}

func (p *panel) level(v float64, unit string) {
	p.rule(plotLeft, p.y(v), plotRight, p.y(v), `stroke="#ddd"`)
	p.text(plotLeft-6, p.y(v)+4, "end", "#555", fmt.Sprintf("%.0f%s", v, unit))
}

// curve draws a series, with a gap at each second that has no value.
func (p *panel) curve(series []Second, name, color string, value func(Second) (float64, bool)) {
	var path strings.Builder
	pen := 'M'
	for _, s := range series {
		v, ok := value(s)
		if !ok {
			pen = 'M'
			continue
		}
		fmt.Fprintf(&path, "%c%.1f %.1f", pen, p.x(float64(s.AtS)), p.y(v))
		pen = 'L'
	}
	fmt.Fprintf(p.svg, `<path d="%s" fill="none" stroke="%s" stroke-width="1.5"/>`+"\n", &path, color)
	p.text(plotLeft+p.legendAt, p.top-8, "start", color, name)
	p.legendAt += 7*float64(len(name)) + 20
}

// roundStep returns 1, 2 or 5 times a power of ten that cuts span into at most n parts.
func roundStep(span, n float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, step := range []float64{power, 2 * power, 5 * power} {
			if step*n >= span {
				return step
			}
		}
	}
}

// Plot draws new work's waits and the orphaned claims over time, as SVG.
func (r *Report) Plot() ([]byte, error) {
	if len(r.Series) == 0 {
		return nil, errors.New("the report has no series")
	}
	decades, mostOrphans := 1.0, 1.0
	for _, s := range r.Series {
		decades = max(decades, min(5, math.Ceil(math.Log10(max(s.LedgerWait.P99, s.ProviderWait.P99, 1)))))
		mostOrphans = max(mostOrphans, float64(s.Orphans))
	}
	step := roundStep(mostOrphans, 4)
	mostOrphans = step * math.Ceil(mostOrphans/step)

	svg, seconds := new(bytes.Buffer), float64(len(r.Series))
	waits := &panel{svg: svg, top: 55, bottom: 285, seconds: seconds, height: func(ms float64) float64 { return math.Log10(max(ms, 1)) / decades }}
	orphans := &panel{svg: svg, top: 325, bottom: 465, seconds: seconds, height: func(n float64) float64 { return n / mostOrphans }}
	fmt.Fprintf(svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+
		"\n"+`<rect width="100%%" height="100%%" fill="white"/>`+"\n", plotWidth, plotHeight)
	waits.text(plotLeft, 22, "start", "black", fmt.Sprintf("%s, seed %d: %.0f effects/s", r.Workload, r.Seed, r.EffectsPerS))
	for d := 0.0; d <= decades; d++ {
		waits.level(math.Pow(10, d), " ms")
	}
	for n := 0.0; n <= mostOrphans; n += step {
		orphans.level(n, "")
	}
	for s := 0.0; s <= seconds; s += roundStep(seconds, 12) {
		orphans.text(orphans.x(s), orphans.bottom+18, "middle", "#555", fmt.Sprintf("%.0f s", s))
	}
	for i, e := range r.Events {
		x := waits.x(e.AtS)
		waits.rule(x, waits.top, x, orphans.bottom, `stroke="#888" stroke-dasharray="4 3"`)
		waits.text(x-4, waits.top+14*float64(1+i%4), "end", "#555", e.Label())
	}
	waits.curve(r.Series, "new work: p99 provider wait", "#d9822b", func(s Second) (float64, bool) { return s.ProviderWait.P99, s.ProviderWait.Count > 0 })
	waits.curve(r.Series, "p99 ledger wait", "#1f5fbf", func(s Second) (float64, bool) { return s.LedgerWait.P99, s.LedgerWait.Count > 0 })
	waits.curve(r.Series, "median ledger wait", "#7fa8e0", func(s Second) (float64, bool) { return s.LedgerWait.P50, s.LedgerWait.Count > 0 })
	orphans.curve(r.Series, "unresolved claims of crashed and paused attempts", "#b8312f", func(s Second) (float64, bool) { return float64(s.Orphans), true })
	svg.WriteString("</svg>\n")
	return svg.Bytes(), nil
}
