package flow

import (
	"fmt"
	"os"
	"testing"
)

var allLies = []conduct{drops, stalls, hoards}

// sustained measures the receipts a second of a road that is just saturated.
func sustained(w *world) float64 {
	w.run(10*second, w.capacity())
	return float64(w.run(10*second, w.capacity()).receipts) / 10
}

func (w *world) mustDrain(beats int) (all tally) {
	w.t.Helper()
	for ; w.heads > 0; beats-- {
		if beats == 0 {
			w.t.Fatalf("%d heads have no receipt", w.heads)
		}
		one := w.run(1, 0)
		all.offers, all.repeats = all.offers+one.offers, all.repeats+one.repeats
	}
	return all
}

func checkOverload(t *testing.T, w *world, capacity, times float64, seconds int) {
	w.run(10*second, times*capacity)
	got := w.run(seconds*second, times*capacity)
	if rate := float64(got.receipts) / float64(seconds); rate < 0.9*capacity {
		t.Errorf("%.0f receipts a second, of %.0f", rate, capacity)
	}
	if share := ratio(got.repeats, got.offers); share > 0.1 {
		t.Errorf("%.2f of all offers were repeats", share)
	}
	if queued := float64(w.onRoad()) / capacity; queued > 10 {
		t.Errorf("%.1f s of work wait on the road", queued)
	}
	if worst := w.worst(urgent); worst > 10 {
		t.Errorf("an urgent fork took %.1f s", worst)
	}
}

func TestOverloadCostsNoThroughput(t *testing.T) {
	capacity := sustained(newWorld(t, 1, 60, 12, 0.02, allLies...))
	for _, times := range []float64{2, 5, 10} {
		t.Run(fmt.Sprint(times), func(t *testing.T) {
			checkOverload(t, newWorld(t, uint64(times), 60, 12, 0.02, allLies...), capacity, times, 30)
		})
	}
}

func TestOverloadCostsNoThroughputAtFullSize(t *testing.T) {
	if os.Getenv("TREEPOLLEN_LONG") != "1" {
		t.Skip("set TREEPOLLEN_LONG=1 to run this")
	}
	capacity := sustained(newWorld(t, 1, 400, 80, 0.02, allLies...))
	checkOverload(t, newWorld(t, 2, 400, 80, 0.02, allLies...), capacity, 10, 20)
}

func TestAnOutageLeavesTheBacklogAtItsRelays(t *testing.T) {
	capacity := sustained(newWorld(t, 1, 20, 4, 0.01, stalls))
	w := newWorld(t, 2, 20, 4, 0.01, stalls)
	w.run(10*second, capacity/2)
	w.kill(w.auditors...)
	w.run(5*minute, capacity/2)
	if w.onRoad() > w.heads/10 {
		t.Errorf("%d of %d waiting heads are on the road", w.onRoad(), w.heads)
	}
	w.start(w.auditors...)
	atFullRate := float64(w.heads) / capacity
	if got := w.mustDrain(int((atFullRate/0.9 + 10) * second)); ratio(got.repeats, got.offers) > 0.1 {
		t.Errorf("%d of %d offers were repeats", got.repeats, got.offers)
	}
}

func TestFloodingLiarsDelayAnOldForkBySeconds(t *testing.T) {
	w := newWorld(t, 1, 60, 12, 0.02, floods)
	if w.run(40*second, w.capacity()/10); w.worst(ordinary) > 10 {
		t.Errorf("a fork took %.1f s", w.worst(ordinary))
	}
}

// A first hop learns a head's relay.
func TestEndlessCreditAttractsFewHeads(t *testing.T) {
	w := newWorld(t, 1, 60, 12, 0.02, drops)
	w.run(20*second, 5*w.capacity())
	if got := w.run(20*second, 5*w.capacity()); ratio(got.dealtToLiars, got.dealt) > 0.065 {
		t.Errorf("a twentieth of the relays was dealt %d of %d heads", got.dealtToLiars, got.dealt)
	}
}

func TestEveryHeadGetsItsReceiptWhileAuditorsRestart(t *testing.T) {
	for seed := range uint64(6) {
		w := newWorld(t, seed, 20, 4, 0.01, allLies[seed%3])
		for range 10 {
			victim := w.auditors[w.rand.IntN(len(w.auditors))]
			w.kill(victim)
			w.run(1+w.rand.IntN(3*second), w.capacity())
			w.start(victim)
			w.run(1+w.rand.IntN(3*second), w.capacity())
		}
		w.mustDrain(2 * minute)
		w.run(10*second, 0)
		if idle := w.run(10*second, 0); idle.frames > 0 || w.onRoad() > 0 {
			t.Errorf("seed %d: an idle road sent %d frames, and holds %d heads", seed, idle.frames, w.onRoad())
		}
	}
}

// BenchmarkOverload reports simulated figures, for five times the capacity beside liars that drop.
func BenchmarkOverload(b *testing.B) {
	for _, speed := range []float64{0.005, 0.05} {
		b.Run(fmt.Sprint(speed), func(b *testing.B) {
			for b.Loop() {
				w := newWorld(b, 1, 60, 12, speed, drops)
				w.run(20*second, w.capacity()/5)
				w.run(30*second, 5*w.capacity())
				got := w.run(30*second, 5*w.capacity())
				b.ReportMetric(float64(got.receipts)/30/w.capacity(), "of-capacity")
				b.ReportMetric(ratio(got.repeats, got.offers), "repeats/offer")
				b.ReportMetric(ratio(got.frames, got.receipts), "frames/head")
				b.ReportMetric(ratio(got.dealtToLiars, got.dealt), "to-liars")
				b.ReportMetric(ratio(30*w.onRoad(), got.receipts), "s-queued")
				b.ReportMetric(w.worst(urgent), "s-urgent-fork")
				b.ReportMetric(w.worst(ordinary), "s-old-fork")
			}
		})
	}
}

// BenchmarkBeat reports what the length of a beat costs, on one-core auditors. Change second to compare.
func BenchmarkBeat(b *testing.B) {
	for _, lie := range []conduct{honest, drops} {
		for _, load := range []float64{500, 10_000} {
			b.Run(fmt.Sprintf("drops=%v/%v", lie == drops, load), func(b *testing.B) {
				for b.Loop() {
					w := newWorld(b, 1, 60, 12, 1, lie)
					w.run(20*second, load)
					w.forks, w.worstFork = [lanes][]*simHead{}, [lanes]int{}
					got := w.run(minute, load)
					b.ReportMetric(ratio(got.frames, got.receipts), "frames/head")
					b.ReportMetric(ratio(got.waited, got.receipts)/second, "s-mean")
					b.ReportMetric(w.worst(urgent), "s-urgent-fork")
					b.ReportMetric(w.worst(ordinary), "s-old-fork")
				}
			})
		}
	}
}
