package sim_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/frames"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/receipt"
)

// unevenLog says how long a log takes for a proof, by the request's number and the time since the first.
type unevenLog func(request int64, since time.Duration) time.Duration

func TestALogThatIsSometimesSlowGetsFewHeadsPublishedAndHidesNoFork(t *testing.T) {
	for name, delayOf := range map[string]unevenLog{
		"one answer in twenty takes 8 s": func(request int64, _ time.Duration) time.Duration {
			if request%20 == 0 {
				return 8 * time.Second
			}
			return 15 * time.Millisecond
		},
		"it stands still for 4 s": func(_ int64, since time.Duration) time.Duration {
			if since > 8*time.Second && since < 12*time.Second {
				return 12*time.Second - since
			}
			return 15 * time.Millisecond
		},
		"heads come faster than answers": func(int64, time.Duration) time.Duration { return 600 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) { simulate(t, delayOf.play) })
	}
}

func (delayOf unevenLog) play(t *testing.T) {
	const seconds, perSecond, forkSize, mostUnproven = 20, 150, 8_999_999, 30
	var requests, receipts, unproven atomic.Int64
	var began atomic.Pointer[time.Time]
	w, log := oldWorld(t, 5, 1, simlog.RFC6962)
	w.behind(refusing(http.StatusBadGateway, "", func(r *http.Request) bool {
		if began.Load() == nil || !strings.Contains(r.URL.Path, "consistency") {
			return false
		}
		if r.URL.Query().Get("first") == fmt.Sprint(forkSize) {
			return !clock.Sleep(r.Context(), time.Hour)
		}
		return !clock.Sleep(r.Context(), delayOf(requests.Add(1), time.Since(*began.Load())))
	})).BootAll()
	exit, fork := w.bareExit(w.relays[0]), oldFork(log, forkSize)
	count := func(encoded []byte) {
		if r, err := peer.Decode[receipt.Receipt](encoded); err != nil || r.Bridge == nil {
			unproven.Add(1)
		}
		receipts.Add(1)
	}
	began.Store(new(time.Now()))
	for n, h := range w.oldHeads(log, 1000, 1001, seconds*perSecond) {
		exit.Offer(w.auditors[0], frames.Lane{At: runner.Entry}, frames.Item{Offer: frames.OfferOf(h.Bytes()), Done: count})
		if n == (seconds-1)*perSecond {
			exit.Offer(w.auditors[0], frames.Lane{At: runner.Entry}, frames.Item{Offer: frames.OfferOf(w.Open(fork.Note).Bytes())})
		}
		if (n+1)%(perSecond/10) == 0 {
			time.Sleep(100 * time.Millisecond)
		}
	}
	held := w.held(20*time.Second, fork)
	w.Within(time.Minute, "every head has a receipt", func() bool { return receipts.Load() == seconds*perSecond })
	t.Logf("%d heads went unproven, the log got %d requests, and the fork was held %v after the last head", unproven.Load(), requests.Load(), held)
	var symptom error
	if unproven.Load() > mostUnproven {
		symptom = fmt.Errorf("%d heads of an honest log went to every auditor", unproven.Load())
	}
	knownbug.Expect(t, "K1041", symptom)
}
