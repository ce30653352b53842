package mix

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/relay/backlog"
	"keelstone.example/treepollen/internal/shared/round"
)

const honest, liars = 5, 2

// plot is a few cores and a tally, beside a plain record of who came when.
type plot struct {
	random   *rand.Rand
	rules    round.Rules
	now      time.Time
	step     int
	tally    *round.Tally
	cores    [honest]*Core
	backlogs [honest]*backlog.Backlog
	// held has each relay's clients, and the head of each one's last hand-in, until that leaves.
	held [honest]map[int]int
	// came has the step of each head.
	came []int
	// fullUntil is the last step at which some honest relay had 50 clients' heads waiting.
	fullUntil int
}

// TestNoHeadLeavesWithoutATrueCrowd plays random traffic, liars, lost answers and wiped gatherers.
func TestNoHeadLeavesWithoutATrueCrowd(t *testing.T) {
	log, left := newTestLog(t, "mix.example/log"), 0
	heads := make([]head.Head, 1200)
	for i := range heads {
		heads[i] = log.head(int64(i + 1))
	}
	for seed := range uint64(60) {
		p := &plot{random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), tally: round.NewTally(time.Unix(1e9, 0))}
		p.rules = round.Rules{Need: liars + 1, Lull: time.Duration(p.random.IntN(30)) * time.Second, Step: time.Second}
		for i := range p.cores {
			p.cores[i], p.held[i] = NewCore(p.now), map[int]int{}
			p.backlogs[i] = backlog.Open(kv.NewMemory(), []byte("b"), 16<<20, 16<<20)
		}
		for clients := 49 + p.random.IntN(30); len(p.came) < len(heads)-CrowdSize; {
			p.step, p.now = p.step+1, p.now.Add(time.Second)
			p.handIn(heads, clients)
			p.gather()
			for _, number := range p.release() {
				if left++; p.came[number] > p.fullUntil {
					t.Fatalf("seed %d: a head of step %d left at %d, and the last crowd was at %d", seed, p.came[number], p.step, p.fullUntil)
				}
			}
		}
	}
	if left < 10_000 {
		t.Errorf("only %d heads left", left)
	}
}

func (p *plot) handIn(heads []head.Head, clients int) {
	relay := p.random.IntN(honest)
	for range p.random.IntN(3) * p.random.IntN(20) {
		client := p.random.IntN(clients)
		p.held[relay][client] = len(p.came)
		came, _ := p.cores[relay].Visit(address(client), p.now)
		p.backlogs[relay].Add(uint64(client), []Entry{{Head: heads[len(p.came)]}}, came)
		p.came = append(p.came, p.step)
	}
}

func (p *plot) gather() {
	if p.random.IntN(40) == 0 {
		p.tally = round.NewTally(p.now)
	}
	for liar := range liars {
		lie := round.Report{Round: p.tally.News(p.now).Round, Crowd: true, Spread: true}
		lie.Until = p.tally.News(p.now).Clock - time.Duration(p.random.IntN(3))*time.Second
		p.tally.Add(relayName(honest+liar), lie, p.now)
	}
	var reports [honest]round.Report
	for i, core := range p.cores {
		if len(p.held[i]) >= CrowdSize {
			p.fullUntil = p.step
		}
		reports[i] = core.Report(p.now)
		p.tally.Add(relayName(i), reports[i], p.now)
	}
	p.tally.Close(p.rules, p.now)
	for i, core := range p.cores {
		if p.random.IntN(4) > 0 {
			core.Hear(p.tally.News(p.now), reports[i], p.now, p.now)
		}
	}
}

func anyLog(head.LogID) bool { return true }

// release returns the numbers of the heads that leave.
func (p *plot) release() (numbers []int) {
	for i, core := range p.cores {
		cutoff, alone := core.Step(p.rules, p.now)
		if alone {
			p.tally.Add(relayName(i), core.Report(p.now), p.now)
		}
		p.backlogs[i].Release(cutoff, p.now)
		for f, ok := p.backlogs[i].Next(false, anyLog, nil); ok; f, ok = p.backlogs[i].Next(false, anyLog, nil) {
			number := int(f.Head.Size() - 1)
			numbers = append(numbers, number)
			maps.DeleteFunc(p.held[i], func(_, last int) bool { return last == number })
			p.backlogs[i].End(f)
		}
	}
	return numbers
}
