package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func served(t *testing.T, log *simlog.Log, handler http.Handler) head.LogConfig {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return head.LogConfig{Origin: log.Origin(), Key: log.Key(), URL: server.URL + "/", API: log.API()}
}

// canonical spells h as nodes do, who may flip an ECDSA signature.
func (w *world) canonical(h simlog.Head) simlog.Head {
	h.Note = w.open(h).Bytes()
	return h
}

// awaitPollen waits until every relay hands out the log's present head.
func (w *world) awaitPollen() {
	w.t.Helper()
	current := w.canonical(w.log.Head())
	for _, relay := range w.Relays {
		w.await(relay.Name+" hands out the log's head", func() bool { return bytes.HasPrefix(w.body(relay, api.PollenPath), current.Note) })
	}
}

func TestForksAreProvenThroughEveryKindOfLog(t *testing.T) {
	for _, kind := range []simlog.API{simlog.SumDB, simlog.StaticCT, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 70_000_100, API: kind})
			w := worldOf(t, 3, 2, log, served(t, log, log))
			w.awaitPollen()
			size := log.Grow(500).Size
			w.awaitPollen()
			w.traffic(w.Relays...)
			honest := w.canonical(log.Sign(12_345))
			forks := []simlog.Head{
				log.Fork("same", size-1).Sign(size),
				log.Fork("smaller", size-200).Sign(size - 150),
				log.Fork("power of two", 1<<20-3).Sign(1 << 20),
				log.Fork("larger", size-1).Sign(size + 40),
			}
			for i := range forks {
				forks[i] = w.canonical(forks[i])
			}
			for i, h := range append(forks, honest) {
				w.acknowledged(w.newClient(), w.Relays[i%len(w.Relays)], h)
			}
			w.awaitVerdict(forks[3], api.Unresolved)
			log.Grow(100)
			for _, h := range forks {
				w.awaitProof(h)
			}
			w.awaitVerdict(honest, api.Consistent)
		})
	}
}

// proofDesk fronts an RFC 6962 log, and records the requests for proofs.
type proofDesk struct {
	log *simlog.Log

	mu    sync.Mutex
	asked map[string][]time.Time // by the smaller size
	// closed makes the desk answer 429.
	closed atomic.Bool
}

const retryAfter = 3 * time.Second

func (d *proofDesk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if strings.HasSuffix(r.URL.Path, "/get-sth-consistency") {
		d.mu.Lock()
		first := r.URL.Query().Get("first")
		d.asked[first] = append(d.asked[first], time.Now())
		d.mu.Unlock()
		if d.closed.Load() {
			w.Header().Set("Retry-After", fmt.Sprint(retryAfter.Seconds()))
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
	}
	d.log.ServeHTTP(w, r)
}

func (d *proofDesk) requests(h simlog.Head) []time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.asked[fmt.Sprint(h.Size)])
}

func ctWorld(t *testing.T, auditors int) (*world, *proofDesk) {
	t.Parallel()
	log := simlog.New(simlog.Config{Origin: "ct.example/2027", Size: 70_000_100, API: simlog.RFC6962})
	desk := &proofDesk{log: log, asked: map[string][]time.Time{}}
	w := worldOf(t, 3, auditors, log, served(t, log, desk))
	w.awaitPollen()
	w.traffic(w.Relays...)
	return w, desk
}

func TestOnlyAFewAuditorsAskALogWithoutTiles(t *testing.T) {
	w, desk := ctWorld(t, 7)
	var heads []simlog.Head
	for i := range int64(5) {
		heads = append(heads, w.canonical(w.log.Sign(1001+1000*i)))
		w.acknowledged(w.newClient(), w.Relays[0], heads[i])
	}
	for _, h := range heads {
		w.awaitVerdict(h, api.Consistent)
		if asked := len(desk.requests(h)); asked < 1 || asked > 3 {
			t.Errorf("the log was asked %d times about size %d, want 1 to 3", asked, h.Size)
		}
	}

	for _, auditor := range w.Auditors {
		auditor.Kill()
	}
	time.Sleep(timing.Poll) // Their last requests may still be on their way.
	before, unseen := len(w.log.Requests()), w.canonical(w.log.Sign(777))
	w.acknowledged(w.newClient(), w.Relays[0], unseen)
	time.Sleep(quiet)
	for _, request := range w.log.Requests()[before:] {
		t.Errorf("a relay asked the log for %s", request.URI)
	}
	w.restart(w.Auditors...)
	w.awaitVerdict(unseen, api.Consistent)
}

