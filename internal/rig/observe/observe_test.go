package observe_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/rig/observe"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/simlog"
)

const feedPage = 60

// fakeNode serves its evidence two pieces a page.
type fakeNode struct {
	sync.Mutex
	feed, folded []string
	forks        []int
	pollen       string
	verdict      string
	delay        time.Duration
	requests     int
	down         bool
	failAt       int // the number of the one request that fails
}

func (n *fakeNode) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(n.delay)
	n.Lock()
	defer n.Unlock()
	if n.requests++; n.requests == n.failAt || n.down {
		return nil, os.ErrDeadlineExceeded
	}
	after, _ := strconv.Atoi(r.FormValue("after"))
	answer := map[string]any{}
	list := func(notes []string) {
		var heads []map[string]string
		for _, note := range notes {
			heads = append(heads, map[string]string{"checkpoint": note, "verdict": n.verdict})
		}
		answer["heads"] = heads
	}
	w := httptest.NewRecorder()
	switch r.URL.Path {
	case "/v1/feed":
		end := min(after+feedPage, len(n.feed))
		list(n.feed[min(after, end):end])
		answer["next"] = strconv.Itoa(end)
	case "/v1/heads":
		list(n.folded)
	case "/v1/forks":
		answer["forks"] = n.forks[after:min(after+2, len(n.forks))]
		if after+2 < len(n.forks) {
			answer["next"] = strconv.Itoa(after + 2)
		}
	case "/v1/status":
		answer["logs"] = []map[string]any{{"origin": "log.test", "forks": len(n.forks)}}
	case "/v1/pollen":
		_, err := w.WriteString(n.pollen)
		return w.Result(), err
	}
	err := json.NewEncoder(w).Encode(answer)
	return w.Result(), err
}

func (n *fakeNode) change(do func()) time.Time {
	n.Lock()
	defer n.Unlock()
	do()
	return time.Now()
}

func recorded(t *testing.T, do func(*record.Writer)) *record.Record {
	t.Helper()
	dir := t.TempDir()
	w, err := record.Create(dir)
	if err != nil {
		t.Fatal(err)
	}
	do(w)
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	r, err := record.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func sightingsOf(r *record.Record, node string, via record.Via, data string) (found []record.Sighting) {
	for _, s := range r.Sightings {
		if s.Node == node && s.Via == via && slices.Contains(s.Refs, record.RefOf([]byte(data))) {
			found = append(found, s)
		}
	}
	return found
}

func TestTheSweepRecordsAVerdictThatIsStillProvisional(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		note := string(simlog.New(simlog.Config{Origin: "log.test"}).Sign(1).Note)
		node := &fakeNode{feed: []string{note}, verdict: "linked"}
		r := recorded(t, func(w *record.Writer) {
			o := observe.New(w, observe.Config{Client: &http.Client{Transport: node}, Nodes: []record.Node{{Name: "auditor", Role: record.Auditor, URL: "http://node.test"}}})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			o.Run(ctx)
			o.Sweep(t.Context())
		})
		if s := sightingsOf(r, "auditor", record.ViaFeed, note); len(s) != 2 || s[1].Verdict != "linked" || s[1].At.Sub(s[0].At) < 59*time.Second {
			t.Errorf("got %v, want the first sighting and the sweep's", s)
		}
	})
}

func TestObserverSeesEachThingOnceAndSoon(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "log.test"})
		note := func(size int64) string { return string(log.Sign(size).Note) }
		node := &fakeNode{feed: []string{note(1)}, forks: []int{1, 2, 3}, pollen: note(1) + note(2)}
		var changed time.Time
		r := recorded(t, func(w *record.Writer) {
			o := observe.New(w, observe.Config{Client: &http.Client{Transport: node}, Nodes: []record.Node{
				{Name: "auditor", Role: record.Auditor, URL: "http://node.test/"}, {Name: "relay", Role: record.Relay, URL: "http://node.test"},
			}})
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			go o.Run(ctx)
			time.Sleep(1234 * time.Millisecond)
			changed = node.change(func() {
				for size := range int64(2 * feedPage) {
					node.feed = append(node.feed, note(size+2))
				}
				node.forks = []int{0, 1, 2, 3} // the new one is not on the last page
			})
			<-ctx.Done()
			node.change(func() { node.feed, node.folded = node.feed[2:], node.feed[:1] })
			o.Sweep(t.Context())
		})

		for via, data := range map[record.Via]string{record.ViaFeed: note(2*feedPage + 1), record.ViaForks: "0"} {
			s := slices.DeleteFunc(sightingsOf(r, "auditor", via, data), func(s record.Sighting) bool { return s.Final })
			if len(s) != 1 || s[0].At.Before(changed) || s[0].At.Sub(changed) > 100*time.Millisecond {
				t.Errorf("%s changed at %v, sightings %v", via, changed, s)
			}
		}
		if s := sightingsOf(r, "relay", record.ViaPollen, note(2)); len(s) != 1 {
			t.Errorf("pollen: %v", s)
		}
		for size, want := range map[int64]bool{1: true, 2: false, 3: true} {
			final := slices.ContainsFunc(sightingsOf(r, "auditor", record.ViaHeads, note(size)), func(s record.Sighting) bool { return s.Final })
			if final != want {
				t.Errorf("head %d in the sweep: %v", size, final)
			}
		}
	})
}

