package sim_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/frames"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// chaos hands in heads and injects faults. The seed fixes both, but not the
// order in which goroutines run.
type chaos struct {
	*world
	random          *rand.Rand
	honest, forking *simlog.Log
	forger          string

	down, paused map[string]bool
	backups      map[string]*kv.Memory
	// acknowledged has the heads that were answered "durable", and forks those that are off the branch.
	acknowledged []head.Head
	forks        map[head.ID]bool
	// wiped says when each auditor last lost a copy of an honest head with its disk.
	wiped map[head.ID]map[string]time.Time
	// beyondPromise has the heads that only their homes had to keep, and that lost all their copies, at least three, within mendTime.
	beyondPromise map[head.ID]bool

	mu sync.Mutex
	// secrets are what no honest node may send now.
	secrets [][]byte
	// receipted has the trees for which a relay got a receipt with a proof.
	receipted map[head.Tree]bool
}

// forgedRoot is in every forged head.
var forgedRoot = simlog.Hash{0xf0, 0x26, 0xed}

func newChaos(t *testing.T, seed uint64, relays, auditors int) *chaos {
	c := &chaos{
		random:  rand.New(rand.NewPCG(seed, 0)),
		honest:  simlog.New(simlog.Config{Origin: "example.com/honest", Seed: seed, Size: 1e6, KeepRequests: -1}),
		forking: simlog.New(simlog.Config{Origin: "example.com/forking", Seed: seed, Size: 1e4, KeepRequests: -1}),
		down:    map[string]bool{}, paused: map[string]bool{}, backups: map[string]*kv.Memory{}, forks: map[head.ID]bool{},
		wiped: map[head.ID]map[string]time.Time{}, beyondPromise: map[head.ID]bool{},
		secrets: [][]byte{[]byte(forgedRoot.String())}, receipted: map[head.Tree]bool{},
	}
	timing := directory.Timing{Lease: 12 * time.Second, Poll: 10 * time.Second}
	c.world = newWorld(t, relays, auditors, timing, sim.Log{Log: c.honest, HeadsPerHour: 3600}, sim.Log{Log: c.forking})
	c.forger = c.relays[c.random.IntN(relays)]
	c.Net.Tap = func(from, to, method string, request []byte) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if from != c.forger && containsAny(request, c.secrets) {
			t.Errorf("%s sent %s a pending or forged head in %s", from, to, method)
		}
		if method == runner.StreamName {
			frames.Edit(request, c.noteReceipts)
		}
	}
	c.BootAll()
	c.relays = slices.DeleteFunc(c.relays, func(name string) bool { return name == c.forger })
	c.all = slices.Concat(c.relays, c.auditors)
	c.Start(c.forger, c.forge)
	return c
}

// forge is a relay that offers a head with a bad signature on every step of the road.
func (c *chaos) forge(env host.Env) func(context.Context) {
	valid := c.Open(c.honest.SignRoot(7, forgedRoot, time.Now()).Note)
	other := c.Open(c.honest.Sign(7).Note)
	forgery := slices.Concat(valid.Text(), other.Bytes()[len(other.Text()):])
	return func(ctx context.Context) {
		offerer := frames.NewOfferer(ctx, env.Net)
		for clock.Sleep(ctx, time.Second) {
			for at, nodes := range map[runner.Stage][]string{runner.Carrier: c.relays, runner.Entry: c.auditors} {
				offerer.Offer(nodes[rand.IntN(len(nodes))], frames.Lane{At: at}, frames.Item{Offer: frames.OfferOf(forgery)})
			}
		}
	}
}

func (c *chaos) pick(names []string) string { return names[c.random.IntN(len(names))] }

func (c *chaos) crash(name string, disk *kv.Memory) {
	if c.Crash(name); disk != nil {
		c.noteWipe(name)
		c.SetDisk(name, disk)
	}
	c.down[name] = true
	delete(c.paused, name)
}

// noteReceipts needs the lock.
func (c *chaos) noteReceipts(lane frames.Lane, p *runner.Part) {
	for _, result := range p.Results {
		if r, _ := peer.Decode[receipt.Receipt](result.Receipt); lane.At == runner.Entry && r.Bridge != nil {
			c.receipted[r.Bridge.From] = true
		}
	}
}

// onlyHomesOwe reports whether a head is resolved, has had its receipt, and is on no node's feed.
func (c *chaos) onlyHomesOwe(h head.Head) bool {
	c.mu.Lock()
	receipted := c.receipted[h.Tree()]
	c.mu.Unlock()
	return receipted && !slices.ContainsFunc(c.all, func(name string) bool { return c.stores(name, kv.SpaceFeed, h) })
}

