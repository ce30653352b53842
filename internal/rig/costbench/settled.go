package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

const (
	// spell is how long a server has the load before the other's turn. A shared machine's speed
	// moves by a third from one second to the next.
	spell = 200 * time.Millisecond
	// busyHeads in flight keep one core busy.
	busyHeads = 64 * headsPerHandIn
	// settleTime lets current heads pass the mix and come back on the feeds, and the pollen move past them.
	settleTime = 8 * time.Second
)

// measureSettled gives the same hand-ins to bare net/http and to a relay, in turn on one core.
func measureSettled(ctx context.Context, b *bench) error {
	relay, err := b.startAtRelay(ctx)
	if err != nil {
		return err
	}
	bare, err := b.startBare(ctx)
	if err != nil {
		return err
	}
	time.Sleep(4 * time.Second) // A head is current only if a poll came before it.
	var held []simlog.Head
	var body []byte
	for _, log := range b.world.notes {
		h := log.Head()
		held, body = append(held, h), append(body, h.Note...)
	}
	loadOf := func(addr, path string, once bool, check check) *load {
		return &load{each: len(held), next: func() []byte { return body }, dial: func(int) sender {
			c := newClient(addr)
			c.once = once
			return c.checked(path, remembering(check))
		}}
	}
	if _, err := loadOf(relay.addr, api.PollinatePath, false, checkResults(len(held))).run(ctx, busyHeads, 1000, settleTime); err != nil {
		return err
	}
	for _, way := range []struct {
		name, path string
		once       bool
		check      check
	}{
		{"kept-alive", api.PollinatePath, false, checkResults(len(held))},
		{"kept-alive-with-pollen", api.PollinatePath + "?pollen=1", false, b.world.proofChecker(held)},
		{"as-clients", pollenPath, true, b.world.proofChecker(held)},
	} {
		loads := [2]*load{loadOf(bare.addr, way.path, way.once, checkBare), loadOf(relay.addr, way.path, way.once, way.check)}
		if err := eventually(ctx, func() error {
			got, err := loads[1].run(ctx, headsPerHandIn, 0, spell)
			if err == nil && got.taken < got.offered {
				err = errors.New("the heads get no proof to the pollen")
			}
			return err
		}); err != nil {
			return err
		}
		if err := b.takeTurns(ctx, way.name, [2]*node{bare, relay}, loads); err != nil {
			return err
		}
	}
	return nil
}

// takeTurns notes the rate and the cost of a relay, which is second, beside those of the bare server.
func (b *bench) takeTurns(ctx context.Context, name string, servers [2]*node, loads [2]*load) error {
	var profiling errgroup.Group
	if b.profiles != "" {
		profiling.Go(func() error {
			return b.saveProfile(servers[1], b.row+"-"+name, b.duration/2)
		})
	}
	var got [2]tally
	var cpu [2]time.Duration
	for turn := 0; got[1].elapsed < b.duration/4; turn++ {
		side := turn % 2
		before, beforeErr := procstat.Read(servers[side].process.Pid())
		more, err := loads[side].run(ctx, busyHeads, 0, spell)
		after, afterErr := procstat.Read(servers[side].process.Pid())
		if err = errors.Join(err, beforeErr, afterErr); err != nil {
			return err
		}
		got[side].add(more)
		cpu[side] += after.CPU - before.CPU
	}
	each := func(side int) float64 { return cpu[side].Seconds() * 1e6 * headsPerHandIn / float64(got[side].taken) }
	b.note("%s %.0f hand-ins/s at %.1f µs, bare %.0f at %.1f µs, ratio %.2f, p99 %.0f ms", name,
		got[1].rate()/headsPerHandIn, each(1), got[0].rate()/headsPerHandIn, each(0), got[1].rate()/got[0].rate(), got[1].p99())
	return profiling.Wait()
}

// proofChecker counts a head only with a valid proof to the pollen.
func (w *world) proofChecker(held []simlog.Head) check {
	return func(status int, body []byte) (proven int, err error) {
		var answer api.Answer
		if taken, err := checkResults(len(held))(status, body); taken < len(held) || json.Unmarshal(body, &answer) != nil {
			return 0, err
		}
		pollen := map[string]head.Tree{}
		for _, note := range answer.Pollen {
			h, err := w.logs.Open([]byte(note))
			if err != nil {
				return 0, err
			}
			pollen[h.Origin()] = h.Tree()
		}
		for i, h := range held {
			if proof := answer.Heads[i].Proof; proof != nil {
				if err := head.CheckConsistency(head.Tree{N: h.Size, Hash: h.Root}, pollen[w.notes[i].Origin()], proof); err != nil {
					return 0, err
				}
				proven++
			}
		}
		return proven, nil
	}
}

// remembering spares one connection the check of an answer that is, byte for byte, its last good one.
func remembering(check check) check {
	var good []byte
	return func(status int, answer []byte) (int, error) {
		if good != nil && status == http.StatusOK && bytes.Equal(good, answer) {
			return headsPerHandIn, nil
		}
		taken, err := check(status, answer)
		if taken == headsPerHandIn {
			good = slices.Clone(answer)
		}
		return taken, err
	}
}