func observerOf(w *record.Writer, role string, node *fakeNode) *observe.Observer {
	return observe.New(w, observe.Config{
		Client: &http.Client{Transport: node}, CosignedEvery: time.Hour,
		Nodes: []record.Node{{Name: role, Role: role, URL: "http://node.test"}},
	})
}

func TestSweepReadsARelaysFeedToItsEnd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node := &fakeNode{feed: append(slices.Repeat([]string{"honest"}, 20*feedPage), "forged"), delay: time.Second, failAt: 10}
		r := recorded(t, func(w *record.Writer) { observerOf(w, record.Relay, node).Sweep(t.Context()) })
		if s := sightingsOf(r, record.Relay, record.ViaFeed, "forged"); len(s) != 1 {
			t.Errorf("sightings of the last head: %v", s)
		}
	})
}

func TestStillAuditorIsSparedYetHeard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node := &fakeNode{}
		var changed time.Time
		r := recorded(t, func(w *record.Writer) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			time.AfterFunc(5050*time.Millisecond, func() { node.change(func() { node.forks, changed = []int{7}, time.Now() }) })
			observerOf(w, record.Auditor, node).Run(ctx)
		})
		node.change(func() {
			if s := sightingsOf(r, record.Auditor, record.ViaForks, "7"); len(s) != 1 || s[0].At.Sub(changed) > time.Second || node.requests > 115 {
				t.Errorf("changed at %v, sightings %v, after %d requests", changed, s, node.requests)
			}
		})
	})
}

func TestANewDiskWithAsManyPiecesOfEvidenceIsReadAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node := &fakeNode{forks: []int{1, 2}}
		r := recorded(t, func(w *record.Writer) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			time.AfterFunc(2*time.Second, func() { node.change(func() { node.down = true }) })
			time.AfterFunc(5*time.Second, func() { node.change(func() { node.down, node.forks = false, []int{1, 3} }) })
			observerOf(w, record.Auditor, node).Run(ctx)
		})
		if s := sightingsOf(r, record.Auditor, record.ViaForks, "3"); len(s) != 1 {
			t.Errorf("sightings of the new piece: %v", s)
		}
	})
}

func TestPollenIsRecordedBareAndSampledWhole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "log.test"})
		const cosignature, mark = "— auditor AAAA\n", "— stranger AAAA\n"
		first, second := string(log.Sign(1).Note), string(log.Sign(2).Note)
		r := recorded(t, func(w *record.Writer) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			observe.New(w, observe.Config{
				Client: &http.Client{Transport: &fakeNode{pollen: first + cosignature + second + cosignature + mark}},
				Nodes:  []record.Node{{Name: "relay", Role: record.Relay, URL: "http://node.test"}}, Auditors: []string{"auditor"},
				CosignedEvery: 3 * time.Second, OffBranch: func(_ string, size int64, _ string) bool { return size == 2 },
			}).Run(ctx)
		})
		for _, bare := range []string{first, second + mark} {
			if s := sightingsOf(r, "relay", record.ViaPollen, bare); len(s) != 1 {
				t.Errorf("%q: %v", bare, s)
			}
		}
		want := record.Cosigned{Node: "relay", Note: record.RefOf([]byte(second + cosignature + mark)), OffBranch: true}
		if len(r.Cosigned) > 0 {
			want.At = r.Cosigned[0].At
		}
		if !slices.Equal(r.Cosigned, []record.Cosigned{want}) || want.At.IsZero() {
			t.Errorf("sampled %v, want %v", r.Cosigned, want)
		}
	})
}

func TestScan(t *testing.T) {
	log := simlog.New(simlog.Config{Origin: "log.test"})
	stored, absent := log.Sign(1).Note, log.Sign(2).Note
	lookalike := append([]byte("X"), stored[1:]...)
	needles := observe.Needles{
		Heads:   [][]byte{stored, absent, lookalike},
		Clients: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("2001:db8::/32")},
	}
	for text, want := range map[string]int{
		"peer=127.0.0.1:80 at 10:11:12.5": 0, "from 10.2.3.4:5678": 1, `{"ip":"10.2.3.4"}`: 1, "[2001:db8:7::1]:80": 1, "refused10.2.3.4.": 1,
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "table"), fmt.Appendf(nil, "\x00%s\xff%s", text, stored), 0o600); err != nil {
			t.Fatal(err)
		}
		r := recorded(t, func(w *record.Writer) {
			if err := observe.Scan(w, "relay", needles, dir, dir+"/gone"); err != nil {
				t.Fatal(err)
			}
		})
		if len(r.Scans[0].Found) != want || !slices.Equal(r.Sightings[0].Refs, []record.Ref{record.RefOf(stored)}) {
			t.Errorf("%q: %+v, %+v", text, r.Scans, r.Sightings)
		}
	}
}
