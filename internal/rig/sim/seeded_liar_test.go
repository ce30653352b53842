package sim_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"reflect"
	"regexp"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/alert"
	"keelstone.example/treepollen/internal/command/editions"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/distort"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
	"keelstone.example/treepollen/internal/shared/round"
)

var (
	liarSeeds     = flag.Uint64("liar-seeds", 2, "how many seeds the seeded liar plays")
	firstLiarSeed = flag.Uint64("first-liar-seed", 0, "the first of them")
)

// The budgets of time and memory are for all nodes together, the first two in any simulated second.
const (
	liarCPU       = 20 * time.Second
	liarAllocated = 1 << 30
	liarHeap      = 768 << 20
	liarDisk      = 64 << 20
)

// The seed fixes the story, but not the order in which goroutines run. The test is not parallel, since it measures the process.
func TestASeededLiarBreaksNoPromise(t *testing.T) {
	if needLong(t); bubble.UnderRaceDetector && *liarSeeds > 1 {
		t.Skip("a seed takes minutes here, so ask for one")
	}
	for i := range *liarSeeds {
		t.Run(fmt.Sprint(*firstLiarSeed+i), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				o := newOrdeal(t, *firstLiarSeed+i)
				o.keepALoneClientsHead()
				o.bindAPage()
				o.exposeForks()
				o.restart(o.anyOf(o.auditors), kv.NewMemory())
				o.restart(o.neighbour(), kv.NewMemory())
				o.restart(o.anyOf(o.all), nil)
				o.exposeForks()
				o.judge()
			})
		})
	}
}

// An ordeal is a network in which one relay of twenty is a fibber. Its lists of nodes have only the honest ones that run.
type ordeal struct {
	*world
	random          *rand.Rand
	fibber          *fibber
	forking, honest *simlog.Log
	forks           []simlog.Head
	acknowledged    []head.Head

	stop    map[string]context.CancelFunc
	running sync.WaitGroup
	// secret is a head that has no crowd yet.
	secret atomic.Pointer[[]byte]
	// starting is the node that gets most lies.
	starting   atomic.Pointer[string]
	hasCrowds  atomic.Bool
	alerts     sync.Map
	complaints sync.Map
}

func newOrdeal(t *testing.T, seed uint64) *ordeal {
	o := &ordeal{random: rand.New(rand.NewPCG(seed, 0)), stop: map[string]context.CancelFunc{}}
	kind := []simlog.API{simlog.Tiles, simlog.RFC6962}[o.random.IntN(2)]
	o.forking = simlog.New(simlog.Config{Origin: "example.com/forking", Size: 1_000_150, KeepRequests: -1})
	o.honest = simlog.New(simlog.Config{Origin: "example.com/honest", Size: firstSize, API: kind, KeepRequests: -1})
	o.world = newWorld(t, 20, []int{3, 3, 1, 2, 1}[seed%5], directory.Timing{Poll: 10 * time.Second}, sim.Log{Log: o.forking}, sim.Log{Log: o.honest})
	f := &fibber{
		name: o.anyOf(o.relays), life: t.Context(), source: distort.New(seed), signatures: map[string]peer.Signature{},
		served: map[string][]peer.Signature{}, twisted: map[reflect.Type]int{}, told: map[string]int{}, answered: map[string]int{},
	}
	o.fibber, o.Prepare = f, o.prepare
	o.Net.Tap = o.overhear
	for _, name := range o.all {
		o.boot(name)
		node, _ := o.Directory().Node(name)
		f.with(func(s *distort.Source) { s.Learn(node.Name); s.Learn(node.Key) })
	}
	lying := o.Net.Join(f.name, f.handler(o.Node(f.name).Env.Mux), new(peer.Bans))
	t.Cleanup(func() { lying.Leave(); o.running.Wait(); f.calls.Wait() })
	o.Within(time.Minute, "every node is ready", sim.Every(o.all, o.answersReady))
	everyone := slices.Clone(o.all)
	o.dismissFromLists(f.name)
	rarity := []int{2, 5, 20}[o.random.IntN(3)]
	f.with(func(*distort.Source) { f.rarity = rarity })
	// A ban keeps lies away, but it is also a state that a liar can bring about.
	pardoned := seed%4 != 3
	t.Logf("%s distorts one message in %d; pardoned: %v", f.name, rarity, pardoned)
	o.running.Go(func() { o.keepLying(everyone, pardoned) })
	o.running.Go(func() { o.watchBudgets(everyone) })
	o.running.Go(func() { o.sendClients(everyone[:20]) })
	return o
}

