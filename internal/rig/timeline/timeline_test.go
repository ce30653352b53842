package timeline

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/timing"
)

func scrape() Metrics {
	registry, answer := prometheus.NewRegistry(), httptest.NewRecorder()
	registry.MustRegister(timing.Histograms)
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/", nil))
	return must.Get(Parse(answer.Body))
}

func TestAnIntervalHasTheQuantilesOfItsOwnTimes(t *testing.T) {
	timing.Sync.Took(time.Minute)
	timing.Log.Took(time.Minute)
	before, random := scrape(), rand.New(rand.NewPCG(1, 1))
	var times []time.Duration
	var sum time.Duration
	for range 10_000 {
		took := time.Duration(random.ExpFloat64() * float64(3*time.Millisecond))
		times, sum = append(times, took), sum+took
		timing.Sync.Took(took)
	}
	slices.Sort(times)
	phases := scrape().Since(before).Phases
	h := phases[timing.Sync.Name]
	if len(phases) != 1 || h.Count() != 10_000 || (h.Mean()-sum/10_000).Abs() > time.Microsecond {
		t.Fatalf("want only 10,000 syncs with a mean of %v, got %v", sum/10_000, phases)
	}
	for _, q := range []float64{0.5, 0.9, 0.99} {
		if got, want := h.Quantile(q), times[int(q*10_000)]; (got - want).Abs() > want/10 {
			t.Errorf("quantile %v is %v, want about %v", q, got, want)
		}
	}
}

func TestCountersGrowAndGaugesStand(t *testing.T) {
	parse := func(text string) Metrics { return must.Get(Parse(strings.NewReader(text))) }
	before := parse("treepollen_a_total{origin=\"go.sum database tree\"} 5\ntreepollen_a_total{origin=\"b\"} 1\ntreepollen_level 9\n")
	got := parse("# HELP treepollen_a_total 3\ntreepollen_a_total{origin=\"go.sum database tree\"} 7\ntreepollen_a_total{origin=\"b\"} 1e+01\n" +
		"treepollen_level 4\ntreepollen_unknown NaN\ngo_threads 8\n").Since(before).Values
	if len(got) != 2 || got["a_total"] != 11 || got["level"] != 4 {
		t.Errorf("got %v", got)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("treepollen_phase_seconds_bucket{phase=\"sync\",le=\"1\"} 2\ntreepollen_phase_seconds_sum{phase=\"sync\"} 1\n")
	f.Fuzz(func(t *testing.T, text string) {
		m, _ := Parse(strings.NewReader(text))
		if left := m.Since(m).Phases; len(left) > 0 {
			t.Errorf("with no time in between: %v", left)
		}
	})
}

func TestAMachineThatStartsLateKeepsTheNumbersOfTheIntervals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := Cut(time.Now().Add(-25*time.Second), time.Minute)
		if got := slices.Collect(s.Ends(t.Context())); !slices.Equal(got, []int{1, 2, 3, 4, 5}) || time.Since(s.Zero) != time.Minute {
			t.Errorf("got %v, until %v", got, time.Since(s.Zero))
		}
	})
}
