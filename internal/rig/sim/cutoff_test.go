package sim_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/mirror"
)

func TestAnAuditorWhoseOwnNetworkIsDownBlamesNoLog(t *testing.T) {
	for name, hiccup := range map[string]func(*world, *simlog.Log){
		"open heads": func(w *world, log *simlog.Log) { w.mustGive(w.relays[0], signOld(log.Branch, 777_777)) },
		"a stall":    func(_ *world, log *simlog.Log) { log.Grow(1000) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				log := simlog.New(simlog.Config{Origin: "example.com/log", Size: firstSize})
				w := newWorld(t, 3, 2, directory.Timing{Withholding: 90 * time.Second}, sim.Log{Log: log})
				subject := w.auditors[0]
				var down atomic.Bool
				w.frontOf(subject, refusing(http.StatusBadGateway, "", func(*http.Request) bool { return down.Load() })()).startBusy()
				log.Set(simlog.Withhold)
				hiccup(w, log)
				time.Sleep(10 * time.Second)
				down.Store(true)
				w.Net.Partition(func(from, to string) bool { return from == subject || to == subject })
				log.Set()
				w.notReported(3 * time.Minute)
				down.Store(false)
				w.Net.Partition(nil)
				w.notReported(time.Minute)
			})
		})
	}
}

// A joiner can catch up before its calls about the branch get through.
func TestAJoinerTakesNoForkForItsBranchBeforeAnOlderAuditorHasAnswered(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 500})
		w := newWorld(t, 3, 5, directory.Timing{}, sim.Log{Log: log, NoURL: true})
		old, joining := w.auditors[:3], w.auditors[3:]
		for _, name := range without(w.all, joining...) {
			w.Boot(name)
		}
		w.Traffic(w.relays, 60)
		w.Within(time.Minute, "size 500 is cosigned", func() bool { return w.cosign(old[0], log.Branch, 500) })
		fork := log.Fork("victim", 100).Sign(600)
		w.mustGive(w.relays[0], fork)
		time.Sleep(20 * time.Second)

		var through atomic.Bool
		w.Prepare = func(env *host.Env) {
			env.Net = walled{env.Net, func(to, method string) bool {
				return method == string(mirror.Follow) && !through.Load() && slices.Contains(old, to)
			}}
		}
		for _, name := range joining {
			w.Boot(name)
		}
		time.Sleep(30 * time.Second)
		through.Store(true)
		time.Sleep(30 * time.Second)
		for _, name := range joining {
			if size, verdict := w.logStatus(name).Size, w.Verdict(name, w.Open(fork.Note)); size != 500 || isForIt(verdict) {
				t.Fatalf("%s has size %d, and finds the fork %q", name, size, verdict)
			}
			w.mustCosign(name, log.Branch, 500)
		}
	})
}
