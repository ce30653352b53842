package foldbench

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	plotWidth   = 640
	plotLeft    = 60
	panelHeight = 150
	panelPitch  = 210
)

// plot draws disk and memory over the days. A limit of zero is not drawn.
func (b *bench) plot(file, title string, diskLimit, memoryLimit float64) {
	var svg strings.Builder
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 740 480" font-family="sans-serif" font-size="13">
<rect width="740" height="480" fill="white"/><text x="%d" y="22" font-size="16">%s</text>
<text x="380" y="468" text-anchor="middle">simulated days</text>
`, plotLeft, title)
	b.panel(&svg, 210, "disk, MiB", diskLimit, func(s sample) float64 { return s.disk })
	b.panel(&svg, 210+panelPitch, "memory of the whole process, MiB", memoryLimit, func(s sample) float64 { return s.memory })
	check(b.t, os.WriteFile(filepath.Join(*folder, file), []byte(svg.String()+"</svg>\n"), 0o600))
}

// panel plots the largest value of every three hours, above the line bottom.
func (b *bench) panel(svg *strings.Builder, bottom float64, label string, limit float64, value func(sample) float64) {
	top, last := limit, b.samples[len(b.samples)-1].day
	for _, s := range b.samples {
		top = max(top, math.Ceil(value(s)/64)*64)
	}
	x := func(day float64) float64 { return plotLeft + day/last*plotWidth }
	y := func(v float64) float64 { return bottom - v/top*panelHeight }
	fmt.Fprintf(svg, "<text x=\"%d\" y=\"%.0f\">%s</text>\n", plotLeft, y(top)-8, label)
	for v := 0.0; v <= top; v += top / 4 {
		fmt.Fprintf(svg, "<path d=\"M%d %.0fh%d\" stroke=\"#ddd\"/><text x=\"%d\" y=\"%.0f\" text-anchor=\"end\">%.0f</text>\n",
			plotLeft, y(v), plotWidth, plotLeft-6, y(v)+4, v)
	}
	for day := 0.0; day <= last; day += 7 {
		fmt.Fprintf(svg, "<text x=\"%.0f\" y=\"%.0f\" text-anchor=\"middle\">%.0f</text>\n", x(day), bottom+18, day)
	}
	if limit > 0 {
		fmt.Fprintf(svg, "<path d=\"M%d %.0fh%d\" stroke=\"#b22\" stroke-dasharray=\"6\"/><text x=\"%d\" y=\"%.0f\" fill=\"#b22\">limit</text>\n",
			plotLeft, y(limit), plotWidth, plotLeft+plotWidth+4, y(limit)+4)
	}
	svg.WriteString(`<polyline fill="none" stroke="#246" stroke-width="1.5" points="`)
	for part := range slices.Chunk(b.samples, stepsPerDay/8) {
		peak := 0.0
		for _, s := range part {
			peak = max(peak, value(s))
		}
		fmt.Fprintf(svg, "%.1f,%.1f ", x(part[0].day), y(peak))
	}
	svg.WriteString("\"/>\n")
}
