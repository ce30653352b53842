package sim_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	plotStart  = 1 << 20 // The log's first size.
	plotGrowth = 300
	// beyondReach is a size that the log never grows to.
	beyondReach = 1 << 30
	// floodSize is more than the log's budget, and raceSize what a liar keeps back of it to race its heads with.
	floodSize, raceSize = 200, 24
)

// A plot is a log and one or two lying relays that move at random, among faults and clients.
// The seed fixes the moves, but not the order in which goroutines run.
type plot struct {
	*world
	random *rand.Rand
	log    *simlog.Log
	liars  []*plotter
	// anchor is an auditor that is shown the true branch, is never cut off, and is down only briefly.
	anchor string
	began  time.Time
	// onlyViews keeps the log from other forks, whose evidence would give a view away.
	onlyViews bool
	// frail are the groups whose nodes may fail.
	frail [][]string

	signed       []signed
	acknowledged []signed
	views        []*view
	tags         []head.Head

	down       map[string]bool
	backups    map[string]*kv.Memory
	relaysLost int
	// dated is set if every node has seen the tree grow, and so can tell that its heads are current.
	dated bool
}

type plotter struct {
	*sim.Liar
	name  string
	flood []head.Head
}

// signed is a head with the truth about it.
type signed struct {
	head.Head
	branch *simlog.Branch
	kind   string
}

func (s signed) String() string { return fmt.Sprintf("%s %s/%d", s.kind, s.branch.Name(), s.Size()) }

// A view is a branch that the log shows to some auditors.
type view struct {
	signed
	frozen bool
	shown  []string
	// witnesses have polled it, and still have their disks.
	witnesses []string
}

func pickOf[T any](p *plot, choices ...T) T { return choices[p.random.IntN(len(choices))] }

func (p *plot) oneIn(n int) bool { return p.random.IntN(n) == 0 }

func (p *plot) tell(format string, args ...any) {
	p.t.Helper()
	p.t.Logf("%8v %s", time.Since(p.began).Round(time.Millisecond), fmt.Sprintf(format, args...))
}

func newPlot(t *testing.T, seed uint64) *plot {
	p := &plot{random: rand.New(rand.NewPCG(seed, 0)), down: map[string]bool{}, backups: map[string]*kv.Memory{}}
	config := simlog.Config{Origin: "example.com/log", Size: plotStart, KeepRequests: -1}
	config.API = pickOf(p, simlog.Tiles, simlog.Tiles, simlog.Tiles, simlog.Tiles, simlog.RFC6962)
	p.log = simlog.New(config)
	p.world = newWorld(t, pickOf(p, 5, 8, 8, 10), pickOf(p, 2, 3, 4), directory.Timing{}, sim.Log{Log: p.log})
	p.BootAll()
	for range 1 + p.random.IntN(min(len(p.relays)/4, 2)) {
		name := pickOf(p, p.relays...)
		p.relays = without(p.relays, name)
		p.liars = append(p.liars, &plotter{p.TwoFaced(name), name, nil})
	}
	p.all, p.anchor, p.began = slices.Concat(p.relays, p.auditors), pickOf(p, p.auditors...), time.Now()
	p.onlyViews = config.API == simlog.Tiles && p.oneIn(3)
	if p.frail = [][]string{p.relays}; !p.onlyViews && !p.oneIn(4) {
		p.frail = append(p.frail, p.auditors)
	}
	for _, name := range p.all {
		p.backups[name] = p.Disk(name).CrashImage()
	}
	p.Traffic(p.relays, 20)
	p.tell("a %s log, honest relays %v, auditors %v, anchor %s", config.API, p.relays, p.auditors, p.anchor)
	for _, liar := range p.liars {
		liar.flood = p.newFlood(liar, !p.onlyViews && p.oneIn(2))
		liar.Show(p.auditors, liar.flood[raceSize:]...)
		liar.HoldsAll.Store(p.oneIn(2))
	}
	time.Sleep(20 * time.Second)
	return p
}

func (p *plot) someOf(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(string) bool { return p.oneIn(2) })
}