// mendTime is how long a lost copy may go unreplaced while its auditor is down.
const mendTime = 20 * time.Second

// noteWipe records the copies that go with a node's disk. An old honest head is kept on only three.
func (c *chaos) noteWipe(name string) {
	if !slices.Contains(c.auditors, name) {
		return
	}
	for _, h := range c.acknowledged {
		if c.forks[h.ID()] || !c.stores(name, kv.SpaceHome, h) {
			continue
		}
		if c.wiped[h.ID()] == nil {
			c.wiped[h.ID()] = map[string]time.Time{}
		}
		wiped := c.wiped[h.ID()]
		wiped[name] = time.Now()
		maps.DeleteFunc(wiped, func(_ string, at time.Time) bool { return time.Since(at) > mendTime })
		survives := slices.ContainsFunc(without(c.auditors, name), func(other string) bool { return c.stores(other, kv.SpaceHome, h) })
		if len(wiped) >= 3 && !survives && c.onlyHomesOwe(h) {
			c.t.Logf("the honest head of size %d has lost every copy: %v", h.Size(), wiped)
			c.beyondPromise[h.ID()] = true
		}
	}
}

func (c *chaos) stores(name string, space byte, h head.Head) (found bool) {
	c.Disk(name).Scan(kv.Key(space), kv.End(kv.Key(space)), func(_, value []byte) bool {
		found = bytes.Contains(value, h.Text())
		return !found
	})
	return found
}

// fault makes something worse, or mends something.
func (c *chaos) fault() {
	name := c.pick([]string{c.pick(c.relays), c.pick(c.relays), c.pick(c.auditors)})
	switch roll := c.random.IntN(12); {
	case roll < 2:
		c.crash(name, nil)
	case roll < 3:
		c.crash(name, kv.NewMemory())
	case roll < 4:
		c.crash(name, c.backups[name].CrashImage())
	case roll < 6 && !c.down[name]:
		c.Endpoint(name).Pause()
		c.paused[name] = true
	case roll < 7:
		side, oneWay := map[string]bool{}, c.random.IntN(2) == 0
		for _, name := range c.all {
			side[name] = c.random.IntN(4) == 0
		}
		c.Net.Partition(func(from, to string) bool { return side[from] != side[to] && (side[from] || !oneWay) })
	case roll < 9:
		c.Net.Partition(nil)
	default:
		c.mend(func() bool { return c.random.IntN(2) == 0 })
	}
}

func (c *chaos) mend(chosen func() bool) {
	for _, name := range c.all {
		if !chosen() {
			continue
		}
		if c.down[name] {
			c.Boot(name)
		} else if c.paused[name] {
			c.Endpoint(name).Resume()
		}
		delete(c.down, name)
		delete(c.paused, name)
	}
}

// handIn gives a relay a head that nobody else has. After some acknowledgements
// that relay and its first custodian lose their disks at once.
func (c *chaos) handIn(client int, secret bool) {
	relay, forked := c.pick(c.relays), c.random.IntN(2) == 0
	size := 1 + c.random.Int64N(c.forking.Size()-1)
	signed := c.honest.Sign(size)
	if forked {
		signed = c.forking.Fork(fmt.Sprint(size), size-1).Sign(size)
	}
	h := c.Open(signed.Note)
	if c.forks[h.ID()] = forked; secret {
		c.mu.Lock()
		c.secrets = append(c.secrets, []byte(signed.Root.String()))
		c.mu.Unlock()
	}
	if c.down[relay] || c.HandIn(relay, sim.Client(client), h).Status != api.Durable {
		return
	}
	c.acknowledged = append(c.acknowledged, h)
	if next := c.Directory().After(relay, directory.Relay)[0].Name; c.random.IntN(6) == 0 && next != c.forger {
		c.crash(relay, kv.NewMemory())
		c.crash(next, kv.NewMemory())
	}
}

// quietly lets 49 clients visit every relay. Nothing of theirs may come out.
func (c *chaos) quietly(rounds int) {
	for round := range rounds {
		for _, relay := range c.relays {
			for client := range 49 {
				c.Visit(relay, sim.Client(client))
			}
		}
		c.handIn(round%49, true)
		c.fault()
		time.Sleep(time.Second / 2)
	}
	c.checkDisks()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.secrets = c.secrets[:1]
}

func (c *chaos) checkDisks() {
	for _, name := range c.all {
		if c.diskHas(name, c.secrets...) {
			c.t.Errorf("%s stores a pending or forged head in the clear", name)
		}
	}
}

