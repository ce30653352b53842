package run

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/safefile"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/report"
)

const (
	// shortestRest lies between two looks at whether the run can end.
	shortestRest = 2 * time.Second
	// notice is how far ahead the leading machine sets an early end, so that the others hear of it.
	notice = shortestRest + time.Second

	// No log's name has an underscore in front.
	endPath    = "/_rig/end"
	recordPath = "/_rig/records"
)

// settle waits out the duration, and then the settling time or as much of it as is needed. The
// leading machine decides that, and the others ask it. One that gets no answer waits it all out.
func (m *machine) settle(ctx context.Context) error {
	if m.until(ctx, 0) {
		m.Log.Info("warmed up")
	}
	if m.until(ctx, m.lastEvent()) {
		m.Log.Info("settling")
	}
	return m.awaitEnd(ctx)
}

func (m *machine) awaitEnd(ctx context.Context) error {
	for rest := shortestRest; clock.Sleep(ctx, min(rest, time.Until(m.end()))) && time.Now().Before(m.end()); {
		began := time.Now()
		switch {
		case m.WholeSettle || m.earlyEnd.Load() != nil:
		case !m.leads():
			m.askForEnd(ctx)
		case m.clients.Collecting() || m.rolling.Load() > 0:
		default:
			if err := m.endIfSettled(ctx); err != nil {
				return err
			}
			rest = max(shortestRest, 2*time.Since(began)) // checking must not starve the clients
		}
	}
	return context.Cause(ctx)
}

// lastEvent is the end of the duration, or of the last fault that is undone within the run.
func (m *machine) lastEvent() time.Duration {
	last := m.Plan.Scenario.Duration.Duration
	for _, f := range m.Plan.AllFaults() {
		if f.For != plan.Never {
			last = max(last, f.At+f.For)
		}
	}
	return min(last, m.end().Sub(m.zero))
}

// end is when the clients stop.
func (m *machine) end() time.Time {
	if early := m.earlyEnd.Load(); early != nil {
		return *early
	}
	s := m.Plan.Scenario
	return m.zero.Add(s.Duration.Duration + s.Settle.Duration)
}

func (m *machine) endFile() string {
	return filepath.Join(m.Out, fmt.Sprintf("machine-%d.%d.end", m.Machine, m.epoch.Unix()))
}

func (m *machine) endAt(at time.Time) {
	if at.Before(m.end()) {
		m.earlyEnd.Store(&at)
		// The logs' process tells the other machines. One that is not told waits it all out.
		_ = safefile.Replace(m.endFile(), must.Get(json.Marshal(at)), 0o600)
		m.Log.Info("nothing is left to wait for", "ending", at.Format(time.TimeOnly))
	}
}

// endIfSettled has the checker look at what all drivers have recorded so far.
func (m *machine) endIfSettled(ctx context.Context) error {
	facts, whole, err := m.readRecords(ctx)
	if !whole {
		return err
	}
	switch awaited := report.Awaited(m.part, facts); {
	case awaited != "":
		m.Log.Info("waiting", "for", awaited)
	case m.alone():
		m.endAt(time.Now())
	default:
		m.endAt(time.Now().Add(notice))
	}
	return nil
}

// readRecords returns what the drivers have recorded so far, and whether all of them answered.
func (m *machine) readRecords(ctx context.Context) (facts *record.Record, whole bool, err error) {
	if err := m.flushRecords(); err != nil {
		return nil, false, err
	}
	if facts, err = record.Read(m.Out); err != nil {
		return nil, false, err
	}
	if err := m.mergeOtherDrivers(ctx, facts); err != nil {
		m.Log.Warn("cannot read the other drivers' records", "err", err)
		return nil, false, nil
	}
	return facts, true, nil
}

func (m *machine) mergeOtherDrivers(ctx context.Context, facts *record.Record) error {
	var fetches errgroup.Group
	parts := make([]record.Record, len(m.Plan.Drivers)-1)
	for i, driver := range m.Plan.Drivers[1:] {
		fetches.Go(func() error {
			body, err := m.ask(ctx, driver, recordPath)
			var files [][]byte
			err = errors.Join(err, json.Unmarshal(body, &files))
			for _, file := range files {
				err = errors.Join(err, parts[i].Decode(bytes.NewReader(file)))
			}
			return err
		})
	}
	if err := fetches.Wait(); err != nil {
		return err
	}
	for i := range parts {
		facts.Merge(&parts[i])
	}
	return nil
}

func (m *machine) askForEnd(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, shortestRest)
	defer cancel()
	var early *time.Time
	if body, err := m.ask(ctx, m.Plan.Drivers[0], endPath); err == nil && json.Unmarshal(body, &early) == nil && early != nil {
		m.endAt(*early)
	}
}

func (m *machine) ask(ctx context.Context, driver int, path string) ([]byte, error) {
	return call(ctx, driverClient, http.MethodGet, m.Plan.DriverURL(driver)+path, nil)
}

// answerMachines serves what settle asks of a driver. It reads files, since several processes write them.
func (m *machine) answerMachines(mux *http.ServeMux) {
	mux.HandleFunc("GET "+endPath, func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, m.endFile()) })
	mux.HandleFunc("GET "+recordPath, func(w http.ResponseWriter, _ *http.Request) {
		files, err := record.Files(m.Out)
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		_, _ = w.Write(must.Get(json.Marshal(files))) // the other side asks again
	})
}
