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

// serveLogs makes a replica of every log, and serves those that are this machine's.
func (m *machine) serveLogs(ctx context.Context) (stop func(), err error) {
	mux := http.NewServeMux()
	var warming sync.WaitGroup
	for _, l := range m.Plan.Logs {
		sim := m.Plan.Simulate(l, m.past.Epoch)
		m.logs[l] = sim
		if l.QuirksAt.Duration == 0 {
			sim.Set(l.Quirks...)
		}
		if l.Machine == m.Machine || l.Everywhere && m.isDriver() {
			a := m.newAskers(l, sim)
			m.askers = append(m.askers, a)
			mux.Handle("/"+l.Name+"/", http.StripPrefix("/"+l.Name, m.watched(sim, a)))
		}
		if m.isDriver() {
			warming.Go(func() { sim.Head() }) // the first head of a large log is slow
		}
	}
	warming.Wait()
	if !m.isDriver() {
		return func() {}, nil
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
	return func() { _ = server.Close() }, nil
}

func (m *machine) startQuirks(c *crew) {
	for l, sim := range m.logs {
		if l.QuirksAt.Duration > 0 {
			c.start(func(ctx context.Context) {
				if m.until(ctx, l.QuirksAt.Duration) {
					if sim.Set(l.Quirks...); m.leads() && slices.Contains(l.Quirks, simlog.Dark) {
						m.records[0].Log(record.Log{Origin: l.Origin, Dark: time.Now()})
					}
				}
			})
		}
	}
}
