package timeline

import (
	"bufio"
	"io"
	"math"
	"strconv"
	"strings"

	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/rig/procstat"
)

const prefix = "treepollen_"

// MethodFrames is the one counter whose label is kept: its values are named METHOD + MethodFrames.
const MethodFrames = " peer_method_frames_total"

// An Interval is what one node did in an interval.
type Interval struct {
	procstat.Times
	Metrics
}

// Metrics are a node's own word. They are zero if it did not answer, and the next answer then makes up for that.
type Metrics struct {
	// Values has the growth of each counter and the last level of each gauge, over all labels, and without the
	// prefix of its name. What is zero is left out.
	Values map[string]float64   `json:"values,omitempty"`
	Phases map[string]Histogram `json:"phases,omitempty"`
}

// Add adds up nodes, or the counters of one node's intervals.
func (i *Interval) Add(more Interval) {
	if i.Values == nil {
		i.Metrics = newMetrics()
	}
	i.Times = i.Plus(more.Times)
	for name, value := range more.Values {
		i.Values[name] += value
	}
	for name, h := range more.Phases {
		i.Phases[name] = i.Phases[name].plus(1, h)
	}
}

// Sum adds up intervals.
func Sum(intervals []Interval) (sum Interval) {
	for _, i := range intervals {
		sum.Add(i)
	}
	return sum
}

func newMetrics() Metrics { return Metrics{map[string]float64{}, map[string]Histogram{}} }

// Parse reads what a node serves at /metrics.
func Parse(text io.Reader) (Metrics, error) {
	m, lines := newMetrics(), bufio.NewScanner(text)
	var bucket int
	var below int64
	for lines.Scan() {
		series, value, ok := parseLine(lines.Text())
		if !ok {
			continue
		}
		name, labels, _ := strings.Cut(series, "{")
		part, isPhase := strings.CutPrefix(name, timing.Metric)
		_, label, _ := strings.Cut(labels, `"`)
		label, _, _ = strings.Cut(label, `"`)
		if !isPhase {
			name = strings.TrimPrefix(name, prefix)
			if name == MethodFrames[1:] {
				name = label + MethodFrames
			}
			m.Values[name] += value
			continue
		}
		switch phase, h := label, m.Phases[label]; part {
		case "_bucket": // They come in order, and each counts all before it.
			m.Phases[phase] = h.plus(1, Histogram{Counts: map[int]int64{bucket: int64(value) - below}})
			bucket, below = bucket+1, int64(value)
		case "_sum":
			m.Phases[phase] = h.plus(1, Histogram{Seconds: value})
			bucket, below = 0, 0
		}
	}
	return m, lines.Err()
}

func parseLine(line string) (series string, value float64, ok bool) {
	space := strings.LastIndexByte(line, ' ')
	if !strings.HasPrefix(line, prefix) || space < 0 {
		return "", 0, false
	}
	value, err := strconv.ParseFloat(line[space+1:], 64)
	return line[:space], value, err == nil && !math.IsNaN(value) && !math.IsInf(value, 0)
}

// Since returns what has happened after an earlier answer of the same process.
func (m Metrics) Since(earlier Metrics) Metrics {
	grown := newMetrics()
	for name, value := range m.Values {
		if strings.HasSuffix(name, "_total") {
			value -= earlier.Values[name]
		}
		if value != 0 {
			grown.Values[name] = value
		}
	}
	for name, h := range m.Phases {
		if h = h.plus(-1, earlier.Phases[name]); h.Count() > 0 {
			grown.Phases[name] = h
		}
	}
	return grown
}
