package observe

import (
	"bytes"
	"context"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

const (
	// backlog is the length of a page after which a feed probably has more.
	backlog = 50
	// statusEvery is how often an auditor is asked for its status while its feed stands still.
	statusEvery = time.Second
)

// watcher follows one node.
type watcher struct {
	*Observer
	node  record.Node
	every time.Duration

	// These are guarded by the Observer's mu.
	seen    memory
	largest map[string]int64 // by origin
	records map[string]bool  // the notes that were the largest when they came

	polling     sync.Mutex // guards the rest
	feedCursor  string
	feedStill   bool // at the last poll
	statusAsked time.Time
	lastStatus  []byte
	cosigned    map[record.Ref]bool
	sampled     time.Time // up to when the allowance of cosigned notes is spent
	turn        int       // picks the log to sample
	logs        map[string]*logView
}

// memory holds what has been recorded, for each way of showing it.
type memory map[way]map[record.Ref]bool

type way struct {
	via     record.Via
	verdict string
}

// logView is what the node has said about one log.
type logView struct {
	status      record.Status
	forksRead   int // the count in the status when the list was last read
	forksCursor string
	restUntil   time.Time
}

func newWatcher(o *Observer, node record.Node, every time.Duration) *watcher {
	w := &watcher{
		Observer: o, node: node, every: every, seen: memory{}, largest: map[string]int64{}, records: map[string]bool{}, logs: map[string]*logView{},
		cosigned: map[record.Ref]bool{}, sampled: time.Now(), turn: len(o.watchers),
	}
	if node.Role == record.Relay {
		w.seen = o.atRelays
	}
	return w
}

// poll ignores errors: the rig kills nodes, and the next poll tries again.
func (w *watcher) poll(ctx context.Context) {
	w.polling.Lock()
	defer w.polling.Unlock()
	// A backlog on the feed must not hold up the other lists.
	var reading sync.WaitGroup
	defer reading.Wait()
	wasStill, still := w.feedStill, make(chan bool, 1)
	reading.Go(func() {
		w.feedStill = w.pollFeed(ctx)
		still <- w.feedStill
	})
	if w.node.Role == record.Relay {
		w.pollPollen(ctx)
		return
	}
	// New evidence and reports of a rate come with an entry on the feed. The status may follow
	// a moment later, so the next poll asks for it too.
	if !wasStill || time.Since(w.statusAsked) >= statusEvery || !<-still {
		w.pollStatus(ctx)
	}
	for _, log := range w.logs {
		if log.status.Forks != log.forksRead && time.Now().After(log.restUntil) {
			reading.Go(func() { w.pollForks(ctx, log) })
		}
	}
	w.pollCosigned(ctx)
}

// pollFeed reads one page, or a backlog until the next poll is due. It reports whether the node
// answered that nothing is new.
func (w *watcher) pollFeed(ctx context.Context) (still bool) {
	began, before := time.Now(), w.feedCursor
	err := w.readFeed(ctx, func(p page) bool { return len(p.Heads) >= backlog && time.Since(began) <= w.every })
	return err == nil && w.feedCursor == before
}

func (w *watcher) readFeed(ctx context.Context, goOn func(page) bool) (err error) {
	w.feedCursor, err = w.pages(ctx, "/v1/feed", url.Values{}, w.feedCursor, func(p page) bool {
		w.noteHeads(record.ViaFeed, w.thinned(p))
		return goOn(p)
	})
	return err
}

// thinned leaves out the unresolved heads that are not in the sample. The largest so far stays,
// since it may be the other half of a fork.
func (w *watcher) thinned(p page) page {
	w.mu.Lock()
	defer w.mu.Unlock()
	p.Heads = slices.DeleteFunc(slices.Clone(p.Heads), func(h listed) bool {
		if h.Verdict != "unresolved" || w.config.Follows == nil || w.victims[signedPart(h.Checkpoint)] {
			return false
		}
		note := []byte(h.Checkpoint)
		origin, digits, _ := strings.Cut(placeOf(note), "\n")
		size, err := strconv.ParseInt(digits, 10, 64)
		if err != nil || size > w.largest[origin] {
			w.largest[origin], w.records[h.Checkpoint] = size, true
		}
		return !w.records[h.Checkpoint] && !w.config.Follows(origin, size, note)
	})
	return p
}

// note records those of items that the node has not shown in this way before,
// and returns how many they were. A provisional verdict is recorded each time, since it must end.
func (w *watcher) note(via record.Via, verdict string, items [][]byte) int {
	s := record.Sighting{Node: w.node.Name, At: time.Now(), Via: via, Verdict: verdict}
	w.mu.Lock()
	defer w.mu.Unlock()
	key := way{via, verdict}
	if w.seen[key] == nil {
		w.seen[key] = map[record.Ref]bool{}
	}
	for _, item := range items {
		if ref := w.record.Ref(item); !w.seen[key][ref] || verdict == "linked" || verdict == "contested" {
			w.seen[key][ref] = true
			if via == record.ViaFeed && w.places[ref] == "" {
				w.places[ref] = placeOf(item)
			}
			s.Refs = append(s.Refs, ref)
		}
	}
	if len(s.Refs) > 0 {
		w.record.Sighting(s)
	}
	return len(s.Refs)
}

func (w *watcher) noteHeads(via record.Via, p page) {
	byVerdict := map[string][][]byte{}
	for _, h := range p.Heads {
		byVerdict[h.Verdict] = append(byVerdict[h.Verdict], []byte(h.Checkpoint))
	}
	for verdict, heads := range byVerdict {
		w.note(via, verdict, heads)
	}
}

// placeOf returns a note's first two lines: its origin and size.
func placeOf(note []byte) string {
	origin, rest, _ := bytes.Cut(note, []byte("\n"))
	size, _, _ := bytes.Cut(rest, []byte("\n"))
	return string(origin) + "\n" + string(size)
}
