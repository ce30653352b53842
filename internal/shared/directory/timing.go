package directory

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Timing holds the intervals on which all nodes must agree.
type Timing struct {
	Tick        time.Duration // the beat of the mix
	Lease       time.Duration // silence after which a relay's heirs take over
	Poll        time.Duration // between polls of a log
	Grace       time.Duration // how long a head that cannot be judged waits for the mirror
	Window      time.Duration // how long a covered head is kept
	Withholding time.Duration // how long questions to a log may fail before it is reported
}

const day = 24 * time.Hour

// interval describes one field of Timing.
type interval struct {
	key                   string
	value                 *time.Duration
	standard, least, most time.Duration
}

func (t *Timing) intervals() []interval {
	const ms = time.Millisecond
	return []interval{
		{"tick", &t.Tick, time.Second, 10 * ms, time.Minute},
		{"lease", &t.Lease, 12 * time.Second, 100 * ms, day},
		{"poll", &t.Poll, 2 * time.Second, 10 * ms, time.Hour},
		{"grace", &t.Grace, time.Minute, 100 * ms, time.Hour},
		{"window", &t.Window, 14 * day, time.Second, 3650 * day},
		{"withholding", &t.Withholding, 10 * time.Minute, 100 * ms, 30 * day},
	}
}

// WithDefaults fills in the zero fields.
func (t Timing) WithDefaults() Timing {
	for _, field := range t.intervals() {
		*field.value = cmp.Or(*field.value, field.standard)
	}
	return t
}

func (t Timing) validate() error {
	for _, field := range t.intervals() {
		if *field.value < field.least || *field.value > field.most {
			return fieldError("timing", 0, field.key, "%v is not between %v and %v", *field.value, field.least, field.most)
		}
	}
	if t.Lease < 2*t.Tick {
		return fieldError("timing", 0, "lease", "%v is shorter than two ticks of %v", t.Lease, t.Tick)
	}
	return nil
}

func parseTiming(texts map[string]string) (Timing, error) {
	var timing Timing
	fields := make(map[string]*time.Duration)
	for _, field := range timing.intervals() {
		fields[field.key] = field.value
	}
	for key, text := range texts {
		if fields[key] == nil {
			return Timing{}, fieldError("timing", 0, key, "unknown field")
		}
		value, err := ParseDuration(text)
		if err != nil || value <= 0 {
			return Timing{}, fieldError("timing", 0, key, `%q is not a duration such as "500ms", "90s" or "14d"`, text)
		}
		*fields[key] = value
	}
	return timing, nil
}

func knownIntervals(texts map[string]string) map[string]string {
	known := map[string]string{}
	for _, field := range new(Timing).intervals() {
		if text, ok := texts[field.key]; ok {
			known[field.key] = text
		}
	}
	return known
}

// ParseDuration reads what time.ParseDuration does, or whole days such as "14d".
func ParseDuration(text string) (time.Duration, error) {
	if number, ok := strings.CutSuffix(text, "d"); ok {
		days, err := strconv.ParseUint(number, 10, 16)
		return time.Duration(days) * day, err
	}
	return time.ParseDuration(text)
}

// FormatDuration is the inverse of ParseDuration.
func FormatDuration(d time.Duration) string {
	if d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	return d.String()
}

func (t Timing) String() string {
	var parts []string
	for _, field := range t.intervals() {
		parts = append(parts, field.key+" "+FormatDuration(*field.value))
	}
	return strings.Join(parts, ", ")
}
