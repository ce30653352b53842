package main

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/simlog"
)

const (
	honeybeePath = "/.well-known/ct/v1/sth-pollination"
	gossipPath   = "/.well-known/ct-gossip/v1/sth-pollination"

	// connections is enough to keep one core busy.
	connections = 64
)

// settledLoad hands in the held sets, written by encode, over and over.
func (b *bench) settledLoad(path string, encode func(set int) []byte) load {
	var bodies [heldSets][]byte
	for set := range bodies {
		bodies[set] = encode(set)
	}
	return load{
		path:        path,
		body:        func(i int) []byte { return bodies[i%heldSets] },
		check:       remembering(checkResults(headsPerHandIn)),
		connections: connections,
	}
}

// checkpoints writes a set as checkpoints, each with so many lines of cosigners.
func (b *bench) checkpoints(logs []*simlog.Log, cosigners int) func(set int) []byte {
	return func(set int) (body []byte) {
		for _, log := range logs {
			body = append(body, b.world.held(log, set).Note...)
			for i := range cosigners {
				body = fmt.Appendf(body, "— witness-%d.example %s\n", i, base64.StdEncoding.EncodeToString(make([]byte, 76)))
			}
		}
		return body
	}
}

// sths writes a set as JSON: "sths" has the logs' IDs, and "v1" has not.
func (b *bench) sths(member string) func(set int) []byte {
	return func(set int) []byte {
		var sths []simlog.STH
		for _, log := range b.world.ct {
			sth := log.STH(b.world.held(log, set))
			if member == "v1" {
				sth.LogID = nil
			}
			sths = append(sths, sth)
		}
		body, _ := json.Marshal(map[string]any{member: sths}) // plain values always encode
		return body
	}
}

// respelled makes every head of a load miss the relay's table, by putting a
// serial number, in a line or member that means nothing, before each marker.
func respelled(l load, marker, filler string) load {
	body := l.body
	var serial atomic.Int64
	l.body = func(i int) []byte {
		return bytes.ReplaceAll(body(i), []byte(marker), fmt.Appendf(nil, filler+marker, serial.Add(1)))
	}
	return l
}

// asBare returns the same requests, for the yardstick.
func asBare(l load) load {
	l.check = func(_, status int, answer []byte) (bool, error) {
		if status != http.StatusOK || string(answer) != bareAnswer {
			return false, errors.New("not the bare handler's answer")
		}
		return true, nil
	}
	return l
}

type checkFunc = func(i, status int, answer []byte) (acknowledged bool, err error)

// checkResults wants so many results, none refused, under the right status.
func checkResults(heads int) checkFunc {
	return func(_, status int, body []byte) (bool, error) {
		var answer api.Answer
		if err := json.Unmarshal(body, &answer); err != nil {
			return false, err
		}
		want := http.StatusOK
		for _, result := range answer.Heads {
			if result.Status == api.Retry {
				want = http.StatusServiceUnavailable
			} else if result.Status != api.Durable {
				return false, errors.New("a valid head was refused")
			}
		}
		if len(answer.Heads) != heads || status != want {
			return false, fmt.Errorf("want %d results and status %d", heads, want)
		}
		return status == http.StatusOK, nil
	}
}

// checkProofs also wants a valid proof from each held note head to the pollen.
func (b *bench) checkProofs(i, status int, body []byte) (bool, error) {
	var answer api.Answer
	if ok, err := checkResults(headsPerHandIn)(i, status, body); !ok || json.Unmarshal(body, &answer) != nil {
		return false, err
	}
	pollen := make(map[string]head.Tree)
	for _, note := range answer.Pollen {
		h, err := b.logs.Open([]byte(note))
		if err != nil {
			return false, err
		}
		pollen[h.Origin()] = h.Tree()
	}
	for n, log := range b.world.notes {
		held, proof := b.world.held(log, i%heldSets), answer.Heads[n].Proof
		if proof == nil {
			return false, nil
		}
		if err := head.CheckConsistency(head.Tree{N: held.Size, Hash: held.Root}, pollen[log.Origin()], proof); err != nil {
			return false, err
		}
	}
	return true, nil
}

// remembering spares the check for an answer that is, byte for byte, the last
// good one for the same set.
func remembering(check checkFunc) checkFunc {
	var good [heldSets]atomic.Pointer[[]byte]
	return func(i, status int, answer []byte) (bool, error) {
		if last := good[i%heldSets].Load(); last != nil && status == http.StatusOK && bytes.Equal(*last, answer) {
			return true, nil
		}
		ok, err := check(i, status, answer)
		if ok {
			good[i%heldSets].Store(new(slices.Clone(answer)))
		}
		return ok, err
	}
}