// recover mends all but two relays, which never come back, and checks the auditors.
func (c *chaos) recover() {
	c.Net.Partition(nil)
	c.mend(func() bool { return true })
	c.crash(c.pick(c.relays), nil)
	c.crash(c.pick(c.relays), nil)
	waiting := slices.DeleteFunc(slices.Clone(c.acknowledged), func(h head.Head) bool { return c.beyondPromise[h.ID()] })
	defer func() { c.describe(waiting) }()
	took := c.Within(10*time.Minute, "every auditor has judged every acknowledged head", func() bool {
		waiting = slices.DeleteFunc(waiting, func(h head.Head) bool {
			want := map[bool]string{false: api.Consistent, true: api.Conflicting}[c.forks[h.ID()]]
			return sim.Every(c.auditors, func(name string) bool { return c.Verdict(name, h) == want })()
		})
		return len(waiting) == 0
	})
	c.t.Logf("%d acknowledged heads were judged everywhere %v after the last fault", len(c.acknowledged), took)
	for _, name := range c.auditors {
		proven := map[head.ID]bool{}
		for _, e := range c.Forks(name) {
			if proven[e.Heads()[0].ID()] = true; !c.forks[e.Heads()[0].ID()] {
				c.t.Errorf("%s accuses an honest head of %s", name, e.Origin())
			}
		}
		if slices.ContainsFunc(c.acknowledged, func(h head.Head) bool { return c.forks[h.ID()] && !proven[h.ID()] }) {
			c.t.Errorf("%s lacks the evidence against a head", name)
		}
	}
	c.checkDisks()
}

// describe logs what each auditor says of some heads.
func (c *chaos) describe(heads []head.Head) {
	for _, h := range heads {
		var verdicts []string
		for _, name := range c.auditors {
			verdicts = append(verdicts, c.Verdict(name, h))
		}
		c.t.Logf("%s at size %d: %q; copies wiped: %v", h.Origin(), h.Size(), verdicts, c.wiped[h.ID()])
	}
}

func checkPromises(t *testing.T, seed uint64, relays, auditors, rounds int) {
	c := newChaos(t, seed, relays, auditors)
	for _, name := range c.all {
		c.backups[name] = c.Disk(name).CrashImage()
	}
	c.Within(15*time.Second, "the forger is named", func() bool {
		return slices.ContainsFunc(c.relays, func(name string) bool { return slices.Contains(c.Status(name).Forgers, c.forger) })
	})
	c.quietly(rounds)
	c.Traffic(c.relays, 20)
	for round := range rounds {
		if round%8 == 0 {
			c.honest.Grow(100)
		}
		c.handIn(round, false)
		c.fault()
		time.Sleep(time.Second / 2)
	}
	if c.recover(); len(c.acknowledged) < rounds/2 {
		t.Errorf("only %d heads were acknowledged", len(c.acknowledged))
	}
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	simulate(t, func(t *testing.T) { checkPromises(t, 1, 200, 5, 10) })
}

func TestPromisesHoldUnderManyRandomFaults(t *testing.T) {
	needLong(t)
	for seed := range uint64(13) {
		relays, auditors := 45, 6
		if seed == 0 {
			relays, auditors = 400, 80
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, func(t *testing.T) { checkPromises(t, seed, relays, auditors, 80) })
		})
	}
}

func TestAnyHonestPathCarriesAFork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e6})
		w := newWorld(t, 30, 6, directory.Timing{Poll: 20 * time.Second}, sim.Log{Log: log})
		w.BootAll()
		steady := func(a, b string) bool { return slices.Contains(feed.SteadyPeers(w.Directory(), a), b) }
		chain := []string{w.auditors[0]}
		for len(chain) < 4 {
			last := chain[len(chain)-1]
			chain = append(chain, w.relays[slices.IndexFunc(w.relays, func(name string) bool {
				return !slices.Contains(chain, name) && !steady(name, last) && !steady(last, name)
			})])
		}
		w.Net.Partition(func(from, to string) bool {
			i, j := slices.Index(chain, from), slices.Index(chain, to)
			return i < 0 || j < 0 || i-j != 1 && j-i != 1
		})
		for _, name := range w.all {
			if !slices.Contains(chain, name) {
				w.Crash(name)
			}
		}
		fork := log.Fork("victim", 1e6-3).Sign(1e6)
		if got := w.give(chain[3], fork); got != api.Retry {
			t.Errorf("a relay with one peer answered %q", got)
		}
		w.Crowd(chain[3], 50)
		w.auditors = chain[:1]
		t.Logf("three hops took %v", w.exposed(10*time.Minute, fork))
	})
}
