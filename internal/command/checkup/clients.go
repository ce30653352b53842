package checkup

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
)

const (
	watchTime = 5 * time.Second
	// The example rules alert at the same share.
	tooManyRetries = 0.05
)

var (
	handInsLine = regexp.MustCompile(`(?m)^treepollen_intake_hand_ins_total\{code="(\d+)"\} (\S+)$`)
	bucketLine  = regexp.MustCompile(`(?m)^treepollen_phase_seconds_bucket\{phase="hand_in",le="([^"]+)"\} (\S+)$`)
)

// Clients judges what a relay's real clients get, by its private port. A relay answers public heads first,
// so those that [Run] hands in can be quick while new ones wait.
func Clients(ctx context.Context, ask Ask, privateURL string) Finding {
	privateURL = strings.TrimSuffix(privateURL, "/metrics")
	before, err := ask(ctx, http.MethodGet, privateURL, "/metrics", nil)
	var after []byte
	if err == nil {
		clock.Sleep(ctx, watchTime)
		after, err = ask(ctx, http.MethodGet, privateURL, "/metrics", nil)
	}
	if err == nil && !strings.Contains(string(after), "\ntreepollen_intake_") {
		err = fmt.Errorf("%s/metrics is not a relay's", privateURL)
	}
	if err != nil {
		return Finding{Fail, "clients", err.Error()}
	}
	buckets, median := growth(bucketLine, before, after), math.Inf(1)
	all := buckets[math.Inf(1)]
	if all <= 0 {
		return Finding{Note, "clients", fmt.Sprintf("%s counted no hand-in in %v", privateURL, watchTime)}
	}
	// The median is over the last bound that has under half of them.
	over := 0.0
	for bound, count := range buckets {
		if 2*count >= all {
			median = min(median, bound)
		} else {
			over = max(over, bound)
		}
	}
	retried := growth(handInsLine, before, after)[http.StatusServiceUnavailable] / all
	f := Finding{OK, "clients", fmt.Sprintf("%s counted %.0f hand-ins in %v; %.0f%% got 503, and the median took %.3g to %.3g s", privateURL, all, watchTime, 100*retried, over, median)}
	if over >= tooSlow.Seconds() || retried > tooManyRetries {
		f.Grade, f.Text = Fail, f.Text+advice
	}
	return f
}

// growth is by how much a counter has grown, for each value of its label.
func growth(line *regexp.Regexp, before, after []byte) map[float64]float64 {
	grown := map[float64]float64{}
	for sign, page := range map[float64][]byte{-1: before, 1: after} {
		for _, found := range line.FindAllSubmatch(page, -1) {
			label, _ := strconv.ParseFloat(string(found[1]), 64)
			count, _ := strconv.ParseFloat(string(found[2]), 64)
			grown[label] += sign * count
		}
	}
	return grown
}
