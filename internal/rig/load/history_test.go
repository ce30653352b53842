package load

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/record"
)

const oneLog = `version = 1
warmup = "0s"
duration = "1m"
network = { relays = 3, auditors = 1, standard_logs = 0 }
log = [{ name = "only", size = 20_000_000, growth = 1, sign_every = "1s" }]`

func nowhere(int) string { return "" }

func TestClientsHoldHeadsOfEveryAge(t *testing.T) {
	c, _ := newClients(t, oneLog, 1, nowhere)
	log, random, now := c.histories[0], rand.New(rand.NewPCG(1, 1)), time.Now()
	const draws = 4000
	distinct, overAnHour, overAMonth := map[string]bool{}, 0.0, 0.0
	for range draws {
		note := log.draw(random, now)
		size, _ := strconv.ParseInt(string(bytes.Split(note, []byte("\n"))[1]), 10, 64)
		age := time.Duration(log.sim.SizeAt(now)-size) * time.Second
		if !bytes.Equal(note, log.sim.HeadAt(now.Add(-age)).Note) {
			t.Fatalf("the log never served %q", note)
		}
		if distinct[string(note)] = true; age > time.Hour {
			overAnHour++
		}
		if age > 30*24*time.Hour {
			overAMonth++
		}
	}
	if math.Abs(overAnHour/draws-0.49) > 0.03 || math.Abs(overAMonth/draws-0.086) > 0.02 || len(distinct) < draws*6/10 {
		t.Errorf("of %d heads, %v are over an hour old, %v over a month, and %d distinct", draws, overAnHour, overAMonth, len(distinct))
	}
}

func TestEachClientOfALogThatSignsAfreshHasItsOwnHead(t *testing.T) {
	c, _ := newClients(t, strings.Replace(oneLog, "relays = 3", `relays = 3, afresh = ["only"]`, 1), 1, nowhere)
	log, random, distinct := c.histories[0], rand.New(rand.NewPCG(1, 1)), map[head.ID]bool{}
	const draws = 200
	for range draws {
		h, err := c.config.Plan.Editions[0].Directory.Logs().Open(log.draw(random, c.config.Zero))
		if err != nil || h.Tree().Hash != log.sim.Root(h.Size()) {
			t.Fatalf("%v is not the log's (%v)", h, err)
		}
		distinct[h.ID()] = true
	}
	if len(distinct) != draws {
		t.Errorf("%d of %d heads are distinct", len(distinct), draws)
	}
}

func TestATicketIsFollowedUntilNothingWaits(t *testing.T) {
	var collections atomic.Int64
	c, dir := newClients(t, oneLog, 1, func(int) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			answer := `{"heads":[{"status":"durable","proof":[]},{"status":"durable"},{"status":"durable"}],"ticket":"T"}`
			if string(body) == "T" {
				collections.Add(1)
				answer = `{"heads":[{"state":"consistent","proof":[]},{"state":"consistent","proof":[]},{"state":"conflicting","evidence":{}}]}`
			}
			_, _ = io.WriteString(w, answer)
		}))
		t.Cleanup(server.Close)
		return server.URL
	})
	h := &handIn{due: time.Now(), relay: c.relays[0], client: Addresses.Addr(), heads: bytes.Fields([]byte("a b c"))}
	if err := c.send(new(attempt), h, usualPatience); err != nil {
		t.Fatal(err)
	}
	for c.Collecting() {
		time.Sleep(10 * time.Millisecond)
	}
	if want := (Fates{Taken: 3, LetGo: [6]int64{1, 1}, Conflicting: 1}); c.Fates() != want || collections.Load() != 1 {
		t.Errorf("%+v after %d collections, want %+v after one", c.Fates(), collections.Load(), want)
	}
	if err := c.config.Records[0].Flush(); err != nil {
		t.Fatal(err)
	}
	if facts, err := record.Read(dir); err != nil || len(facts.Told) != 1 {
		t.Errorf("the evidence is not in the record (%v)", err)
	}
}

// FuzzSkim requires that skimming an answer, as a relay encodes it, finds what decoding it does.
func FuzzSkim(f *testing.F) {
	f.Add("durable", "pollen", false)
	f.Add("retry", `"status":"durable"`, false)
	f.Add("durable", `"ticket":"no"`, true)
	f.Fuzz(func(t *testing.T, status, pollen string, overBudget bool) {
		body, _ := json.Marshal(record.Answer{Heads: []record.Result{{Status: status, OverBudget: overBudget}}, Pollen: []string{pollen}, Ticket: "T"})
		a := attempt{response: response{body: body}}
		quick, _ := a.read(&handIn{heads: make([][]byte, 1)})
		slow, _ := a.read(&handIn{heads: make([][]byte, 1), audited: true})
		if q, s := quick.Heads[0], slow.Heads[0]; q.Status != s.Status || q.OverBudget != s.OverBudget || quick.Ticket != slow.Ticket {
			t.Errorf("%+v, but %+v when decoded", quick, slow)
		}
	})
}

func BenchmarkOldHead(b *testing.B) {
	c, _ := newClients(b, oneLog, 1, nowhere)
	random := rand.New(rand.NewPCG(1, 1))
	for b.Loop() {
		c.histories[0].draw(random, time.Now().Add(-rand.N(100*24*time.Hour)))
	}
}

func BenchmarkOldTile(b *testing.B) {
	c, _ := newClients(b, oneLog, 1, nowhere)
	for b.Loop() {
		c.histories[0].sim.ServeHTTP(httptest.NewRecorder(), &http.Request{URL: &url.URL{Path: fmt.Sprintf("/tile/0/x%03d/%03d", 1+rand.N(70), rand.N(1000))}})
	}
}
