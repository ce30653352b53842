package run

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// simulateLogs makes a replica of every log.
func (m *machine) simulateLogs() {
	var warming sync.WaitGroup
	for _, l := range m.Plan.Logs {
		sim := m.Plan.Simulate(l, m.past.Epoch)
		m.logs[l] = sim
		if l.QuirksAt.Duration == 0 {
			sim.Set(l.Quirks...)
		}
		if m.isDriver() {
			warming.Go(func() { sim.Head() }) // the first head of a large log is slow
		}
	}
	warming.Wait()
}

// startLogs has this driver's logs served. It returns nil on any other machine.
func (m *machine) startLogs(ctx context.Context) (task, error) {
	switch {
	case !m.isDriver():
		return nil, nil
	case m.alone():
		return m.serveLogs(ctx)
	}
	return m.startChild(ctx, logsTask)
}

// logServer serves a driver's logs from this process.
type logServer struct {
	*http.Server
	askers []*askers
	record *record.Writer
}

func (m *machine) serveLogs(ctx context.Context) (task, error) {
	mux := http.NewServeMux()
	for _, l := range m.Plan.Logs {
		if l.Machine == m.Machine || l.Everywhere {
			a := m.newAskers(l, m.logs[l])
			m.askers = append(m.askers, a)
			mux.Handle("/"+l.Name+"/", http.StripPrefix("/"+l.Name, m.watched(m.logs[l], a)))
		}
	}
	m.answerMachines(mux)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 10 * time.Second, ConnState: sendWhenIdle}
	for _, address := range m.Plan.LogListen(m.Machine) {
		ln, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
		if err != nil {
			return nil, errors.Join(err, server.Close())
		}
		go func() { _ = server.Serve(oneWriteListener{ln}) }() // it ends at Close
	}
	return logServer{server, m.askers, m.records[0]}, nil
}

func (s logServer) finish(context.Context, time.Time) (measured, error) {
	_ = s.Close() // Nobody asks any more.
	for _, a := range s.askers {
		s.record.Asked(a.summary())
	}
	return measured{}, nil
}

func (m *machine) startQuirks(c *crew) {
	for l, sim := range m.logs {
		if l.QuirksAt.Duration > 0 {
			c.start(func(ctx context.Context) {
				if m.until(ctx, l.QuirksAt.Duration) {
					sim.Set(l.Quirks...)
					if m.leads() && m.servesLogs() && slices.Contains(l.Quirks, simlog.Dark) {
						m.records[0].Log(record.Log{Origin: l.Origin, Dark: time.Now()})
					}
				}
			})
		}
	}
}
