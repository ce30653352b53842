package sim_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A surgeNetwork has cores so slow that few hand-ins overload it, which keeps its simulation cheap.
type surgeNetwork struct {
	relayCount, auditorCount int
	// These say how many times slower than a real core those of the nodes are.
	busiestRelay, otherRelays, eachAuditor float64
	oneRelay                               bool // has all the clients
	logQuota                               int  // requests a second to one log, for all auditors together
	mature                                 bool
	longSlices                             bool // at the auditors
	logDelay                               time.Duration
}

const surgeLogs = 4

// matureHistory is how old the heads of a mature network's clients are at most. Months would take minutes to bind.
const matureHistory = 2 * time.Hour

// A surge is one run of such a network, with victims of forks among its clients.
type surge struct {
	*world
	surgeNetwork
	cpus    sim.CPUs
	clients *sim.Clients
	sims    []*simlog.Log
	notes   sync.Map
	began   time.Time
	samples []sample
	// pastTheAlmanac makes a mature network cold: clients then bring no head that a page has.
	pastTheAlmanac atomic.Bool

	mu      sync.Mutex
	victims map[string]*victim // by their heads
}

// A sample has the network's totals at one moment.
type sample struct {
	at                               time.Time
	receipts, offers, backlog, spare float64
	relayQueue, auditorQueue         time.Duration
	unresolved                       int
	bills                            map[string]sim.Bill
	busy                             map[string]time.Duration
}

// A victim hands in its fork once.
type victim struct {
	at      time.Time
	relay   int
	refuted bool // by the relay's mirror
	status  int
	held    map[string]time.Time // since when, by auditor
}

const sampleEvery, victimEvery = 10 * time.Second, 2 * time.Second

func newSurge(t *testing.T, n surgeNetwork) *surge {
	s := &surge{surgeNetwork: n, victims: map[string]*victim{}}
	var logs []sim.Log
	for _, l := range (&scenario.Scenario{Network: scenario.Network{StandardLogs: surgeLogs}}).AllLogs() {
		log := simlog.New(simlog.Config{
			Origin: "example.com/" + l.Name, Size: l.Size, Rate: l.Growth, Interval: l.SignEvery.Duration, KeepRequests: -1, Quota: n.logQuota / n.auditorCount,
		})
		if n.logQuota > 0 {
			log.Set(simlog.Quota)
		}
		s.sims, logs = append(s.sims, log), append(logs, sim.Log{Log: log, HeadsPerHour: l.HeadsPerHour})
	}
	s.world = newWorld(t, n.relayCount, n.auditorCount, directory.Timing{}, logs...)
	if n.mature {
		s.Mature(matureHistory, s.sims)
	}
	s.cpus = s.UseCPUs(0)
	s.slowDown(1)
	if n.longSlices {
		for _, name := range s.auditors {
			s.cpus[name].StretchSlices()
		}
	}
	charge := s.Prepare
	s.Prepare = func(env *host.Env) {
		env.LogClient.Transport = delayedLog{env.LogClient.Transport, n.logDelay}
		charge(env)
	}
	s.BootAll()
	s.Traffic(s.relays[:n.relayCount/10+2], 60) // Crowds come as soon as at a real core's capacity.
	var ports []*sim.Port
	for _, name := range s.relays {
		ports = append(ports, s.Listen(name, s.cpus[name]))
	}
	if n.oneRelay {
		ports = ports[:1]
	}
	s.clients = s.NewClients(ports, s.drawHead)
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(3 * time.Second)))
	s.began = time.Now()
	s.sample()
	return s
}

type delayedLog struct {
	http.RoundTripper
	delay time.Duration
}

func (d delayedLog) RoundTrip(request *http.Request) (*http.Response, error) {
	if d.delay > 0 && !clock.Sleep(request.Context(), d.delay) {
		return nil, request.Context().Err()
	}
	return d.RoundTripper.RoundTrip(request)
}

// slowDown makes every core some times slower than it usually is.
func (s *surge) slowDown(times float64) {
	for _, name := range s.relays {
		s.cpus[name].SetSlowdown(times * s.otherRelays)
	}
	s.cpus[s.relays[0]].SetSlowdown(times * s.busiestRelay)
	for _, name := range s.auditors {
		s.cpus[name].SetSlowdown(times * s.eachAuditor)
	}
}

func (s *surge) drawHead(random *rand.Rand) []byte {
	log, age := s.sims[sim.Zipf(random, len(s.sims))], scenario.AgeAt(scenario.Youngest, random.Float64())
	switch {
	case s.pastTheAlmanac.Load() && age > time.Since(s.began):
		age += 2 * matureHistory
	case s.mature && age > matureHistory:
		age = time.Duration(random.Int64N(int64(matureHistory)))
	}
	type signing struct {
		log  *simlog.Log
		size int64
	}
	at := time.Now().Add(-age)
	key := signing{log, log.SizeAt(at)}
	note, known := s.notes.Load(key)
	if !known {
		note, _ = s.notes.LoadOrStore(key, log.HeadAt(at).Note)
	}
	return note.([]byte)
}

