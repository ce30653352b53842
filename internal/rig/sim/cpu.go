package sim

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Kinds of work.
const (
	Frame       = "frame"       // one end of a frame between nodes
	Check       = "check"       // of a head's signature
	RoadStep    = "road step"   // what else a hop does for a head, with its receipt
	Write       = "write"       // a batch for the store
	Sync        = "sync"        // of the store
	LogRequest  = "log request" // with the hashing of its answer
	HTTPRequest = "request"     // of a client, read and parsed
	HTTPAnswer  = "answer"      // made and written
)

// prices are what work takes on a real core, fitted to profiles: see journal/simulated-overload.md.
// A unit is a byte, or a change in a batch.
var prices = map[string]struct{ each, unit time.Duration }{
	Frame:       {60 * time.Microsecond / moreFrames, 8},
	Check:       {35 * time.Microsecond, 0},
	RoadStep:    {35 * time.Microsecond, 0},
	Write:       {5 * time.Microsecond, 10 * time.Microsecond},
	Sync:        {60 * time.Microsecond, 0},
	LogRequest:  {120 * time.Microsecond, 12},
	HTTPRequest: {40 * time.Microsecond, 8},
	HTTPAnswer:  {20 * time.Microsecond, 12},
}

// Beats do not slow down with the cores, so a slow network has moreFrames times as many frames for a
// hand-in as a real one at its capacity. Each is cheaper by as much, or an idle node would be half busy.
const moreFrames = 4

// An Item is a kind of work, and the method, route or package that it was for.
type Item struct{ Kind, For string }

// An Amount is how often some work was done, and its price.
type Amount struct {
	Count int
	Time  time.Duration
}

// Bill is the work of some nodes.
type Bill map[Item]Amount

// Add adds another bill some times, or with -1 takes it away.
func (b Bill) Add(other Bill, times int) {
	for item, a := range other {
		b[item] = Amount{b[item].Count + times*a.Count, b[item].Time + time.Duration(times)*a.Time}
	}
}

// Of sums one kind of work, or with "" all.
func (b Bill) Of(kind string) (sum Amount) {
	for item, a := range b {
		if kind == "" || item.Kind == kind {
			sum = Amount{sum.Count + a.Count, sum.Time + a.Time}
		}
	}
	return sum
}

// A CPU is a node's one core. It does its work in the order in which that comes.
//
// Simulated time stands still while a goroutine waits for a mutex, so work that may be done under
// one is only put in the queue. All who wait for the core later wait for that too.
type CPU struct {
	mu       sync.Mutex
	slowdown float64
	free     time.Time
	busy     time.Duration
	bill     Bill
	// slices has what each paced loop may still do before it gives way.
	slices       map[Item]time.Duration
	longestSlice time.Duration
}

// SetSlowdown makes work take so many times as long as on a real core. With zero it is only counted.
func (c *CPU) SetSlowdown(times float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slowdown = times
}

// realSlice is the longest that a clock.Pacer keeps the core.
const realSlice = 10 * time.Millisecond

// StretchSlices lets a paced loop do as much in a slice as on a real core, and not only work for as long.
// The core's queue then grows to seconds, which tries all that takes a delay for a failure.
func (c *CPU) StretchSlices() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.longestSlice = time.Duration(float64(realSlice) * c.slowdown)
}

// Queue is how long new work would wait.
func (c *CPU) Queue() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(time.Until(c.free), 0)
}

// Slowdown is 1 at least.
func (c *CPU) Slowdown() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.slowdown, 1)
}

// Busy is the time of all the work that the core has been given.
func (c *CPU) Busy() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.busy
}

// queue returns how long some more work takes, and how long it waits before that.
func (c *CPU) queue(item Item, units int) (takes, waits time.Duration) {
	price := prices[item.Kind].each + time.Duration(units)*prices[item.Kind].unit
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bill[item] = Amount{c.bill[item].Count + 1, c.bill[item].Time + price}
	takes, waits = time.Duration(float64(price)*c.slowdown), max(time.Until(c.free), 0)
	c.free, c.busy = time.Now().Add(waits+takes), c.busy+takes
	return takes, waits
}

func (c *CPU) do(item Item, units int) {
	takes, waits := c.queue(item, units)
	time.Sleep(waits + takes)
}