// audience leans to the sets that keep relays and auditors apart.
func (p *plot) audience() []string {
	return pickOf(p, p.relays, p.relays, p.relays, p.someOf(p.relays), p.someOf(p.all), append(p.someOf(p.auditors), p.relays...))
}

// move makes the liars take turns. Each opens with a race.
func (p *plot) move(number int) {
	slices.Reverse(p.liars)
	moves := []func(){p.show, p.showTwins, p.splitView}
	if p.onlyViews && number == 0 {
		moves = moves[2:]
	} else if number >= len(p.liars) {
		moves = append(moves, p.show, p.showEvidence, p.boast, p.grow, p.withhold,
			p.handIn, p.handIn, p.tag, p.restart, p.crash, p.loseDisk, p.cutOff, p.mend)
	}
	pickOf(p, moves...)()
	time.Sleep(pickOf(p, 0, 50*time.Millisecond, time.Second, 3*time.Second, 3*time.Second, 15*time.Second, 15*time.Second, 30*time.Second, 150*time.Second))
}

// newFlood makes heads that nobody can judge, or else old ones.
func (p *plot) newFlood(liar *plotter, old bool) (flood []head.Head) {
	first := int64(slices.Index(p.Names(directory.Relay), liar.name) * floodSize)
	for i := first; i < first+floodSize; i++ {
		filler := p.log.SignRoot(beyondReach+i, simlog.Hash{}, time.Now())
		if old {
			filler = p.log.SignAt(1000, time.Now().Add(-day-time.Duration(i)*time.Hour), fmt.Sprint(i))
		}
		flood = append(flood, p.Open(filler.Note))
	}
	return flood
}

// race may let a flood overtake what the audience has just been shown.
func (p *plot) race(liar *plotter, audience []string) {
	if p.oneIn(12) {
		return
	}
	time.Sleep(pickOf(p, 0, 0, 0, 0, 50*time.Millisecond))
	flooded := without(pickOf(p, p.auditors, p.auditors, p.all), audience...)
	p.tell("%s floods %v", liar.name, flooded)
	liar.Show(flooded, liar.flood...)
}

func (p *plot) sign(kind string, branch *simlog.Branch, h simlog.Head) signed {
	p.signed = append(p.signed, signed{p.Open(h.Note), branch, kind})
	return p.signed[len(p.signed)-1]
}

func (p *plot) newBranch(common int64) *simlog.Branch {
	return p.log.Fork(fmt.Sprint("b", len(p.signed)), common)
}

func (p *plot) twinOf(size int64) signed {
	return p.sign("twin", p.log.Branch, p.log.Tag(simlog.TagExtension, p.log.Sign(size), int64(len(p.signed)+1)))
}

func (p *plot) newHead() signed {
	size, old, then := p.log.Size(), 2000+p.random.Int64N(plotStart/2), time.Now().Add(-30*day)
	fork, oldFork := p.newBranch(size-3), p.log.Fork(fmt.Sprint("old", len(p.signed)), old-3)
	kind := p.random.IntN(8)
	if p.onlyViews {
		kind = 5 + p.random.IntN(3)
	}
	switch kind {
	case 0:
		return p.sign("fork", fork, fork.Sign(size-p.random.Int64N(2)))
	case 1, 2:
		return p.sign("larger fork", fork, fork.Sign(size+1+p.random.Int64N(3*plotGrowth)))
	case 3, 4:
		return p.sign("old fork", oldFork, oldFork.SignAt(old, then))
	case 5:
		return p.sign("old head", p.log.Branch, p.log.SignAt(old, then))
	case 6:
		return p.sign("next head", p.log.Branch, p.log.Sign(size+plotGrowth))
	default:
		return p.twinOf(size + pickOf[int64](p, 0, plotGrowth))
	}
}

// anyHead is new one time in fresh, and else one of the last few.
func (p *plot) anyHead(fresh int) signed {
	if len(p.signed) == 0 || p.oneIn(fresh) {
		return p.newHead()
	}
	return pickOf(p, p.signed[max(len(p.signed)-4, 0):]...)
}

