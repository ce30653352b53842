package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/rig/sim"
)

// A goal is one thing that must hold during an overload, or after it.
type goal string

const (
	keepsAcknowledging goal = "acknowledgements at 90% of the capacity"
	keepsTimely        goal = "timely acknowledgements at 90% of the capacity"
	keepsReceipting    goal = "receipts at 90% of the capacity"
	recovers           goal = "all hand-ins timely again within 10 s of the last retries"
	recoversAtOnce     goal = "all hand-ins timely again within 10 s"
	drains             goal = "a backlog that drains at the spare capacity"
	refutedForksOut    goal = "refuted forks at every auditor in 5 s"
	refutedForksFirst  goal = "refuted forks at every auditor in 30 s"
	oldForksOut        goal = "old forks at every auditor in time"
)

// A hardTime lies between two times at two thirds of the capacity.
type hardTime struct {
	rated
	times  float64
	length time.Duration
	// halved is the capacity with half of each core, if the hard time takes the other half.
	halved capacity
	marks
}

// marks has the goals that K48 excuses: those that are missed in every run, and in some.
type marks struct{ always, sometimes []goal }

// A verdict holds a surge to its goals.
type verdict struct {
	*surge
	marks
}

func (v verdict) want(g goal, met bool, figures string) {
	v.t.Helper()
	var symptom error
	if met {
		v.t.Logf("%s: %s", g, figures)
	} else {
		symptom = fmt.Errorf("want %s, got %s", g, figures)
	}
	switch {
	case slices.Contains(v.always, g):
		knownbug.Expect(v.t, "K48", symptom)
	case slices.Contains(v.sometimes, g):
		knownbug.Allow(v.t, "K48", symptom)
	case !met:
		v.t.Error(symptom)
	}
}

func (v verdict) wantShare(g goal, got, capacity float64) {
	v.t.Helper()
	v.want(g, got >= 0.9*capacity, fmt.Sprintf("%.0f a second, %.0f%%", got, 100*got/capacity))
}

func (v verdict) wantForks(g goal, refuted bool, limit time.Duration) {
	v.t.Helper()
	worst, notOut, figures := v.worstFork(refuted)
	v.want(g, worst <= limit && notOut == 0, figures)
}

// awaitForks goes on with the load until all forks are out, or one has passed its limit.
func (s *surge) awaitForks(perSecond float64, limit time.Duration) {
	for {
		if worst, notOut, _ := s.worstFork(false); notOut == 0 || worst > limit {
			return
		}
		s.offer(perSecond, sampleEvery, false)
	}
}

func (h hardTime) play(t *testing.T) {
	const settling = 10 * time.Second
	s, easy, owed := newSurge(t, h.surgeNetwork), h.handIns*2/3, h.capacity
	v := verdict{s, h.marks}
	s.offer(easy, sampleEvery, false)
	if h.halved.handIns > 0 {
		owed = h.halved
		s.slowDown(2)
	}
	hard := s.offer(h.times*h.handIns, h.length, true)
	s.slowDown(1)
	s.offer(easy, settling, true)
	after := s.offer(easy, sim.GiveUpAfter+sampleEvery, false)
	late := s.recovery(hard.to.at)
	if h.times <= 2 {
		s.awaitForks(easy, 10*time.Minute)
		v.wantForks(oldForksOut, false, 10*time.Minute)
	}
	s.report("the hard time", hard)
	t.Log(s.timeline())
	v.wantShare(keepsAcknowledging, hard.perSecond(float64(s.tally(hard).Acknowledged)), owed.handIns)
	v.wantShare(keepsTimely, hard.perSecond(float64(s.tally(hard).Timely)), owed.handIns)
	if !h.mature {
		v.wantShare(keepsReceipting, hard.receipts(), owed.receipts)
		left := after.to.backlog + after.to.spare
		v.want(drains, left <= shortBacklog.Seconds()*h.receipts || after.receipts() >= 0.9*h.receipts,
			fmt.Sprintf("%.0f receipts a second, and %.0f heads left", after.receipts(), left))
	}
	for g, limit := range map[goal]time.Duration{recovers: sim.GiveUpAfter + settling, recoversAtOnce: settling} {
		slowest := s.clients.Between(hard.to.at.Add(limit), after.to.at).Slowest.Round(10 * time.Millisecond)
		v.want(g, late <= limit, fmt.Sprintf("late ones for %v; the slowest after %v took %v", late, limit, slowest))
	}
	v.wantForks(refutedForksOut, true, 5*time.Second)
	v.wantForks(refutedForksFirst, true, 30*time.Second)
}