// doQuickly is do for a sign of life, which waits only as long as it would for a real core.
func (c *CPU) doQuickly(item Item, units int) {
	takes, waits := c.queue(item, units)
	time.Sleep(takes + time.Duration(float64(waits)/c.Slowdown()))
}

// doPaced is do for a loop with a clock.Pacer, which keeps the core for a quarter of its last wait.
func (c *CPU) doPaced(item Item) {
	takes, waits := c.queue(item, 0)
	c.mu.Lock()
	c.slices[item] -= takes
	usedUp := c.slices[item] < 0
	if usedUp {
		c.slices[item] = min(waits/4, c.longestSlice)
	}
	c.mu.Unlock()
	if usedUp {
		time.Sleep(waits + takes)
	}
}

// CPUs has each node's core.
type CPUs map[string]*CPU

// UseCPUs makes every node pay for its work. It must come before any node starts.
func (n *Network) UseCPUs(slowdown float64) CPUs {
	all := CPUs{}
	for _, name := range append(n.Names(directory.Relay), n.Names(directory.Auditor)...) {
		all[name] = &CPU{slowdown: slowdown, bill: Bill{}, slices: map[Item]time.Duration{}, longestSlice: realSlice}
	}
	n.Net.Work = func(node, method string, size int) {
		if peer.IsQuick(method) {
			all[node].doQuickly(Item{Frame, method}, size)
		} else {
			all[node].do(Item{Frame, method}, size)
		}
	}
	n.Prepare = func(env *host.Env) {
		cpu := all[env.Self]
		env.Cores, env.Processor = 1, func(host.Work) { cpu.doPaced(Item{Kind: RoadStep}) }
		env.Directory = directory.NewLive(n.Directory().WithVerifier(cpu.verifier), nil)
		env.Store = chargedStore{env.Store, cpu}
		env.LogClient = &http.Client{Transport: chargedTransport{env.LogClient.Transport, cpu}}
	}
	n.t.Cleanup(func() {
		n.Close()
		time.Sleep(time.Hour) // Frames outlive their nodes in the cores' queues.
	})
	return all
}

// Bill is all the work that some nodes have been given.
func (all CPUs) Bill(names ...string) Bill {
	sum := Bill{}
	for _, name := range names {
		cpu := all[name]
		cpu.mu.Lock()
		bill := maps.Clone(cpu.bill)
		cpu.mu.Unlock()
		sum.Add(bill, 1)
	}
	return sum
}

// pacedCheckers check heads with no mutex held, and give way between two.
var pacedCheckers = []string{"relay/intake", "shared/home", "shared/almanac"}

func (c *CPU) verifier(public ed25519.PublicKey) func(message, sig []byte) bool {
	verify := hosttest.VerifyOnce(public)
	return func(message, sig []byte) bool {
		if item := (Item{Check, callingPackage()}); slices.Contains(pacedCheckers, item.For) {
			c.doPaced(item)
		} else {
			c.queue(item, 0)
		}
		return verify(message, sig)
	}
}

// callingPackage names the nearest part of a node on the stack.
func callingPackage() string {
	var stack [16]uintptr
	for _, pc := range stack[:runtime.Callers(3, stack[:])] {
		_, path, isInternal := strings.Cut(runtime.FuncForPC(pc-1).Name(), "/treepollen/internal/")
		if name, _, _ := strings.Cut(path, "."); isInternal && !strings.HasPrefix(name, "machine/") {
			return name
		}
	}
	return "unknown"
}

type chargedStore struct {
	kv.Store
	cpu *CPU
}

func (s chargedStore) Write(b *kv.Batch) {
	s.cpu.queue(Item{Write, callingPackage()}, b.Len())
	s.Store.Write(b)
}

func (s chargedStore) WriteSync(b *kv.Batch) {
	caller := callingPackage()
	s.cpu.queue(Item{Write, caller}, b.Len())
	s.cpu.queue(Item{Sync, caller}, 0)
	s.Store.WriteSync(b)
}

type chargedTransport struct {
	http.RoundTripper
	cpu *CPU
}

func (t chargedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	t.cpu.do(Item{Kind: LogRequest}, len(body))
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, err
}