func (o *ordeal) anyOf(names []string) string { return names[o.random.IntN(len(names))] }

func (o *ordeal) dismissFromLists(name string) {
	o.relays, o.all = without(o.relays, name), without(o.all, name)
}

// neighbour is a relay that shares custody with the fibber.
func (o *ordeal) neighbour() string {
	for {
		ring := o.Directory().After(o.fibber.name, directory.Relay)
		if name := ring[(len(ring)+o.random.IntN(4)-2)%len(ring)].Name; slices.Contains(o.relays, name) {
			return name
		}
	}
}

// complain fails the test, once for each kind of fault.
func (o *ordeal) complain(fault string, details ...any) {
	if _, before := o.complaints.LoadOrStore(fault, true); !before {
		o.t.Error(fault, details)
	}
}

func (o *ordeal) prepare(env *host.Env) {
	if env.Self == o.fibber.name {
		o.fibber.net, env.Net = env.Net, o.fibber
	} else {
		env.Net = overheard{env.Net, o, env.Self}
	}
}

// boot starts a node with what the daemon adds to it.
func (o *ordeal) boot(name string) {
	o.Boot(name)
	ctx, stop := context.WithCancel(o.t.Context())
	node := o.Node(name)
	settler := editions.New(node.Env)
	o.stop[name] = stop
	o.fibber.meet(node.Env)
	o.running.Go(func() { settler.Run(ctx) })
	if a := node.Auditor; a != nil {
		o.running.Go(func() { alert.New(node.Env, a.Status, a, []alert.Sink{ordealSink{o}}).Run(ctx) })
		o.running.Go(func() {
			for !o.hasCrowds.Load() && clock.Sleep(ctx, time.Second) { // Canaries would be a crowd.
			}
			a.Lookout.Run(ctx, &http.Client{Transport: lyingDoors{&doors{world: o.world}, o.fibber}})
		})
	}
}

func (o *ordeal) crash(name string) {
	o.stop[name]()
	o.Crash(name)
}

func (o *ordeal) keepLying(everyone []string, pardoned bool) {
	const pause, pausesPerNode, pausesPerMood = 100 * time.Millisecond, 2, 30
	f := o.fibber
	for i := 0; clock.Sleep(f.life, pause); i++ {
		for _, name := range everyone {
			if pardoned {
				o.Node(name).Env.Bans.Pardon(f.name)
			}
		}
		if i%pausesPerMood == 0 {
			f.changeMood()
		}
		if name := o.starting.Load(); name != nil {
			f.inventFor(*name)
		} else if name := everyone[i/pausesPerNode%len(everyone)]; i%pausesPerNode == 0 && name != f.name {
			f.inventFor(name)
		}
	}
}

// sendClients also keeps the logs growing.
func (o *ordeal) sendClients(relays []string) {
	for second := 0; clock.Sleep(o.t.Context(), time.Second); second++ {
		if second%20 == 0 {
			o.forking.Grow(300)
		}
		// The fibber always has heads of its own, so that it has parcels and offers to lie about.
		own := o.Open(signOld(o.honest.Branch, 1000+int64(second)).Note)
		o.running.Go(func() { o.HandIn(o.fibber.name, sim.Client(1), own) })
		for _, name := range relays {
			if o.hasCrowds.Load() {
				o.Crowd(name, 20)
			}
		}
	}
}

func (o *ordeal) watchBudgets(everyone []string) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	read := func() (cpu time.Duration, allocated, heap int64) {
		metrics.Read(samples)
		return processTime(), int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
	}
	var worst struct {
		cpu                   time.Duration
		allocated, heap, disk int64
	}
	cpuBefore, allocatedBefore, firstHeap := read()
	for clock.Sleep(o.t.Context(), time.Second) {
		cpu, allocated, heap := read()
		worst.cpu, worst.allocated, worst.heap = max(worst.cpu, cpu-cpuBefore), max(worst.allocated, allocated-allocatedBefore), max(worst.heap, heap-firstHeap)
		cpuBefore, allocatedBefore = cpu, allocated
		for _, name := range everyone {
			worst.disk = max(worst.disk, o.Disk(name).Size())
		}
	}
	o.t.Logf("at worst: %v of CPU and %d MiB allocated in a second, %d MiB of heap, %d MiB on a disk", worst.cpu, worst.allocated>>20, worst.heap>>20, worst.disk>>20)
	if worst.cpu > liarCPU && !bubble.UnderRaceDetector || worst.allocated > liarAllocated || worst.heap > liarHeap || worst.disk > liarDisk {
		o.t.Error("that is over a budget")
	}
}