// offer runs the load for a multiple of sampleEvery, and returns the samples from its start to its end.
func (s *surge) offer(perSecond float64, length time.Duration, withVictims bool) span {
	first := len(s.samples) - 1
	for passed := victimEvery; passed <= length; passed += victimEvery {
		if withVictims {
			s.sendVictim()
		}
		if s.clients.Offer(perSecond, victimEvery); passed%sampleEvery == 0 {
			s.sample()
		}
	}
	return span{s.samples[first], s.samples[len(s.samples)-1]}
}

// sendVictim brings in turn a fork that mirrors refute, and one that is too old for them.
func (s *surge) sendVictim() {
	n := len(s.victims)
	if n == 0 {
		for _, name := range s.auditors {
			go s.watch(name)
		}
	}
	random, log := rand.New(rand.NewPCG(3, uint64(n))), s.sims[n/2%len(s.sims)]
	v := &victim{at: time.Now(), relay: sim.Zipf(random, len(s.clients.Ports)), refuted: n%2 == 0, held: map[string]time.Time{}}
	signed := s.began.Add(-3 * time.Second) // Mirrors have this size however late they are.
	if !v.refuted {
		signed = s.began.Add(-scenario.AgeAt(24*time.Hour, random.Float64()) / 4)
	}
	size := log.SizeAt(signed)
	note := log.Fork(fmt.Sprint("victim-", n), size-1).SignAt(size, signed).Note
	s.mu.Lock()
	s.victims[string(s.Open(note).Bytes())] = v
	s.mu.Unlock()
	go func() {
		status, _ := s.clients.Ports[v.relay].PostDirectly(s.NewClient(), sim.HandInTarget, note, sim.Patience)
		s.mu.Lock()
		defer s.mu.Unlock()
		v.status = status
	}()
}

// watch notes when an auditor's feed shows each fork. A look-up by size would make work, and wait for it: it asks the other auditors.
func (s *surge) watch(auditor string) {
	for after := ""; ; {
		var page api.Heads
		s.Get(auditor, "/v1/feed?after="+url.QueryEscape(after), &page)
		s.mu.Lock()
		for _, held := range page.Heads {
			if v := s.victims[held.Checkpoint]; v != nil && v.held[auditor].IsZero() {
				v.held[auditor] = time.Now()
			}
		}
		s.mu.Unlock()
		after = cmp.Or(page.Next, after)
		if len(page.Heads) == 0 && !clock.Sleep(s.t.Context(), 100*time.Millisecond) {
			return
		}
	}
}

// worstFork is the longest exposure among one kind of forks. Those that are not out count until now.
func (s *surge) worstFork(refuted bool) (worst time.Duration, notOut int, text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var waits, toFirst []time.Duration
	for _, v := range s.victims {
		if v.refuted != refuted {
			continue
		}
		times := slices.SortedFunc(maps.Values(v.held), time.Time.Compare)
		if len(times) < len(s.auditors) {
			notOut, times = notOut+1, append(times, time.Now())
		}
		toFirst = append(toFirst, times[0].Sub(v.at).Round(100*time.Millisecond))
		wait := times[len(times)-1].Sub(v.at).Round(100 * time.Millisecond)
		if waits = append(waits, wait); wait >= worst {
			worst, text = wait, fmt.Sprintf("came at %v to the relay of rank %d and got status %d", v.at.Sub(s.began), v.relay+1, v.status)
		}
	}
	if len(waits) == 0 {
		return 0, 0, "none"
	}
	slices.Sort(waits)
	slices.Sort(toFirst)
	return worst, notOut, fmt.Sprintf("%d of %d not out; median %v, and %v to the first auditor; the worst took %v, %s",
		notOut, len(waits), waits[len(waits)/2], toFirst[len(waits)/2], worst, text)
}

func (s *surge) sample() sample {
	now := sample{at: time.Now(), bills: map[string]sim.Bill{}, busy: map[string]time.Duration{}}
	now.relayQueue, now.auditorQueue = s.cpus[s.relays[0]].Queue(), s.cpus[s.auditors[0]].Queue()
	sums := map[string]*float64{
		"treepollen_mix_receipts_total": &now.receipts, "treepollen_road_offers_total": &now.offers,
		"treepollen_mix_backlog_heads": &now.backlog, "treepollen_mix_spare_heads": &now.spare,
	}
	for _, name := range s.all {
		now.bills[name], now.busy[name] = s.cpus.Bill(name), s.cpus[name].Busy()
	}
	for _, name := range s.relays {
		for _, family := range must.Get(s.Node(name).Env.Metrics.(prometheus.Gatherer).Gather()) {
			if sum := sums[family.GetName()]; sum != nil {
				*sum += family.GetMetric()[0].GetCounter().GetValue() + family.GetMetric()[0].GetGauge().GetValue()
			}
		}
	}
	for _, log := range s.Status(s.auditors[0]).Logs {
		now.unresolved += log.Unresolved
	}
	s.samples = append(s.samples, now)
	return now
}

