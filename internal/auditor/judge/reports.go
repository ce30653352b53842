package judge

import (
	"math/rand/v2"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/budget"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
)

const (
	// reportRenewal is how often a report is made again while the excess lasts.
	reportRenewal = 5 * time.Minute
	// maxReportDelay is how long other auditors leave a report to the first. They all see the excess at once.
	maxReportDelay = 4 * time.Second
	// Polls that have failed for longer than this leave the heads since then with no useful date.
	maxPollGap = 10 * time.Minute
)

// excess is a report that this auditor makes when it is due, unless another has by then.
type excess struct {
	heads []feed.Key
	due   time.Time
}

// findingIn is what too many heads in a period show.
func findingIn(p budget.Period) ledger.Finding {
	switch {
	case p.IsArrivals():
		return ledger.Undated
	case p.Signed:
		return ledger.Proven
	default:
		return ledger.Suspected
	}
}

func (j *Judge) reportDelay(spot home.Spot) time.Duration {
	if j.leads(spot) {
		return 0
	}
	return maxReportDelay/4 + rand.N(maxReportDelay)
}

func (j *Judge) needsReport(log head.LogID, finding ledger.Finding) (needed bool) {
	j.with(log, func(d *docket) { needed = d.excesses[finding].heads == nil })
	return needed && j.ReportAge(log, finding) > reportRenewal
}

func (j *Judge) noteExcess(log head.LogID, finding ledger.Finding, heads []feed.Key, delay time.Duration) {
	if heads != nil {
		j.with(log, func(d *docket) { d.excesses[finding] = excess{heads, time.Now().Add(delay)} })
	}
}

func (j *Judge) reportExcesses() {
	for _, log := range j.env.Directory.Get().Logs().All() {
		// A greater finding spares the lesser.
		for _, finding := range []ledger.Finding{ledger.Proven, ledger.Suspected, ledger.Undated} {
			var heads []feed.Key
			j.with(log.ID(), func(d *docket) {
				if e := &d.excesses[finding]; !time.Now().Before(e.due) {
					heads, e.heads = e.heads, nil
				}
			})
			if heads != nil && j.ReportAge(log.ID(), finding) > reportRenewal {
				j.report(log, finding, heads)
			}
		}
	}
}

func (j *Judge) report(log *head.Log, finding ledger.Finding, heads []feed.Key) {
	if finding == ledger.Undated {
		heads = nil // They show nothing.
	} else {
		j.env.Log.Warn("a log has signed more heads than its budget", "origin", log.Origin, "proven", finding == ledger.Proven)
	}
	parts := ledger.ReportParts(log, finding, clock.Now(), heads)
	for _, part := range parts {
		j.KeepOwnReport(part)
	}
	j.Feed.Publish(feed.Main, parts)
}

// describeRate calls a log that no report names within its budget, if an excess would have shown.
func (j *Judge) describeRate(log *head.Log, s *api.LogStatus) {
	if s.HeadsLastHour = j.budget.LastHour(log.ID()); s.RateDetail != "" {
		return
	}
	if s.RateDetail = j.whyUncounted(log, s.HeadsLastHour); s.RateDetail == "" {
		s.Rate = api.RateWithin
	}
}

func (j *Judge) whyUncounted(log *head.Log, lastHour int) string {
	m := j.Mirrors.Of(log.ID())
	if m == nil || !j.CaughtUp() {
		return "this auditor is catching up"
	}
	tip, hasTip := m.Tip()
	if !hasTip {
		return "this auditor has no head of it to go by"
	}
	_, signsTimes := tip.Timestamp()
	polled, _ := m.Seen(tip.Size() + 1)
	switch health := m.Health(); {
	case lastHour > log.HeadsPerHour:
		return "the count is past the budget, and no auditor has reported that yet"
	case signsTimes:
		return ""
	case !IsAsked(log):
		return "it signs no times, and is not polled"
	case polled.IsZero():
		return "it signs no times, and no poll has shown its present size"
	case health.Err != "" && clock.Now().Sub(health.LastPoll) > maxPollGap:
		return "it signs no times, and does not answer polls"
	default:
		return ""
	}
}
