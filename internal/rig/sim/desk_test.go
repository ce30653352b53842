package sim_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/frames"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// bareExit replaces a relay by one that offers auditors what the test says.
func (w *world) bareExit(name string) *frames.Offerer {
	return frames.NewOfferer(w.t.Context(), w.Start(name, func(host.Env) func(context.Context) { return nil }).Net)
}

// receiptFor returns the receipt for one offer of h, and what it must name.
func (w *world) receiptFor(exit *frames.Offerer, h head.Head) (receipt.Receipt, head.ID) {
	w.t.Helper()
	offer, done := frames.OfferOf(h.Bytes()), make(chan []byte, 1)
	exit.Offer(w.auditors[0], frames.Lane{At: runner.Entry}, frames.Item{Offer: offer, Done: func(r []byte) { done <- r }})
	r, err := peer.Decode[receipt.Receipt](<-done)
	if err != nil {
		w.t.Fatalf("no receipt: %v", err)
	}
	return r, offer.Nonce.Subject(h)
}

func TestEachOfferOfAKeptHeadGetsItsOwnReceiptWithoutTheLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, log := oldWorld(t, 5, 3, simlog.RFC6962)
		var questions atomic.Int64
		w.behind(refusing(0, "", func(r *http.Request) bool {
			if strings.Contains(r.URL.Path, "consistency") {
				questions.Add(1)
			}
			return false
		})).BootAll()
		exit, h := w.bareExit(w.relays[0]), w.oldHeads(log, 5000, 1, 1)[0]
		first, _ := w.receiptFor(exit, h)
		for _, name := range w.auditors {
			w.Boot(name)
		}
		time.Sleep(90 * time.Second)
		asked := questions.Load()
		second, subject := w.receiptFor(exit, h)
		var v receipt.Verifier
		if !v.VerifyID(w.Directory(), subject, second) || second.Bridge == nil || v.VerifyID(w.Directory(), subject, first) {
			t.Errorf("of %+v and %+v, just the second must serve the second offer", first, second)
		}
		if asked == 0 || questions.Load() != asked {
			t.Errorf("the log had %d questions after one offer, and %d after two", asked, questions.Load())
		}
	})
}

func TestHeadsThatWaitForASilentLogHoldUpNoOtherLog(t *testing.T) {
	simulate(t, func(t *testing.T) {
		silent := simlog.New(simlog.Config{Origin: "example.com/silent", Size: firstSize})
		prompt := simlog.New(simlog.Config{Origin: "example.com/prompt", Size: firstSize})
		w := newWorld(t, 5, 3, directory.Timing{}, sim.Log{Log: silent}, sim.Log{Log: prompt})
		var hangs atomic.Bool
		w.behind(refusing(http.StatusBadGateway, "", func(r *http.Request) bool {
			return hangs.Load() && r.URL.Host == "log-0.test" && !clock.Sleep(r.Context(), time.Hour)
		})).BootAll()
		hangs.Store(true)
		exit := w.bareExit(w.relays[0])
		for _, h := range w.oldHeads(silent, 1000, 300, 300) {
			exit.Offer(w.auditors[0], frames.Lane{At: runner.Entry}, frames.Item{Offer: frames.OfferOf(h.Bytes())})
		}
		began := time.Now()
		if r, _ := w.receiptFor(exit, w.oldHeads(prompt, 5000, 1, 1)[0]); r.Bridge == nil || time.Since(began) >= 2*time.Second {
			t.Errorf("after %v: %+v", time.Since(began), r)
		}
	})
}
