package daemon

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A node's clock never steps within one life. So a node follows a large correction of its machine's
// clock by starting anew, once the step has lasted and other machines agree with it.

// readMachineClock gives Unix seconds.
const readMachineClock peer.Method[struct{}, int64] = "daemon.clock"

const (
	stepCheckEvery = time.Minute
	// A step must last for so many checks, or up to twice as many, so that few nodes start anew at once.
	stepChecks   = 15
	clocksAsked  = 7
	clockTimeout = 5 * time.Second
)

var errClockCorrected = errors.New("the machine's clock has been corrected")

// stepWatch compares a node's clock with its machine's.
type stepWatch struct {
	env     host.Env
	machine func() time.Time
}

func watchSteps(env host.Env, machine func() time.Time) stepWatch {
	readMachineClock.Handle(env.Mux, func(context.Context, string, struct{}) (int64, error) { return machine().Unix(), nil })
	return stepWatch{env, machine}
}

// awaitCorrection ends this life once the node's clock is known to be the wrong one.
func (w stepWatch) awaitCorrection(ctx context.Context) error {
	for lasted, enough := 0, stepChecks+rand.N(stepChecks); clock.Sleep(ctx, stepCheckEvery); {
		lag := w.machine().Sub(clock.Now())
		if lasted++; lag.Abs() <= clock.MaxLag {
			lasted = 0
		} else if lasted > enough && w.othersAgree(ctx) {
			w.env.Log.Warn("starting anew, since the machine's clock has been corrected", "by", lag.Round(time.Second))
			return errClockCorrected
		}
	}
	return nil
}

// othersAgree reports whether most of a few auditors that answer have this machine's time. A sole auditor asks relays.
func (w stepWatch) othersAgree(ctx context.Context) bool {
	d := w.env.Directory.Get()
	others := d.After(w.env.Self, directory.Auditor)
	if len(others) == 0 {
		others = d.After(w.env.Self, directory.Relay)
	}
	lead := 0
	for _, node := range others[:min(len(others), clocksAsked)] {
		call, cancel := context.WithTimeout(peer.Brief(ctx), clockTimeout)
		theirs, err := readMachineClock.Call(call, w.env.Net, node.Name, struct{}{})
		switch cancel(); {
		case err != nil:
		case w.machine().Sub(time.Unix(theirs, 0)).Abs() <= clock.MaxLag:
			lead++
		default:
			lead--
		}
	}
	return lead > 0 && ctx.Err() == nil
}
