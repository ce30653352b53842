package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	clients "keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/shared/api"
)

const (
	pollenPath = api.PollinatePath + "?pollen=1&brief=1"
	ctPath     = "/.well-known/ct/v1/sth-pollination"
	// Every answer's results are counted, and one in auditEvery has its signatures and proofs verified, which costs several hand-ins.
	auditEvery = 64
)

// visitors are clients that come in one way, and follow their tickets.
type visitors struct {
	way
	world *world
	stock stock
	relay *node
	// site is the address of the relay's load balancer, if it has one.
	site string

	handed, proven, collects, unanswered atomic.Int64
	// A collect holds collecting for reading, and finds ended set if it comes too late.
	collecting sync.RWMutex
	ended      bool
	failed     atomic.Pointer[error]
}

type counts struct{ heads, proven, collects int64 }

func (v *visitors) counts() counts {
	return counts{v.handed.Load(), v.proven.Load(), v.collects.Load()}
}

func (c counts) since(old counts) counts {
	return counts{c.heads - old.heads, c.proven - old.proven, c.collects - old.collects}
}

// wait gives up the tickets.
func (v *visitors) wait() {
	v.collecting.Lock()
	defer v.collecting.Unlock()
	v.ended = true
}

// failure is the first wrong answer to a collect.
func (v *visitors) failure() error {
	if err := v.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// load counts hand-ins, and not heads.
func (v *visitors) load() *load {
	return &load{each: 1, next: func() []byte { return nil }, dial: func(int) sender { return v.sender() }}
}

func (v *visitors) newClient() *client {
	c := newClient(cmp.Or(v.site, v.relay.addr))
	c.once, c.tls, c.roams = !v.keptAlive, v.relay.tls, v.site != ""
	return c
}

func (v *visitors) sender() sender {
	var held []*heldHead
	var body []byte
	path := pollenPath
	if v.ctJSON {
		path = ctPath
	}
	send := v.newClient().checked(path, func(status int, answer []byte) (int, error) { return v.check(held, status, answer) })
	return func([]byte) (int, error) {
		held, body = held[:0], body[:0]
		count, now := v.heads, time.Now()
		if count == 0 {
			count = 2 + rand.IntN(5)
		}
		for range count {
			held = append(held, v.stock.draw(now))
		}
		body = v.appendBody(body, held)
		return send(body)
	}
}

func (v *visitors) appendBody(b []byte, held []*heldHead) []byte {
	if !v.ctJSON {
		for _, h := range held {
			b = append(b, h.Note...)
		}
		return b
	}
	b = append(b, `{"sths":[`...)
	for _, h := range held {
		b = append(append(b, h.json()...), ',')
	}
	return append(b[:len(b)-1], "]}"...)
}

// check counts a hand-in if all its heads are durable. Each must then have a proof, or the answer a ticket.
func (v *visitors) check(held []*heldHead, status int, body []byte) (taken int, err error) {
	proofs, hasTicket := bytes.Count(body, []byte(`"proof":`)), bytes.Contains(body[max(len(body)-64, 0):], []byte(`"ticket":`))
	isUsual := status == http.StatusOK && bytes.Count(body, []byte(`{"status":"durable"`)) == len(held)
	if !isUsual {
		if taken, err = checkResults(len(held))(status, body); taken < len(held) {
			return 0, err
		}
	}
	v.handed.Add(int64(len(held)))
	v.proven.Add(int64(proofs))
	if v.ctJSON {
		return 1, nil
	}
	if hasTicket == (proofs == len(held)) {
		return 0, fmt.Errorf("%d of %d heads have a proof, and a ticket is there: %t", proofs, len(held), hasTicket)
	}
	if hasTicket {
		v.follow(slices.Clone(held), body)
	}
	if rand.IntN(auditEvery) > 0 {
		return 1, nil
	}
	return 1, v.audit(held, body)
}

func (v *visitors) audit(held []*heldHead, body []byte) error {
	var answer api.Answer
	if err := json.Unmarshal(body, &answer); err != nil {
		return err
	}
	for i, h := range held {
		proof := answer.Heads[i].Proof
		if proof != nil && !slices.ContainsFunc(answer.Pollen, func(common string) bool { return v.leadsTo(h, common, proof) }) {
			return fmt.Errorf("the proof of head %d leads to no pollen", i)
		}
	}
	return nil
}

func (v *visitors) leadsTo(h *heldHead, common string, proof head.Proof) bool {
	if !bytes.HasPrefix([]byte(common), []byte(h.log.Origin()+"\n")) {
		return false
	}
	to, err := v.world.logs.Open([]byte(common))
	return err == nil && head.CheckConsistency(head.Tree{N: h.Size, Hash: h.Root}, to.Tree(), proof) == nil
}

// A ticket is collected when the rig's clients would, and skips the heads that have their proof.
type ticket struct {
	text     []byte
	held     []*heldHead
	proven   []bool
	answered time.Time
}

func (v *visitors) follow(held []*heldHead, body []byte) {
	text := bytes.TrimSuffix(body, []byte("\"}\n"))
	t := &ticket{text: bytes.Clone(text[bytes.LastIndexByte(text, '"')+1:]), held: held, answered: time.Now()}
	for _, result := range bytes.Split(body, []byte(`{"status":"durable"`))[1:] {
		t.proven = append(t.proven, result[0] == ',')
	}
	v.collectLater(t, 0)
}

func (v *visitors) collectLater(t *ticket, round int) {
	if round == len(clients.CollectAt) || !slices.Contains(t.proven, false) {
		return
	}
	time.AfterFunc(time.Until(t.answered.Add(clients.CollectAt[round])), func() {
		v.collecting.RLock()
		defer v.collecting.RUnlock()
		if v.ended {
			return
		}
		c := v.newClient()
		c.once = true
		v.collects.Add(1)
		target := api.CollectTarget(len(t.held), func(place int) bool { return t.proven[place] })
		if _, err := c.checked(target, func(status int, body []byte) (int, error) { return 0, v.note(t, status, body) })(t.text); err != nil {
			v.failed.CompareAndSwap(nil, &err)
		}
		v.collectLater(t, round+1)
	})
}

// note takes a collection.
func (v *visitors) note(t *ticket, status int, body []byte) error {
	if status == http.StatusNotFound {
		t.proven = nil
	}
	if status == http.StatusNotFound || status == http.StatusServiceUnavailable {
		v.unanswered.Add(1)
		return nil
	}
	var collection api.Collection
	if err := json.Unmarshal(body, &collection); err != nil || len(collection.Heads) != len(t.held) {
		return errors.Join(err, errors.New("want a state for each head"))
	}
	for i, c := range collection.Heads {
		switch {
		case c.State == api.Consistent && (rand.IntN(auditEvery) > 0 || v.leadsTo(t.held[i], c.Common, c.Proof)):
			t.proven[i] = true
		case c.State != api.Waiting && c.State != api.Held && c.State != api.Skipped:
			return fmt.Errorf("an honest head is %q, or has a wrong proof", c.State)
		}
	}
	return nil
}
