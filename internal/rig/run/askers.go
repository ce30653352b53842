package run

import (
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/simlog"
)

const (
	tileWidth = 256
	// No mirror reaches back for both more than a day and more than this many entries.
	beyondMirrors = 1 << 18
	stranger      = "an unknown node"
)

// askers notes, from a log's side, which node asks it what.
type askers struct {
	oldBelow int64
	oneIn    int64
	// partial is set if other drivers serve the log too, so that this one misses some who ask.
	partial bool

	mu      sync.Mutex
	asked   record.Asked
	byTile  map[int64][]string          // a sample of the old ranges
	awaited map[int64]func(node string) // by tile, until it is asked for
}

func (m *machine) newAskers(l *plan.Log, sim *simlog.Log) *askers {
	return &askers{
		oldBelow: min(sim.SizeAt(m.epoch.Add(-24*time.Hour)), sim.SizeAt(m.epoch)-beyondMirrors),
		oneIn:    int64(1 + m.Plan.FollowOneIn()/100),
		partial:  l.Everywhere,
		asked:    record.Asked{Origin: l.Origin, Requests: map[string]int{}},
		byTile:   map[int64][]string{},
		awaited:  map[int64]func(string){},
	}
}

// watched serves the log, which then knows each node by its name.
func (m *machine) watched(sim *simlog.Log, a *askers) http.Handler {
	names := map[string]string{}
	for _, n := range m.Plan.Nodes {
		names[n.URL], names[n.DialFrom.String()] = n.Name, n.Name
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		address, _, _ := net.SplitHostPort(r.RemoteAddr)
		name := stranger
		// Nodes that share a real machine share its address, but each gives its URL.
		words := strings.FieldsFunc(r.UserAgent(), func(r rune) bool { return strings.ContainsRune(" ;()+", r) })
		for _, word := range append(words, address) {
			if known := names[strings.TrimSuffix(word, "/")]; known != "" {
				name, r.RemoteAddr = known, known
			}
		}
		a.note(name, r)
		sim.ServeHTTP(w, r)
	})
}

func (a *askers) note(node string, r *http.Request) {
	tile, isRange := rangeOf(r)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.asked.Requests[node]++
	if tell := a.awaited[tile]; isRange && tell != nil {
		delete(a.awaited, tile)
		tell(node)
	}
	if !isRange || (tile+1)*tileWidth >= a.oldBelow {
		return
	}
	if a.asked.OldRequests++; a.asked.FirstOld.IsZero() {
		a.asked.FirstOld = time.Now()
	}
	if !a.partial && tile%a.oneIn == 0 && !slices.Contains(a.byTile[tile], node) {
		a.byTile[tile] = append(a.byTile[tile], node)
	}
}

// await has the next request for a tile reported.
func (a *askers) await(tile int64, tell func(node string)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.awaited[tile] = tell
}

// rangeOf returns the level-0 tile that a request asks for, or from which it asks for a proof.
func rangeOf(r *http.Request) (tile int64, ok bool) {
	if _, rest, isTile := strings.Cut(r.URL.Path, "/tile/"); isTile {
		t, err := tlog.ParseTilePath("tile/8/" + strings.TrimPrefix(rest, "8/"))
		return t.N, err == nil && t.L == 0
	}
	size, err := strconv.ParseInt(r.URL.Query().Get("first"), 10, 64)
	return size / tileWidth, err == nil
}

func (a *askers) summary() record.Asked {
	a.mu.Lock()
	defer a.mu.Unlock()
	asked := a.asked
	asked.Requests, asked.RangesByAskers = map[string]int{}, map[int]int{}
	for node, n := range a.asked.Requests {
		asked.Requests[node] = n
	}
	for _, nodes := range a.byTile {
		asked.RangesByAskers[len(nodes)]++
	}
	return asked
}
