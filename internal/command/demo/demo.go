// Package demo catches one fork from end to end, with every log, relay and
// auditor in a process of its own.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/source"
)

const (
	relays           = 7
	auditors         = 3
	clientsPerSecond = 150
	// The victim comes once this many others have.
	clientsBefore = 750
	timeLimit     = 55 * time.Second
	checkPause    = 50 * time.Millisecond
)

// demo is one run.
type demo struct {
	binary, dir string
	out         io.Writer
	start       time.Time
	logs        []*procs.Process
	replicas    []*simlog.Log
	network     *localnet.Network
	crowd       *crowd
}

// Run runs the demo with the treepollen program at binary. With keep it leaves
// the network running until ctx ends. It fails unless every auditor proves the fork.
func Run(ctx context.Context, binary string, keep bool, out io.Writer) (err error) {
	d := &demo{binary: binary, out: out, start: time.Now()}
	if d.dir, err = os.MkdirTemp("", "treepollen-demo-"); err != nil {
		return err
	}
	defer func() {
		procs.StopAll(d.logs...)
		err = errors.Join(err, os.RemoveAll(d.dir))
	}()
	limited, cancel := context.WithTimeoutCause(ctx, timeLimit, errors.New("the demo ran out of time"))
	defer cancel()
	if err := d.startNetwork(limited); err != nil {
		return err
	}
	defer d.network.Stop()

	var clients sync.WaitGroup
	defer must.Wait(&clients)
	crowding, disperse := context.WithCancel(ctx)
	defer disperse()
	d.crowd = &crowd{network: d.network, logs: d.replicas}
	clients.Go(func() { d.crowd.run(crowding, clientsPerSecond) })
	if err := d.catchFork(limited); err != nil {
		return err
	}
	if keep {
		fmt.Fprintf(out, "\nThe network is still running, in %s.\n  Status page: %s/\n  A relay:     %s\nCtrl-C stops it and deletes its files.\n",
			d.dir, d.network.Auditors[0].URL, d.network.Relays[0].URL)
		<-ctx.Done()
	}
	return nil
}

func (d *demo) say(format string, args ...any) {
	fmt.Fprintf(d.out, "%5.1f s  %s\n", time.Since(d.start).Seconds(), fmt.Sprintf(format, args...))
}

func (d *demo) startNetwork(ctx context.Context) error {
	port, err := procs.FreePorts(len(logConfigs))
	if err != nil {
		return err
	}
	epoch := d.start.Truncate(time.Second)
	var configs []head.LogConfig
	for i := range logConfigs {
		log, address := newLog(i, epoch), fmt.Sprint("127.0.0.1:", port+i)
		d.replicas = append(d.replicas, log)
		configs = append(configs, head.LogConfig{Origin: log.Origin(), Key: log.Key(), URL: "http://" + address + "/", HeadsPerHour: headsPerHour})
		process, err := procs.Start(procs.Command{
			Path: d.binary, Args: []string{"demo", "log", strconv.Itoa(i), strconv.FormatInt(epoch.Unix(), 10), address}, Output: os.Stderr,
		})
		if err != nil {
			return err
		}
		d.logs = append(d.logs, process)
	}
	if err := d.awaitLogs(ctx, configs); err != nil {
		return err
	}
	d.network, err = localnet.Start(ctx, localnet.Config{
		Binary: d.binary, Dir: filepath.Join(d.dir, "network"), Relays: relays, Auditors: auditors, Logs: configs,
	})
	if err == nil {
		d.say("%d logs, %d relays and %d auditors are running, each as its own process", len(configs), relays, auditors)
	}
	return err
}

// awaitLogs writes the logs file and waits until every log answers.
func (d *demo) awaitLogs(ctx context.Context, configs []head.LogConfig) error {
	file, err := head.FormatLogs(configs)
	if err == nil {
		err = os.WriteFile(filepath.Join(d.dir, "logs.toml"), file, 0o600)
	}
	if err != nil {
		return err
	}
	logs, err := head.NewLogs(configs)
	if err != nil {
		return err
	}
	for _, log := range logs.All() {
		if err := await(ctx, func() error {
			_, err := source.New(log, nil).Latest(ctx, logs)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// await tries until there is no error, and gives the last one if ctx ends first.
func await(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		}
		if !clock.Sleep(ctx, checkPause) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}
}

func (d *demo) catchFork(ctx context.Context) error {
	if err := await(ctx, func() error {
		if visitors := d.crowd.visitors.Load(); visitors < clientsBefore {
			return fmt.Errorf("only %d clients were answered", visitors)
		}
		return nil
	}); err != nil {
		return err
	}
	d.say("%d clients have handed in heads that are a second to 120 days old", d.crowd.visitors.Load())

	logs := d.network.Directory.Logs()
	forked, err := logs.Open(forkedHead(d.replicas[0]))
	if err != nil {
		return err
	}
	d.say("a month ago, %s showed one client a tree of size %d in which one entry differs", forked.Origin(), forked.Size())
	d.say("the victim hands that head in like any other")
	handedIn, heard := time.Now(), make(chan []client.Outcome, 1)
	go func() {
		outcomes, _ := d.crowd.pollinate(ctx, forked.Bytes()) // The error is the fork, and the outcome has it too.
		heard <- outcomes
	}()

	var proof evidence.Evidence
	for _, auditor := range d.network.Auditors {
		if err := await(ctx, func() (err error) {
			proof, err = auditor.EvidenceAgainst(ctx, logs, forked)
			return err
		}); err != nil {
			return err
		}
		d.say("%s proves the fork", auditor.Name)
	}
	exposure := time.Since(handedIn)
	if outcomes := <-heard; len(outcomes) == 0 || outcomes[0].Conflict == nil {
		return errors.New("the victim's client got no evidence")
	}
	d.say("the victim's client has the evidence too, and has verified it")
	fmt.Fprintf(d.out, "\nExposure time: %.1f s, with the victim among %d clients.\nThe others got proofs for %d of their heads, and let those go.\n\n",
		exposure.Seconds(), d.crowd.visitors.Load(), d.crowd.proven.Load())
	return d.verify(ctx, proof)
}

// verify checks the evidence as anyone else would.
func (d *demo) verify(ctx context.Context, proof evidence.Evidence) error {
	encoded, err := proof.MarshalJSON()
	if err == nil {
		err = os.WriteFile(filepath.Join(d.dir, "evidence.json"), encoded, 0o600)
	}
	if err != nil {
		return err
	}
	fmt.Fprintln(d.out, "$ treepollen verify --logs logs.toml evidence.json")
	command := exec.CommandContext(ctx, d.binary, "verify", "--logs", "logs.toml", "evidence.json")
	command.Dir, command.Stdout, command.Stderr = d.dir, d.out, os.Stderr
	return command.Run()
}