func (p *plot) show() { p.showHeads(p.audience()) }

// showHeads adds a few of any kind.
func (p *plot) showHeads(audience []string, heads ...signed) {
	liar := p.liars[0]
	heads = append(heads, p.anyHead(1), p.anyHead(1), p.anyHead(2))
	p.tell("%s shows %v to %v", liar.name, heads, audience)
	for _, h := range heads {
		liar.Show(audience, h.Head)
	}
	p.race(liar, audience)
}

// showTwins gets in ahead of the log's next tree, with heads that may end in the true one.
func (p *plot) showTwins() {
	var twins []signed
	size := p.log.Size() + plotGrowth
	for range pickOf(p, 1, 6, 12) {
		twins = append(twins, p.twinOf(size))
	}
	if p.oneIn(2) {
		twins = append(twins, p.sign("next head", p.log.Branch, p.log.Sign(size)))
	}
	p.showHeads(p.audience(), twins...)
}

// showEvidence gives an audience one piece against a head, and all others another with the same key.
func (p *plot) showEvidence() {
	if p.onlyViews {
		return
	}
	liar, audience, h := p.liars[0], p.audience(), p.anyHead(3)
	var others [2]signed
	for i := range others {
		branch := p.newBranch(h.Size() - 1)
		others[i] = p.sign("fork in evidence", branch, branch.Sign(h.Size()))
	}
	p.tell("%s sets %v against %v at %v, and against %v elsewhere", liar.name, others[0], h, audience, others[1])
	against := func(second signed) evidence.Evidence {
		return must.Get(evidence.New([2]head.Head{others[0].Head, second.Head}, h.Size(), [2]head.Hash{others[0].Root(), second.Root()}, [2]head.Proof{}))
	}
	liar.ShowEvidence(audience, against(h))
	liar.ShowEvidence(without(p.all, audience...), against(others[1]))
}

func (p *plot) boast() {
	liar := p.liars[0]
	liar.HoldsAll.Store(!liar.HoldsAll.Load())
	p.tell("%s says that it holds everything: %v", liar.name, liar.HoldsAll.Load())
}

func (p *plot) viewOf(name string) *view {
	if i := slices.IndexFunc(p.views, func(v *view) bool { return slices.Contains(v.shown, name) }); i >= 0 {
		return p.views[i]
	}
	return nil
}

func (p *plot) splitView() {
	size, lead := p.log.Size(), int64(10+len(p.views))
	branch := p.newBranch(size).Lead(lead)
	v := &view{signed: p.sign("view", branch, branch.Head()), frozen: !p.oneIn(4)}
	v.shown = slices.DeleteFunc(slices.Clone(pickOf(p, p.auditors, p.someOf(p.auditors))), func(name string) bool {
		return name == p.anchor || p.viewOf(name) != nil
	})
	if len(v.shown) == 0 {
		return
	}
	p.views = append(p.views, v)
	p.tell("the log shows %v to %v", v.signed, v.shown)
	p.log.Show(branch, v.shown...)
	time.Sleep(2 * p.Directory().Timing().Poll)
	v.witnesses = slices.DeleteFunc(slices.Clone(v.shown), func(name string) bool { return p.down[name] || p.logStatus(name).Size != v.Size() })
	p.showHeads(pickOf(p, v.shown, v.shown, v.shown, p.audience()), v.signed)
}

func (p *plot) grow() { p.growBy(plotGrowth) }

func (p *plot) growBy(entries int64) {
	p.tell("the log grows to %d", p.log.Grow(entries).Size)
	for _, v := range p.views {
		if v.frozen {
			v.branch.Lead(v.Size() - p.log.Size())
		}
	}
}

func (p *plot) withhold() {
	quirks := pickOf(p, nil, []simlog.Quirk{simlog.Withhold})
	p.tell("the log's quirks are %v", quirks)
	p.log.Set(quirks...)
}

func (p *plot) handIn() {
	if relay := p.giveToAny(p.anyHead(6)); p.oneIn(8) {
		time.Sleep(pickOf(p, 0, 3*time.Second, 30*time.Second))
		p.replaceDisk(relay)
	}
}

