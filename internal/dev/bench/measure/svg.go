package measure

import (
	"bufio"
	"fmt"
	"html"
	"io"
	"math"
)

// The layout, in pixels. A plotting library would add its fonts to every tine process.
const (
	imageWidth  = 900
	chartLeft   = 70
	chartWidth  = 620
	chartHeight = 220
	chartPitch  = 300
	headerPitch = 70
)

// colors is the Okabe-Ito palette, which colour-blind readers can tell apart, and grey.
var colors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000", "#888888"}

type point struct{ x, y float64 }

type tick struct {
	position float64
	label    string
}

type line struct {
	points     []point
	colorIndex int
	dashed     bool
}

type chart struct {
	title, xLabel, yLabel string
	logarithmic           bool   // of the y axis
	xTicks                []tick // computed from the points if nil
	lines                 []line
}

func writeSVG(output io.Writer, title string, legend []string, charts []chart) error {
	w := bufio.NewWriter(output)
	fmt.Fprintf(
		w,
		`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">
<rect width="100%%" height="100%%" fill="white"/>
<text x="%d" y="26" font-size="17" font-weight="bold">%s</text>
`,
		imageWidth, headerPitch+len(charts)*chartPitch-20, chartLeft, html.EscapeString(escapeText(title)),
	)
	for index, name := range legend {
		fmt.Fprintf(w, `<text x="%d" y="%d" fill="%s" font-weight="bold">%s</text>`+"\n",
			chartLeft+chartWidth+20, headerPitch+12+18*index, colors[index%len(colors)],
			html.EscapeString(escapeText(name)))
	}
	for index, c := range charts {
		fmt.Fprintf(w, `<g transform="translate(%d %d)">`+"\n", chartLeft, headerPitch+index*chartPitch)
		c.writeElements(w)
		fmt.Fprintln(w, "</g>")
	}
	fmt.Fprintln(w, "</svg>")
	return w.Flush()
}

func (c chart) writeElements(w io.Writer) {
	xTicks, yTicks := c.computeTicks()
	scale := func(value float64, ticks []tick) float64 {
		return (value - ticks[0].position) / (ticks[len(ticks)-1].position - ticks[0].position)
	}
	fmt.Fprintf(w, `<text y="-10" font-size="14">%s</text>
<text x="%d" y="%d" text-anchor="middle">%s</text>
<text transform="translate(-52 %d) rotate(-90)" text-anchor="middle">%s</text>
`, c.title, chartWidth/2, chartHeight+34, c.xLabel, chartHeight/2, c.yLabel)
	for _, t := range xTicks {
		fmt.Fprintf(
			w, `<path d="M%.1f 0V%d" stroke="#ddd"/><text x="%.1[1]f" y="%[3]d" text-anchor="middle">%s</text>`+"\n",
			chartWidth*scale(t.position, xTicks), chartHeight, chartHeight+16, t.label,
		)
	}
	for _, t := range yTicks {
		fmt.Fprintf(
			w,
			`<path d="M0 %.1fH%d" stroke="#ddd"/><text x="-6" y="%.1[1]f" dy="4" text-anchor="end">%[3]s</text>`+"\n",
			chartHeight*(1-scale(t.position, yTicks)), chartWidth, t.label,
		)
	}
	for _, l := range c.lines {
		coordinates := ""
		dashes := "none"
		for _, p := range l.points {
			coordinates += fmt.Sprintf(
				"%.1f,%.1f ", chartWidth*scale(p.x, xTicks), chartHeight*(1-scale(c.transformY(p.y), yTicks)),
			)
		}
		if l.dashed {
			dashes = "5 4"
		}
		width := 2
		if len(l.points) == 1 { // A line of no length with round caps is a dot.
			coordinates += coordinates
			width = 7
		}
		fmt.Fprintf(
			w,
			`<polyline points="%s" fill="none" stroke="%s" stroke-width="%d" `+
				`stroke-linecap="round" stroke-dasharray="%s"/>`+"\n",
			coordinates, colors[l.colorIndex%len(colors)], width, dashes,
		)
	}
}

func (c chart) transformY(y float64) float64 {
	if c.logarithmic {
		return math.Log10(max(y, 0.01))
	}
	return y
}

func (c chart) computeTicks() (xTicks, yTicks []tick) {
	low := point{math.Inf(1), math.Inf(1)}
	high := point{math.Inf(-1), math.Inf(-1)}
	for _, l := range c.lines {
		for _, p := range l.points {
			low = point{min(low.x, p.x), min(low.y, c.transformY(p.y))}
			high = point{max(high.x, p.x), max(high.y, c.transformY(p.y))}
		}
	}
	xTicks = c.xTicks
	if xTicks == nil {
		xTicks = computeLinearTicks(min(low.x, 0), high.x)
	}
	if !c.logarithmic {
		return xTicks, computeLinearTicks(0, high.y)
	}
	for exponent := math.Floor(low.y); exponent <= math.Floor(high.y)+1; exponent++ {
		yTicks = append(yTicks, tick{exponent, formatTick(math.Pow(10, exponent))})
	}
	return xTicks, yTicks
}

// computeLinearTicks covers [low, high] with at least two ticks, in steps of 1, 2 or 5 times a power of ten.
func computeLinearTicks(low, high float64) []tick {
	span := max(high-low, 1)
	step := math.Pow(10, math.Floor(math.Log10(span))-1)
	for _, factor := range []float64{2, 2.5, 2, 2} {
		if span/step > 8 {
			step *= factor
		}
	}
	var ticks []tick
	for index := math.Floor(low / step); len(ticks) < 2 || ticks[len(ticks)-1].position < high; index++ {
		ticks = append(ticks, tick{index * step, formatTick(index * step)})
	}
	return ticks
}
