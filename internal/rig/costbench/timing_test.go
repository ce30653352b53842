package main

import (
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/api"
)

// advantage returns how often a random value of a is smaller than one of b, less
// a half, and the standard error of that if both have one distribution (the
// Mann-Whitney test).
func advantage(a, b []time.Duration) (value, standardError float64) {
	slices.Sort(a)
	smaller := 0
	for _, d := range b {
		rank, _ := slices.BinarySearch(a, d)
		smaller += rank
	}
	m, n := float64(len(a)), float64(len(b))
	return float64(smaller)/(m*n) - 0.5, math.Sqrt((m + n + 1) / (12 * m * n))
}

// A log that has tagged a victim probes a relay with the tag. Here it has a
// thousand tags of each kind, a clock on the same machine, and a quiet relay.
func TestPendingHeadsTakeAsLongAsUnseenOnes(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") != "1" {
		t.Skip("set TREEPOLLEN_LONG=1 to time a real relay")
	}
	if _, err := exec.LookPath("taskset"); err != nil {
		t.Skip("taskset is not installed")
	}
	b, err := newBench(t.Context(), options{relayCount: 3, spacing: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer b.close()
	relay, err := b.startAtRelay(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	prober := newClient(relay.addr)
	defer prober.close()
	prober.visitors = 1 // no crowd, so what is handed in stays pending
	probe := func(note []byte) time.Duration {
		start := time.Now()
		status, answer, err := prober.post(api.PollinatePath+"?pollen=1", note)
		if err != nil || status != http.StatusOK {
			t.Fatalf("%v: %d %s", err, status, answer)
		}
		return time.Since(start)
	}

	const each = 1000
	tags := make([][]byte, 2*each)
	for i := range tags {
		tags[i] = b.world.notes[0].Sign(logSize, "Tag: "+strconv.Itoa(i)).Note
	}
	for _, note := range tags[:each] {
		probe(note)
	}
	var pending, unseen []time.Duration
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(len(tags)) {
		if took := probe(tags[i]); i < each {
			pending = append(pending, took)
		} else {
			unseen = append(unseen, took)
		}
	}
	value, standardError := advantage(pending, unseen)
	t.Logf("median %.3f ms pending, %.3f ms unseen; the pending one is the faster of a pair %.1f%% of the time (chance: 50%% ± %.1f)",
		quantile(pending, 0.5), quantile(unseen, 0.5), 100*(value+0.5), 100*standardError)
	if math.Abs(value) > 4*standardError {
		t.Error("pending heads can be told from unseen ones")
	}

	// The same test must notice a leak: here, one tenth of the median.
	for i := range unseen {
		unseen[i] += pending[each/2] / 10
	}
	if leaked, _ := advantage(pending, unseen); leaked <= value+standardError {
		t.Errorf("the measurement is too noisy to mean anything: a planted leak moves it from %.3f to %.3f", value, leaked)
	}
}