// giveToAny leans to a relay that has settled h, and so will do no more for it.
func (p *plot) giveToAny(h signed) (relay string) {
	relay = pickOf(p, p.relays...)
	if settled := slices.DeleteFunc(slices.Clone(p.relays), func(name string) bool { return !p.Node(name).Relay.Settled(h.Head) }); len(settled) > 0 {
		relay = pickOf(p, relay, settled[0], settled[0], settled[0])
	}
	if p.down[relay] {
		return relay
	}
	status := p.HandIn(relay, p.NewClient(), h.Head).Status
	if p.tell("%s answers %q to %v", relay, status, h); status == api.Durable {
		p.acknowledged = append(p.acknowledged, h)
	}
	return relay
}

// tag puts a tiled log over its budget, and hands in more tags at the relays that know so.
func (p *plot) tag() {
	if p.log.Config().API != simlog.Tiles {
		return
	}
	p.mend()
	p.log.Set()
	if time.Sleep(5 * time.Second); !p.dated || p.oneIn(2) {
		p.grow()
	}
	p.dated = true
	time.Sleep(10 * time.Second)
	for i := range int64(floodSize) {
		p.liars[0].Show([]string{p.anchor}, p.Open(p.log.Tag(simlog.TagExtension, p.log.Head(), 20_000+i).Note))
	}
	if time.Sleep(time.Minute); p.oneIn(3) {
		p.restart()
		time.Sleep(10 * time.Second)
	}
	for _, relay := range p.relays {
		if status := p.logStatus(relay); status.Size == p.log.Size() && status.OverBudget {
			tag := p.Open(p.log.Tag(simlog.TagExtension, p.log.Head(), int64(10_000+len(p.tags))).Note)
			p.tags = append(p.tags, tag)
			if got := p.HandIn(relay, p.NewClient(), tag).Status; got != api.Refused {
				p.t.Errorf("%s does not refuse a tag, but answers %q", relay, got)
			}
		}
	}
}

func (p *plot) restart() {
	names := pickOf(p, pickOf(p, p.frail...), p.someOf(slices.Concat(p.frail...)))
	p.tell("%v restart", names)
	if p.oneIn(2) { // So that it is the first thing that they hear.
		defer p.show()
	}
	for _, name := range names {
		p.Boot(name)
		delete(p.down, name)
	}
}

func (p *plot) crash() {
	if name := pickOf(p, without(pickOf(p, p.frail...), p.anchor)...); len(p.down) < 2 {
		p.tell("%s is down", name)
		p.Crash(name)
		p.down[name] = true
	}
}

func (p *plot) loseDisk() { p.replaceDisk(pickOf(p, pickOf(p, p.frail...)...)) }

// replaceDisk hits two relays at most, and an auditor only once the others have had what it holds.
func (p *plot) replaceDisk(name string) {
	if slices.Contains(p.auditors, name) {
		p.mend()
		time.Sleep(15 * time.Second)
	} else if p.relaysLost++; p.relaysLost > 2 {
		return
	}
	disk, kind := kv.NewMemory(), "an empty"
	if p.oneIn(2) {
		disk, kind = p.backups[name].CrashImage(), "an old"
	}
	p.tell("%s starts on %s disk", name, kind)
	p.SetDisk(name, disk)
	p.Boot(name)
	delete(p.down, name)
	p.dated = false
	for _, v := range p.views {
		v.witnesses = without(v.witnesses, name)
	}
}

func (p *plot) cutOff() {
	relays, auditors := pickOf(p, p.relays, p.someOf(p.relays)), without(p.auditors, p.anchor)
	p.tell("%v are cut off from %v", relays, auditors)
	between := func(a, b string) bool { return slices.Contains(relays, a) && slices.Contains(auditors, b) }
	p.Net.Partition(func(from, to string) bool { return between(from, to) || between(to, from) })
}

func (p *plot) mend() {
	p.tell("all is mended")
	p.Net.Partition(nil)
	for _, name := range p.all {
		if p.down[name] {
			p.Boot(name)
		}
	}
	clear(p.down)
}
