package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/internal/rig/procstat"
)

// warmUp runs a load until all of it is acknowledged.
func warmUp(ctx context.Context, server target, l load) error {
	return eventually(ctx, func() error {
		got, err := l.run(ctx, server.addr, 200*time.Millisecond)
		if err == nil && (len(got.retried) > 0 || len(got.acknowledged) == 0) {
			err = fmt.Errorf("%d hand-ins were not acknowledged, or lack a proof", len(got.retried))
		}
		return err
	})
}

// A measurement is a tally with what it cost the server.
type measurement struct {
	tally
	cpu    time.Duration
	memory int64 // resident at the end
}

// cpuEach is the server's microseconds for each acknowledged hand-in.
func (m measurement) cpuEach() float64 {
	return float64(m.cpu.Microseconds()) / float64(len(m.acknowledged))
}

func (b *bench) measure(ctx context.Context, server target, l load) (measurement, error) {
	return b.measureFor(ctx, server, l, b.duration)
}

func (b *bench) measureFor(ctx context.Context, server target, l load, duration time.Duration) (measurement, error) {
	before, beforeErr := procstat.Read(server.process.Pid())
	var profiling errgroup.Group
	if b.profiles != "" && server.profileURL != "" {
		profiling.Go(func() error { return b.saveProfile(server) })
	}
	got, err := l.run(ctx, server.addr, duration)
	after, afterErr := procstat.Read(server.process.Pid())
	return measurement{got, after.CPU - before.CPU, after.Memory}, errors.Join(err, beforeErr, afterErr, profiling.Wait())
}

// saveProfile has a real relay profile itself while a load runs.
func (b *bench) saveProfile(server target) error {
	response, err := http.Get(fmt.Sprintf("%s?seconds=%d", server.profileURL, max(1, b.duration/time.Second)))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	b.profilesSaved++
	return os.WriteFile(filepath.Join(b.profiles, fmt.Sprintf("load-%d.pprof", b.profilesSaved)), profile, 0o600)
}