func TestANetworkWorksOnAtTwiceItsCapacity(t *testing.T) {
	needLong(t)
	simulate(t, hardTime{rated: wholeNetwork, times: 2, length: 2 * time.Minute, marks: marks{sometimes: []goal{refutedForksOut}}}.play)
}

func TestANetworkWithLongQueuesWorksOnAtFourTimesItsCapacity(t *testing.T) {
	needLong(t)
	simulate(t, hardTime{rated: longSlices, times: 4, length: 2 * time.Minute, marks: marks{sometimes: []goal{keepsTimely, recoversAtOnce, refutedForksOut}}}.play)
}

func TestANetworkWorksOnAtTenTimesItsCapacity(t *testing.T) {
	needLong(t)
	simulate(t, hardTime{rated: wholeNetwork, times: 10, length: 2 * time.Minute, marks: marks{
		always:    []goal{keepsTimely, recoversAtOnce},
		sometimes: []goal{recovers, refutedForksOut},
	}}.play)
}

func TestSlowRelaysWorkOnAtTwiceTheirCapacity(t *testing.T) {
	needLong(t)
	simulate(t, hardTime{rated: slowRelays, times: 2, length: 2 * time.Minute, marks: marks{
		always:    []goal{keepsTimely},
		sometimes: []goal{recoversAtOnce, refutedForksOut},
	}}.play)
}

func TestOneRelayWorksOnAtFourTimesItsCapacity(t *testing.T) {
	needLong(t)
	simulate(t, hardTime{rated: oneRelay, times: 4, length: 2 * time.Minute, marks: marks{
		always: []goal{keepsAcknowledging, keepsTimely, keepsReceipting, recoversAtOnce},
	}}.play)
}

func TestAMatureRelayWorksOnAtTenTimesItsCapacity(t *testing.T) {
	needLong(t)
	simulate(t, hardTime{rated: matureRelay, times: 10, length: 2 * time.Minute, marks: marks{
		always: []goal{keepsTimely, recoversAtOnce},
	}}.play)
}

func TestANetworkWorksOnWithHalfOfEachCore(t *testing.T) {
	needLong(t)
	simulate(t, hardTime{rated: wholeNetwork, times: 1, length: 30 * time.Second, halved: capacity{20, 60}, marks: marks{sometimes: []goal{refutedForksOut}}}.play)
}

func TestAColdStartWithSlowLogsHoldsEveryForkInTwoMinutes(t *testing.T) {
	needLong(t)
	t.Parallel()
	for name, network := range map[string]rated{"limited": wholeNetwork.withLogs(slowLogQuota, 0), "late": wholeNetwork.withLogs(0, 2*time.Second)} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s, easy := newSurge(t, network.surgeNetwork), network.handIns*2/3
				s.report("the first minute", s.offer(easy, time.Minute, true))
				s.awaitForks(easy, 2*time.Minute)
				t.Log(s.timeline())
				v := verdict{surge: s}
				v.wantForks(oldForksOut, false, 2*time.Minute)
				v.wantForks(refutedForksOut, true, 5*time.Second)
			})
		})
	}
}

// The long tests mean nothing if simulated work is free.
func TestSimulatedCoresCarryACalmLoadAndNotMore(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newSurge(t, oneRelay.surgeNetwork)
		s.clients.Offer(oneRelay.handIns/3, 3*time.Second)
		burst := time.Now()
		s.clients.Offer(oneRelay.handIns*10, time.Second)
		time.Sleep(5 * time.Second)
		if calm := s.clients.Between(s.began, burst.Add(-time.Second)); calm.Offered == 0 || calm.Timely < calm.Offered {
			t.Errorf("in calm: %+v", calm)
		}
		if all := s.clients.Between(burst, time.Now()); all.Timely > all.Offered*3/4 || all.Tries <= all.Offered {
			t.Errorf("at ten times the capacity: %+v", all)
		}
	})
}
