// Package observe watches nodes from outside and writes what it sees into a
// record. It uses their public HTTP APIs and reads their files, and shares no
// code with them.
//
// A sighting is dated when its answer arrives, so a measured exposure time is
// never too short, and usually too long by about one polling interval.
package observe

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// Config says what to watch. Several Observers may share the nodes of a network.
type Config struct {
	Nodes        []record.Node // malicious ones are skipped
	Client       *http.Client  // optional
	AuditorEvery time.Duration // default 100 ms
	RelayEvery   time.Duration // default 2 s
	// CosignedEvery is how often, on average, a cosigned note of each node is recorded; default 100 ms.
	CosignedEvery time.Duration
	// OffBranch says whether a log's honest branch lacks this root, in base64, at this size. Optional.
	OffBranch func(origin string, size int64, root string) bool
	// Auditors names all auditors of the network, whoever watches them.
	Auditors []string
	// Lookups are the auditors through which Find looks.
	Lookups []record.Node
	// LookUpFrom, if set, puts off the look-ups of Find, so that the nodes' costs until then are without them.
	LookUpFrom time.Time
	// AwaitsVerdicts has Find go on while a head is unresolved, since no feed tells when that ends.
	AwaitsVerdicts bool
	// Window is set if heads are folded. Find then looks a few times in each, and Sweep asks for the roots of the heads that are gone.
	Window time.Duration
	// Follows samples the unresolved heads on feeds, of which a dark log has thousands a second. Optional.
	Follows func(origin string, size int64, note []byte) bool
}

// Observer polls nodes. A node that does not answer is simply asked again.
type Observer struct {
	config   Config
	record   *record.Writer
	client   *http.Client
	watchers []*watcher
	finder   finder

	polls, lookUps atomic.Int64

	mu      sync.Mutex
	watched []string
	victims map[string]bool // by signedPart
	// Of a head at relays only the first sighting matters, so their watchers share a memory.
	atRelays memory
	places   map[record.Ref]string // the origin and size lines of the heads on auditors' feeds
}

// New returns an Observer that writes to w.
func New(w *record.Writer, config Config) *Observer {
	config.CosignedEvery = cmp.Or(config.CosignedEvery, 100*time.Millisecond)
	o := &Observer{config: config, record: w, client: config.Client, victims: map[string]bool{}, atRelays: memory{}, places: map[record.Ref]string{}}
	if o.client == nil {
		o.client = &http.Client{Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: lookupsAtOnce, IdleConnTimeout: time.Minute}}
	}
	for _, node := range config.Nodes {
		every := cmp.Or(config.RelayEvery, 2*time.Second)
		if node.Role == record.Auditor {
			every = cmp.Or(config.AuditorEvery, 100*time.Millisecond)
		}
		if !node.Malicious {
			o.watchers = append(o.watchers, newWatcher(o, node, every))
		}
	}
	o.finder.sought, o.finder.awaitsVerdicts = map[string]*quarry{}, config.AwaitsVerdicts
	o.finder.gone, o.finder.window = map[string]bool{}, config.Window
	for _, node := range config.Lookups {
		o.finder.auditors = append(o.finder.auditors, newWatcher(o, node, 0))
	}
	return o
}

// Watch keeps a fork's head in the sample, and makes Sweep ask each auditor for its verdict on it.
func (o *Observer) Watch(head []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.watched, o.victims[signedPart(string(head))] = append(o.watched, placeOf(head)), true
}

// Requests counts those to nodes so far: for their lists and status, and for the heads of one size.
func (o *Observer) Requests() (polls, lookUps int64) { return o.polls.Load(), o.lookUps.Load() }

// Run polls until ctx ends.
func (o *Observer) Run(ctx context.Context) {
	var all sync.WaitGroup
	all.Go(func() {
		if sleepUntil(ctx, o.config.LookUpFrom) {
			o.finder.run(ctx)
		}
	})
	for i, w := range o.watchers {
		offset := w.every * time.Duration(i) / time.Duration(len(o.watchers))
		all.Go(func() {
			for next := time.Now().Add(offset); sleepUntil(ctx, next); {
				next = time.Now().Add(w.every)
				w.poll(ctx)
			}
		})
	}
	all.Wait()
}

// Sweep ends a run, once Run has returned. It reads each relay's feed to its end, and asks each
// auditor afresh for all that it holds, so that the record shows what was kept, and not only what
// passed by.
func (o *Observer) Sweep(ctx context.Context) {
	o.mu.Lock()
	watched := o.watched
	o.mu.Unlock()
	var all sync.WaitGroup
	all.Go(func() { o.finder.sweep(ctx) })
	for _, w := range o.watchers {
		all.Go(func() {
			if w.poll(ctx); w.node.Role == record.Auditor {
				w.sweep(ctx, watched)
			} else {
				w.drain(ctx)
			}
		})
	}
	all.Wait()
	if o.config.Window > 0 {
		o.finder.askForRoots(ctx)
	}
}

func sleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(t)):
	}
	return ctx.Err() == nil
}
