package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"syscall"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/scenario"
)

const (
	clientPatience, timely    = 5 * time.Second, 2 * time.Second
	firstBackoff, giveUpAfter = 250 * time.Millisecond, 30 * time.Second
	// maxUnderWay leaves the logs their part of 20,000 open files. A client beyond it counts as unanswered.
	maxUnderWay = 15_000
	forkEvery   = time.Second
	// Only the first logs are large enough for forks of any age.
	forkedLogs = 8
)

type answer string

const silence, retry, durable answer = "silence", "retry", "durable"

// A fork is a victim's head, which is handed in once.
type fork struct {
	note    string
	relay   *plan.Node
	at      time.Duration
	refuted bool // by the relay's mirror
	answer  answer
	held    []time.Duration // since when by each auditor, or zero
}

func (f *fork) sightings() (times []string) {
	for _, held := range f.held {
		if held == 0 {
			times = append(times, "never")
		} else {
			times = append(times, held.Round(time.Second).String())
		}
	}
	return times
}

// arrive offers an open load: clients come at random, whether or not earlier ones were answered.
func (t *trial) arrive(ctx context.Context) {
	random, underWay := t.plan.Rand("arrivals"), make(chan struct{}, maxUnderWay)
	for due := time.Duration(0); ctx.Err() == nil; due += time.Duration(random.ExpFloat64() / t.rateAt(due) * float64(time.Second)) {
		time.Sleep(due - t.now())
		t.count(due, counts{offered: 1})
		own := rand.New(rand.NewPCG(random.Uint64(), 0))
		select {
		case underWay <- struct{}{}:
			t.running.Go(func() {
				t.handIn(ctx, due, own)
				<-underWay
			})
		default:
		}
	}
}

func (t *trial) handIn(ctx context.Context, due time.Duration, random *rand.Rand) {
	first, request := t.request(random)
	if t.now()-due > firstBackoff {
		t.count(due, counts{sentLate: 1})
	}
	got := send(first, request)
	if got == retry && t.now()-due <= time.Second {
		t.count(due, counts{toldAtOnce: 1})
	}
	if got != durable && t.impatient {
		got = t.tryAgain(ctx, due, append(t.fallbacks(random, first), first), request)
	}
	if got == durable {
		t.count(due, counts{acknowledged: 1})
	}
	if got == durable && t.now()-due <= timely {
		t.count(due, counts{timely: 1})
	}
}

// fallbacks draws up to three other relays.
func (t *trial) fallbacks(random *rand.Rand, first *plan.Node) (others []*plan.Node) {
	relays := t.plan.HonestRelays()
	for _, i := range random.Perm(len(relays)) {
		if relays[i] != first && len(others) < 3 && !t.oneRelay {
			others = append(others, relays[i])
		}
	}
	return others
}

func (t *trial) tryAgain(ctx context.Context, due time.Duration, relays []*plan.Node, request []byte) answer {
	for backoff := firstBackoff; t.now()-due < giveUpAfter && ctx.Err() == nil; backoff *= 2 {
		for _, to := range relays {
			if send(to, request) == durable {
				return durable
			}
		}
		clock.Sleep(ctx, min(backoff, due+giveUpAfter-t.now()))
	}
	return retry
}

// request draws a client of an honest relay.
func (t *trial) request(random *rand.Rand, heads ...[]byte) (*plan.Node, []byte) {
	for {
		if to, request := t.clients.Request(random, heads...); t.oneRelay {
			return t.plan.Nodes[0], request
		} else if to.Malicious == nil {
			return to, request
		}
	}
}

// send reads no more of the answer than its status, so that clients cost less than the relay.
func send(to *plan.Node, request []byte) answer {
	deadline := time.Now().Add(clientPatience)
	conn, err := (&net.Dialer{Deadline: deadline, KeepAlive: -1}).Dial("tcp", strings.TrimPrefix(to.URL, "http://"))
	if err != nil {
		return silence
	}
	defer conn.Close()
	var status [len("HTTP/1.1 200")]byte
	// Any failure leaves the status empty.
	_ = conn.SetDeadline(deadline)
	_ = conn.(*net.TCPConn).SetLinger(0) // Without TIME_WAIT, the ports do not run out.
	_, _ = conn.Write(request)
	if _, err := io.ReadFull(conn, status[:]); errors.Is(err, syscall.ECONNRESET) {
		return retry // as the protocol has it
	}
	_, _ = io.Copy(io.Discard, struct{ io.Reader }{conn})
	switch string(status[:]) {
	case "HTTP/1.1 200":
		return durable
	case "HTTP/1.1 503":
		return retry
	}
	return silence
}

// playVictims hands in forks until the scenario's end: in turn one that mirrors refute, and one that is too old for them.
func (t *trial) playVictims(ctx context.Context) {
	random := t.plan.Rand("victims")
	for n, at := 0, calm/3; at < t.plan.Scenario.Duration.Duration && clock.Sleep(ctx, at-t.now()); n, at = n+1, at+forkEvery {
		log, refuted := t.logs[t.plan.Logs[n/2%forkedLogs]], n%2 == 0
		signed := t.zero // Mirrors have this size even if they have since been cut off.
		if !refuted {
			signed = t.zero.Add(-scenario.AgeAt(24*time.Hour, random.Float64()) / 4)
		}
		size := log.SizeAt(signed)
		note := log.Fork(fmt.Sprint("victim-", n), size-1).SignAt(size, signed).Note
		to, request := t.request(random, note)
		f := &fork{note: string(note), relay: to, at: at, refuted: refuted, answer: silence, held: make([]time.Duration, len(t.plan.Auditors()))}
		t.mu.Lock()
		t.forks = append(t.forks, f)
		t.mu.Unlock()
		t.running.Go(func() {
			got := send(to, request)
			t.mu.Lock()
			defer t.mu.Unlock()
			f.answer = got
		})
	}
}
