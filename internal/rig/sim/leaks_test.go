package sim_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestTagsInSignaturesNeverLeaveTheRelay(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.StaticCT} {
		// Without auditors, the relay has only the copy that came before they went.
		for _, auditors := range []int{3, 0} {
			t.Run(fmt.Sprint(kind, " with ", auditors, " auditors up"), func(t *testing.T) {
				simulate(t, func(t *testing.T) { tagInSignatures(t, kind, auditors) })
			})
		}
	}
}

func tagInSignatures(t *testing.T, kind simlog.API, auditorsUp int) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1e6})
	w := newWorld(t, 4, 3, directory.Timing{}, sim.Log{Log: log})
	var tagged atomic.Pointer[[][]byte]
	w.Net.Tap = func(from, to, method string, request []byte) {
		if marks := tagged.Load(); marks != nil && containsAny(request, *marks) {
			t.Errorf("%s sent a tag to %s in %s", from, to, method)
		}
	}
	w.startBusy()
	base := log.Grow(5)
	time.Sleep(3 * time.Second)
	for _, name := range w.auditors[auditorsUp:] {
		w.Crash(name)
	}
	inBytes, inLine := log.Tag(simlog.TagSignature, base, 1), log.Tag(simlog.TagSignatureLine, base, 1)
	lastSignature := func(note []byte) []byte { return note[bytes.LastIndexByte(note, ' '):] }
	marks := [][]byte{lastSignature(w.Open(inBytes.Note).Bytes()), lastSignature(inLine.Note)}
	tagged.Store(&marks)
	for _, tag := range []simlog.Head{inBytes, inLine} {
		if got := w.give(w.relays[0], tag); got != api.Durable {
			t.Errorf("a copy of the current head was answered %q", got)
		}
	}
	time.Sleep(20 * time.Second)
	for _, name := range w.all {
		if w.diskHas(name, marks...) {
			t.Errorf("%s stores a tag", name)
		}
	}
}

func TestARelayNeverAsksALogAndFetchesNothingForAPendingHead(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				w, log := oldWorld(t, 4, 3, kind)
				var mu sync.Mutex
				usual, pending := map[string]bool{}, false
				w.Net.Tap = func(from, _, method string, request []byte) {
					mu.Lock()
					defer mu.Unlock()
					if call := fmt.Sprintf("%s %x", method, request); from == w.relays[0] && strings.HasPrefix(method, "mirror.") {
						if pending && !usual[call] {
							t.Errorf("with pending heads the relay asked %s", call)
						}
						usual[call] = true
					}
				}
				w.BootAll()
				time.Sleep(time.Minute)
				mu.Lock()
				pending = true
				mu.Unlock()
				asked, heads := len(questionsTo(log)), slices.Concat(w.oldHeads(log, 1001, 70_001, 50), w.oldHeads(log, firstSize-300, 13, 50))
				w.Node(w.relays[0]).Relay.Admit(t.Context(), intake.HandIn{Client: w.NewClient(), Heads: heads, Pollen: w.Node(w.relays[0]).Relay.Pollen()})
				time.Sleep(81 * time.Second)
				mu.Lock()
				if got := questionsTo(log)[asked:]; len(got) > 0 || len(usual) == 0 {
					t.Errorf("the relay made %d kinds of call, and the log was asked %v", len(usual), got)
				}
				mu.Unlock()
				w.Close()
				for _, r := range log.Requests() {
					if slices.Contains(w.relays, r.Requester) {
						t.Fatalf("%s asked the log for %s", r.Requester, r.URI)
					}
				}
			})
		})
	}
}

// A log that probes relays with a tag must not find the one at which its victim left it.
func TestAnswersAndTicketsDoNotTellWhereAHeadIsPending(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 4, 3, simlog.Tiles)
		w.BootAll()
		time.Sleep(10 * time.Second)
		probes := w.oldHeads(log, 1000, 1000, 256)
		w.giveAll(w.relays[0], probes[:1])
		time.Sleep(time.Minute) // With no crowd the head stays pending.
		// The prober goes on until it has used up its share of the relay.
		probe := func(name string) (seen []string) {
			r, client := w.Node(name).Relay, w.NewClient()
			for retry := false; !retry; {
				results, ticket := r.Admit(t.Context(), intake.HandIn{Client: client, Heads: probes, Pollen: r.Pollen()})
				collected, _ := r.Collect(ticket)
				seen, retry = append(seen, fmt.Sprint(results, collected)), results[len(results)-1].Status == api.Retry
			}
			return seen
		}
		if pending, unseen := probe(w.relays[0]), probe(w.relays[1]); !slices.Equal(pending[:len(pending)-1], unseen[:len(unseen)-1]) || pending[0] != unseen[0] {
			t.Errorf("the answers differ, in %d and %d hand-ins", len(pending), len(unseen))
		}
	})
}