// overhear judges all that honest nodes send.
func (o *ordeal) overhear(from, to, method string, message []byte) {
	if from == o.fibber.name {
		return
	}
	passedOn := to != o.fibber.name // The fibber gets its own cursors back, whatever they hold.
	if passedOn && bytes.Contains(message, []byte(distort.ForgedRoot)) {
		o.complain("a forged head is passed on in "+method, from, to)
	}
	if passedOn && distort.IsSwollen(message) {
		o.complain("a swollen field is passed on in "+method, from, to, len(message))
	}
	if secret := o.secret.Load(); secret != nil && bytes.Contains(message, *secret) {
		o.complain("a lone client's head is sent in "+method, from, to)
	}
}

// overheard finds a lie that has spoilt what honest nodes say to each other.
type overheard struct {
	peer.Network
	o    *ordeal
	self string
}

func (n overheard) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	reply, err := n.Network.Call(ctx, to, method, request)
	if to == n.o.fibber.name {
		return reply, err
	}
	n.o.overhear(to, n.self, method, reply)
	var unreadable error
	if kind := n.o.fibber.signature(method).Reply; err == nil && kind != nil {
		_, unreadable = peer.Parse[cbor.RawMessage](reply)
		unreadable = errors.Join(unreadable, cbor.Unmarshal(reply, reflect.New(kind).Interface()))
	}
	if unreadable != nil || len(request) > peer.MaxMessage || slices.ContainsFunc([]error{peer.ErrMalformed, peer.ErrReplyTooLarge, peer.ErrNotForCaller}, func(code error) bool { return errors.Is(err, code) }) {
		n.o.complain(method+" fails between honest nodes", n.self, to, errors.Join(err, unreadable))
	}
	return reply, err
}

type ordealSink struct{ *ordeal }

func (ordealSink) Name() string { return "test" }

func (s ordealSink) Deliver(_ context.Context, _ string, body []byte) error {
	var a alert.Alert
	must.Do(json.Unmarshal(body, &a))
	if a.Kind == alert.Fork {
		s.alerts.Store(a.Auditor, true)
	}
	if a.Log.Origin == s.honest.Origin() || a.Kind == alert.OverBudget || a.Kind == alert.Withholding {
		s.complain("a false alert is raised", a.Auditor, a.Summary)
	}
	return nil
}

func (o *ordeal) acknowledge(relay string, signed simlog.Head) {
	o.t.Helper()
	h, client := o.Open(signed.Note), o.NewClient()
	o.Within(2*time.Minute, relay+" acknowledges", func() bool { return o.HandIn(relay, client, h).Status == api.Durable })
}

func (o *ordeal) nextFork() simlog.Head {
	o.forks = append(o.forks, oldFork(o.forking, 9000*int64(1+len(o.forks))))
	return o.forks[len(o.forks)-1]
}

// keepALoneClientsHead has it wait for a crowd, and then outlive its relay.
func (o *ordeal) keepALoneClientsHead() {
	relay, fork := o.neighbour(), o.nextFork()
	// One honest crowd closes rounds together with the fibber's, which must free no later head.
	busy := o.anyOf(without(o.relays, relay))
	for range 8 {
		o.Crowd(busy, 60)
		o.Crowd(o.fibber.name, 60)
		time.Sleep(4 * time.Second)
	}
	time.Sleep(2 * round.Lease)
	o.secret.Store(new([]byte(fork.Root.String())))
	o.acknowledge(relay, fork)
	time.Sleep(40 * time.Second)
	o.secret.Store(nil)
	o.crash(relay)
	o.dismissFromLists(relay)
	o.hasCrowds.Store(true)
	o.t.Logf("the fork of the dead %s is out in %v", relay, o.exposed(10*time.Minute, fork))
}

// bindAPage gives the fibber a page of the almanac to lie about.
func (o *ordeal) bindAPage() {
	heads, relay := o.oldHeads(o.honest, 5_000_001, 37, popularCount), o.neighbour()
	o.Within(5*time.Minute, "a relay has the page", func() bool {
		o.giveAll(o.fibber.name, heads)
		if o.giveAll(relay, heads)[api.Durable] == len(heads) {
			o.acknowledged = slices.Clip(heads)
		}
		time.Sleep(time.Second)
		return slices.ContainsFunc(o.relays, func(name string) bool { return o.recalled(name, heads[0]) > 0 })
	})
}

