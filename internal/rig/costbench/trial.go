package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"keelstone.example/treepollen/internal/api"
)

// onFreshNetwork runs a trial on nodes of its own. New heads keep a network
// busy for minutes, so one load would otherwise pay for the ones before it.
func (b *bench) onFreshNetwork(ctx context.Context, trial func(*bench) error) error {
	if b.alone {
		return errors.New("this row needs a network: leave out -alone")
	}
	return b.apart(func(fresh *bench) error {
		if err := os.Link(filepath.Join(b.dir, "treepollen"), filepath.Join(fresh.dir, "treepollen")); err != nil {
			return err
		}
		if err := fresh.startNetwork(ctx); err != nil {
			return err
		}
		return trial(fresh)
	})
}

// apart gives a trial a bench of its own, with nothing running yet.
func (b *bench) apart(trial func(*bench) error) error {
	fresh, err := newBench(b.options)
	if err != nil {
		return err
	}
	defer fresh.close()
	fresh.profilesSaved = b.profilesSaved
	defer func() { b.profilesSaved = fresh.profilesSaved }()
	return trial(fresh)
}

// unseenLoad hands in heads that no relay has seen, each once, until it runs
// out, also over several runs.
func (b *bench) unseenLoad(heads, perHandIn int) load {
	bodies := b.world.signNew(heads/perHandIn, perHandIn)
	var next atomic.Int64
	body := func(int) []byte {
		if i := int(next.Add(1)) - 1; i < len(bodies) {
			return bodies[i]
		}
		return nil
	}
	return load{path: api.PollinatePath, body: body, check: checkResults(perHandIn)}
}

// metric reads one unlabelled value from a Prometheus page.
func metric(url, name string) (float64, error) {
	response, err := http.Get(url)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	found := regexp.MustCompile(`(?m)^` + name + ` .*$`).Find(page)
	if err != nil || found == nil {
		return 0, errors.Join(fmt.Errorf("%s has no %s", url, name), err)
	}
	return strconv.ParseFloat(string(bytes.Fields(found)[1]), 64)
}

// publicHeads is how many heads a real node has seen become public.
func (t target) publicHeads() (float64, error) {
	return metric(strings.Replace(t.profileURL, "/debug/pprof/profile", "/metrics", 1), "treepollen_public_heads_total")
}

// publishedDuring returns how many heads a second became public at the relay during work.
func (b *bench) publishedDuring(work func() error) (float64, error) {
	start := time.Now()
	before, beforeErr := b.relay.publicHeads()
	err := work()
	after, afterErr := b.relay.publicHeads()
	return (after - before) / time.Since(start).Seconds(), errors.Join(beforeErr, err, afterErr)
}

// peakMiB is the most memory that the process has ever had resident.
func (t target) peakMiB() (float64, error) {
	proc, err := procfs.NewProc(t.process.Pid())
	if err != nil {
		return 0, err
	}
	status, err := proc.NewStatus()
	return float64(status.VmHWM) / (1 << 20), err
}