func TestRetryAfterIsHonoured(t *testing.T) {
	w, desk := ctWorld(t, 1)
	desk.closed.Store(true)
	old := w.canonical(w.log.Sign(1001))
	w.acknowledged(w.newClient(), w.Relays[0], old)
	w.await("the auditor has asked twice", func() bool { return len(desk.requests(old)) >= 2 })
	desk.closed.Store(false)
	w.awaitVerdict(old, api.Consistent)
	asked := desk.requests(old)
	for i := 1; i < len(asked); i++ {
		if pause := asked[i].Sub(asked[i-1]); pause < retryAfter {
			t.Errorf("request %d came after %v, though the log asked for %v", i+1, pause, retryAfter)
		}
	}
}

func TestAForkAcrossAKeyRotationIsProven(t *testing.T) {
	t.Parallel()
	// The two have the same entries, under different keys.
	config := simlog.Config{Origin: "example.com/log", Size: 5000}
	successor := simlog.New(config)
	config.KeyOf = "example.com/retiring-key"
	retiring := simlog.New(config)
	var serving atomic.Pointer[simlog.Log]
	serving.Store(retiring)
	entry := served(t, retiring, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serving.Load().ServeHTTP(w, r) }))
	w := worldOf(t, 3, 2, retiring, entry)
	w.awaitMirrors()
	if status := w.handInAs(w.newClient(), w.Relays[0], successor.Sign(4000)); status != api.Refused {
		t.Fatalf("a head under a key that is not listed yet is %s", status)
	}

	entry.Keys = []string{successor.Key()}
	w.relist(entry)
	successor.Grow(300)
	serving.Store(successor)
	w.log = successor
	w.awaitMirrors()
	w.traffic(w.Relays...)
	honest, victim := retiring.Sign(5100), retiring.Fork("victim", 5050).Sign(5200)
	w.acknowledged(w.newClient(), w.Relays[0], honest)
	w.acknowledged(w.newClient(), w.Relays[1], victim)
	w.awaitVerdict(honest, api.Consistent)
	w.awaitProof(victim)

	entry.Key, entry.Keys = successor.Key(), nil
	w.relist(entry)
	for _, h := range []simlog.Head{honest, retiring.Sign(5250)} {
		if status := w.handInAs(w.newClient(), w.Relays[0], h); status != api.Refused {
			t.Errorf("a head under the retired key is %s", status)
		}
	}
	successor.Grow(300)
	w.awaitMirrors()
}

// relist has the keeper replace the only log's entry, and waits until every node has it.
func (w *world) relist(entry head.LogConfig) {
	w.t.Helper()
	keeper, spec := nodedir.Keeper{Dir: filepath.Join(w.dir, "network")}, w.Directory.Spec()
	spec.Logs = []head.LogConfig{entry}
	must.Do(os.WriteFile(filepath.Join(keeper.Dir, nodedir.SourceFile), must.Get(spec.Source()), 0o600))
	must.Do(os.WriteFile(filepath.Join(w.dir, "logs.toml"), must.Get(head.FormatLogs(spec.Logs)), 0o600))
	var err error
	w.Directory, _, err = keeper.Sign(false)
	must.Do(err)
	if output, err := w.command(nil, "directory", "push", "--dir", keeper.Dir, w.Relays[0].URL); err != nil {
		w.t.Fatalf("%v\n%s", err, output)
	}
	for _, node := range w.Nodes() {
		w.await(node.Name+" has the new directory", func() bool {
			var status api.Status
			return node.Get(w.t.Context(), "/v1/status", &status) == nil && status.Directory == w.Directory.Serial()
		})
	}
}
