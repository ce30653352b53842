package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/shared/api"
)

const feedEvery, metricsEvery = 500 * time.Millisecond, 3 * time.Second

// get returns nil unless a node gives a whole answer.
func get(ctx context.Context, address string) []byte {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil
	}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return body
}

// followFeed notes when the n-th auditor first shows each fork.
func (t *trial) followFeed(ctx context.Context, n int) {
	for after := ""; ctx.Err() == nil; {
		var page struct {
			Heads []struct{ Checkpoint string }
			Next  string
		}
		if json.Unmarshal(get(ctx, t.plan.Auditors()[n].URL+"/v1/feed?after="+url.QueryEscape(after)), &page) == nil {
			after = page.Next
		}
		t.mu.Lock()
		for _, h := range page.Heads {
			for _, f := range t.forks {
				if f.held[n] == 0 && f.note == h.Checkpoint {
					f.held[n] = t.now()
				}
			}
		}
		t.mu.Unlock()
		const fullPage = 100
		if len(page.Heads) < fullPage {
			clock.Sleep(ctx, feedEvery)
		}
	}
}

// followMetrics spreads the growth of a node's counters over the seconds in which it came.
func (t *trial) followMetrics(ctx context.Context, n *plan.Node) {
	last, since := map[string]float64{}, time.Duration(0)
	for clock.Sleep(ctx, metricsEvery-t.now()%metricsEvery) {
		page, until := string(get(ctx, "http://"+n.MetricsListen+"/metrics")), t.now().Round(time.Second)
		read := func(name string) (float64, error) {
			_, rest, _ := strings.Cut(page, "\ntreepollen_"+name+" ")
			number, _, _ := strings.Cut(rest, "\n")
			return strconv.ParseFloat(number, 64)
		}
		growth := func(name string) float64 {
			value, err := read(name + "_total")
			if err != nil {
				return 0
			}
			before := last[name]
			if last[name] = value; value < before { // The node has started again.
				return value
			}
			return value - before
		}
		grown := counts{receipts: growth("mix_receipts"), offers: growth("road_offers"), firstOffers: growth("road_first_offers")}
		grown.shed, grown.dropped = growth("intake_shed_heads"), growth("intake_dropped_batches")
		backlog, _ := read("mix_backlog_heads") // A dead relay has none.
		for length := until - since; since < until; since += time.Second {
			part := counts{backlog: backlog}
			part.add(grown, 1/length.Seconds())
			t.count(since, part)
		}
	}
}

// reportedLogs lists what auditors hold against logs beside their forks. All of that is false.
func (t *trial) reportedLogs(ctx context.Context) (reports []string) {
	for _, a := range t.plan.Auditors() {
		var status api.Status
		if json.Unmarshal(get(ctx, a.URL+"/v1/status"), &status) != nil {
			reports = append(reports, a.Name+" gives no status")
		}
		for _, log := range status.Logs {
			if log.Withholding || log.OverBudget {
				reports = append(reports, a.Name+" reports "+log.Origin)
			}
		}
	}
	return reports
}

func (t *trial) profile(ctx context.Context, n *plan.Node, dir string) {
	clock.Sleep(ctx, calm+t.length/2)
	for kind, path := range map[string]string{"cpu": "profile?seconds=5", "heap": "heap"} {
		profile := get(ctx, "http://"+n.MetricsListen+"/debug/pprof/"+path)
		if err := os.WriteFile(filepath.Join(dir, n.Name+"."+kind), profile, 0o600); err != nil {
			fmt.Fprintln(os.Stderr, "surge:", err)
		}
	}
}

func (t *trial) printProgress(ctx context.Context) {
	const every = 10 * time.Second
	for at := time.Duration(0); clock.Sleep(ctx, at+every+clientPatience-t.now()); at += every {
		waits := t.exposures(0, acknowledged)
		fmt.Printf("  %v: %v; %d acknowledged forks wait\n", at, t.between(at, at+every), len(waits)-countFinite(waits))
	}
}
