package sim_test

import (
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestLogThatReturnsToTheDirectoryIsAsItWas(t *testing.T) {
	simulate(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/frozen", Size: 1000})
		w := newWorld(t, 4, 2, directory.Timing{}, sim.Log{Log: log}).startBusy()
		victim := log.Fork("v", 990).Sign(995)
		w.give("relay-0", victim)
		w.exposed(10*time.Second, victim)
		time.Sleep(5 * time.Minute)

		logs := w.Directory().Spec().Logs
		w.Amend(func(spec *directory.Spec) { spec.Logs = nil })
		w.BootAll()
		restored := w.Amend(func(spec *directory.Spec) { spec.Logs = logs })
		must.Do(w.Node("relay-0").Env.Directory.Offer(restored.Bytes()))

		w.exposed(time.Minute, victim)
		w.Within(time.Minute, "every relay hands out the log's head", sim.Every(w.relays, func(name string) bool {
			return len(w.Node(name).Relay.Pollen().Grains) == 1
		}))
	})
}
