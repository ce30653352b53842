package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/procs"
)

// A bench is the processes of one row, and the figures that it has so far.
type bench struct {
	options
	row       string
	cores     layout
	dir       string
	world     *world
	processes []*procs.Process
	figures   []string

	relays, auditors []*node
}

func newBench(ctx context.Context, o options) (b *bench, err error) {
	b = &bench{options: o}
	if b.cores, err = layOut(ctx, o.firstCore, max(1, o.nodeCores)); err != nil {
		return nil, err
	}
	if b.dir, err = os.MkdirTemp("", "costbench"); err != nil {
		return nil, err
	}
	b.world = newWorld(o.spacing)
	return b, nil
}

func (b *bench) close() {
	procs.StopAll(b.processes...)
	b.world.server.Close()
	_ = os.RemoveAll(b.dir)
}

func (b *bench) note(format string, values ...any) {
	b.figures = append(b.figures, fmt.Sprintf(format, values...))
}

// ports returns the first of some ports in a row.
func (b *bench) ports(count int) (int, error) {
	if b.firstPort == 0 {
		return procs.FreePorts(count)
	}
	b.firstPort += count
	return b.firstPort - count, nil
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// start runs a program on some cores, and waits until it listens.
func (b *bench) start(ctx context.Context, cores, addr string, command ...string) (*procs.Process, error) {
	output := filepath.Join(b.dir, addr+".log")
	c := procs.Command{Path: "taskset", Args: append([]string{"-c", cores}, command...), LogFile: output}
	if cores == b.cores.shared {
		c.Env = []string{"GOMAXPROCS=4"} // With more threads, a peer spends more on looking for work than on the work.
	} else if cores == b.cores.pinned[0] && b.nodeCores > 1 {
		c.Env = []string{fmt.Sprintf("GOMEMLIMIT=%d", int64(b.nodeCores)*host.DefaultMemory)} // as docs/configuration.md advises
	}
	if _, err := exec.LookPath(command[0]); err != nil {
		return nil, err
	}
	process, err := procs.Start(c)
	if err != nil {
		return nil, err
	}
	b.processes = append(b.processes, process)
	return process, eventually(ctx, func() error {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			said, _ := os.ReadFile(output)
			return fmt.Errorf("%v does not listen: %s", command, said)
		}
		return conn.Close()
	})
}

// eventually retries try for up to two minutes, and returns its last error.
func eventually(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for {
		if err := try(); err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(25 * time.Millisecond)
	}
}

var web http.Client

func get(url string) ([]byte, error) {
	response, err := web.Get(url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = errors.Join(fmt.Errorf("%s: %s", url, response.Status), err)
	}
	return body, err
}

// metric reads one unlabelled value from the Prometheus page at addr. One that is absent is 0.
func metric(addr, name string) float64 {
	page, _ := get("http://" + addr + "/metrics")
	found := regexp.MustCompile(`(?m)^` + name + ` .*$`).Find(page)
	value, _ := strconv.ParseFloat(string(bytes.TrimPrefix(found, []byte(name+" "))), 64)
	return value
}