// A span is the time between two samples.
type span struct{ from, to sample }

func (p span) perSecond(count float64) float64 { return count / p.to.at.Sub(p.from.at).Seconds() }
func (p span) receipts() float64               { return p.perSecond(p.to.receipts - p.from.receipts) }

func (p span) bill(names ...string) sim.Bill {
	sum := sim.Bill{}
	for _, name := range names {
		sum.Add(p.to.bills[name], 1)
		sum.Add(p.from.bills[name], -1)
	}
	return sum
}

func (p span) percentBusy(names ...string) (mean float64) {
	for _, name := range names {
		mean += 100 * p.perSecond((p.to.busy[name] - p.from.busy[name]).Seconds()) / float64(len(names))
	}
	return mean
}

func (s *surge) tally(p span) sim.Tally { return s.clients.Between(p.from.at, p.to.at) }

// timeline has a line of rates for each sample.
func (s *surge) timeline() string {
	lines := []string{"", " time offered timely   acked   tries   retry  silent  offers receipts backlog   spare unresolved | % busy: busiest relay, mean relay, mean auditor | ms of work queued at a relay, an auditor"}
	for i, to := range s.samples[1:] {
		p := span{s.samples[i], to}
		t, line := s.tally(p), fmt.Sprintf("%5.0f", p.from.at.Sub(s.began).Seconds())
		for _, count := range []int{t.Offered, t.Timely, t.Acknowledged, t.Tries, t.Retries, t.Unanswered, int(to.offers - p.from.offers)} {
			line += fmt.Sprintf(" %7.0f", p.perSecond(float64(count)))
		}
		lines = append(lines, line+fmt.Sprintf(" %7.0f %7.0f %7.0f %10d | %3.0f %3.0f %3.0f | %4d %4d", p.receipts(), to.backlog, to.spare, to.unresolved,
			p.percentBusy(s.relays[0]), p.percentBusy(s.relays...), p.percentBusy(s.auditors...), to.relayQueue.Milliseconds(), to.auditorQueue.Milliseconds()))
	}
	return strings.Join(lines, "\n")
}

// recovery is how long after a time hand-ins were still late. It looks only at those that have had their time.
func (s *surge) recovery(since time.Time) (took time.Duration) {
	for at := since; at.Before(time.Now().Add(-sim.Timely - time.Second)); at = at.Add(time.Second) {
		if t := s.clients.Between(at, at.Add(time.Second)); t.Timely < t.Offered {
			took = at.Add(time.Second).Sub(since)
		}
	}
	return took
}

// spending lists the largest items of some nodes' work.
func (p span) spending(names ...string) string {
	var parts []string
	bill := p.bill(names...)
	items := slices.SortedFunc(maps.Keys(bill), func(a, b sim.Item) int { return cmp.Compare(bill[b].Time, bill[a].Time) })
	for _, item := range items[:min(len(items), 12)] {
		parts = append(parts, fmt.Sprintf("%.0f%% %s (%.0f/s)", 100*bill[item].Time.Seconds()/bill.Of("").Time.Seconds(),
			strings.TrimSpace(item.Kind+" "+item.For), p.perSecond(float64(bill[item].Count))/float64(len(names))))
	}
	return strings.Join(parts, ", ")
}

// report says what a span cost. Its CPU time is a real core's.
func (s *surge) report(name string, p span) {
	t, bill := s.tally(p), p.bill(s.all...)
	each := countsOf(bill, t.Acknowledged)
	s.t.Logf("%s: %.0f timely acknowledgements and %.0f receipts a second. For each acknowledged hand-in: %v, %.2f frames, %.2f checks, %.2f syncs"+
		"\n  busiest relay: %s\n  other relays: %s\n  auditors: %s",
		name, p.perSecond(float64(t.Timely)), p.receipts(), (bill.Of("").Time / time.Duration(max(t.Acknowledged, 1))).Round(10*time.Microsecond),
		each.frames, each.checks, each.syncs,
		p.spending(s.relays[0]), p.spending(s.relays[1:]...), p.spending(s.auditors...))
}

// counts are those of all nodes for one hand-in.
type counts struct{ frames, syncs, checks float64 }

func countsOf(bill sim.Bill, handIns int) counts {
	const endsOfAFrame = 2
	each := func(kind string) float64 { return float64(bill.Of(kind).Count) / float64(max(handIns, 1)) }
	return counts{each(sim.Frame) / endsOfAFrame, each(sim.Sync), each(sim.Check)}
}