func (o *ordeal) exposeForks() {
	honest := signOld(o.honest.Branch, 2_000_000+int64(len(o.forks)))
	o.acknowledge(o.neighbour(), honest)
	o.acknowledged = append(o.acknowledged, o.Open(honest.Note))
	o.acknowledge(o.neighbour(), o.nextFork())
	for range 6 {
		o.acknowledge(o.anyOf(o.relays), o.nextFork())
	}
	o.allExposed(10*time.Minute, o.forks)
	for _, e := range o.Forks(o.auditors[0]) { // Anyone can read these.
		o.fibber.with(func(s *distort.Source) {
			s.Learn(feed.Gift{Evidence: []feed.Entry{ledger.Piece{Evidence: e, Time: time.Now().Unix()}.Entry()}})
		})
	}
}

// restart lets a node hear only the fibber for a while: first its calls, and then its replies too.
func (o *ordeal) restart(name string, disk *kv.Memory) {
	if o.crash(name); disk != nil {
		o.SetDisk(name, disk)
		o.alerts.Delete(name)
	}
	var asksFibber atomic.Bool
	o.Net.Partition(func(from, to string) bool {
		return (from == name || to == name) && from != o.fibber.name && (to != o.fibber.name || !asksFibber.Load())
	})
	o.boot(name)
	o.starting.Store(&name)
	time.Sleep(6 * time.Second)
	asksFibber.Store(true)
	time.Sleep(10 * time.Second)
	o.Net.Partition(nil)
	time.Sleep(2 * time.Second)
	o.starting.Store(nil)
	o.awaitReady()
}

func (o *ordeal) awaitReady() {
	o.t.Helper()
	for _, name := range o.all {
		if !comesTrue(5*time.Minute, func() bool { return o.answersReady(name) }) {
			o.t.Fatalf("%s stays unready: %s", name, o.Request(name, http.MethodGet, "/readyz", nil).Body)
		}
	}
}

func (o *ordeal) judge() {
	o.allFound(10*time.Minute, o.acknowledged)
	o.everyAuditor(time.Minute, "has raised an alert of the fork", func(name string) bool { _, raised := o.alerts.Load(name); return raised })
	o.awaitReady()
	for _, name := range o.all {
		var status api.Status
		if body := o.Request(name, http.MethodGet, "/v1/status", nil).Body; !o.Get(name, "/v1/status", &status) || distort.IsSwollen(body.Bytes()) {
			o.t.Errorf("%s has a status of %d bytes: %.300s", name, body.Len(), body)
		}
		blamed := slices.Concat(status.Forgers, status.Relays(api.Dropping))
		if slices.ContainsFunc(blamed, func(other string) bool { return slices.Contains(o.all, other) }) {
			o.t.Errorf("%s blames an honest node, among %v", name, blamed)
		}
		if o.diskHas(name, []byte(distort.ForgedRoot)) {
			o.t.Errorf("%s stores a forged head", name)
		}
		for _, e := range o.Forks(name) {
			if e.Origin() != o.forking.Origin() {
				o.t.Errorf("%s reports a fork of %s", name, e.Origin())
			}
		}
	}
	o.fibber.with(func(*distort.Source) {
		o.t.Logf("false replies: %v", o.fibber.answered)
		for _, method := range methodsInTheSource(o.t) {
			if o.fibber.signatures[method].Name == "" && !beyondTheSimulation[method] {
				o.t.Errorf("no simulated node answers %s, so no lie covers it", method)
			}
		}
		for method := range o.fibber.signatures {
			if o.fibber.told[method] == 0 {
				o.t.Errorf("no lie covers %s", method)
			}
		}
	})
}

// beyondTheSimulation has the methods of the process itself. The request for the machine's clock has no field, and its reply is one vote.
var beyondTheSimulation = map[string]bool{"daemon.clock": true}

func methodsInTheSource(t *testing.T) (methods []string) {
	declaration, source := regexp.MustCompile(`peer\.Method\[.*\]\s*[=(]\s*"([^"]+)"`), os.DirFS("../..")
	must.Do(fs.WalkDir(source, ".", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") && !strings.HasPrefix(path, "rig/") {
			for _, found := range declaration.FindAllSubmatch(must.Get(fs.ReadFile(source, path)), -1) {
				methods = append(methods, string(found[1]))
			}
		}
		return err
	}))
	if !slices.Contains(methods, string(feed.Ping)) {
		t.Error("the methods' declarations are not found")
	}
	return methods
}
