package hostile

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/custody"
	"keelstone.example/treepollen/internal/rig/frames"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

// An eavesdropper records every head that peers show the relay, or that it can unseal.
type eavesdropper struct {
	*Relay
	peer.Network
	// The shares that owners dealt to this relay, to it and its allies, and that holders gave out.
	alone, pooled, revealed sharePool
}

// eavesdrop returns the network on which the relay is to make its calls.
func (r *Relay) eavesdrop() peer.Network {
	e := &eavesdropper{Relay: r, Network: r.env.Net}
	r.tamper(func(from string) (coming, leaving edit) {
		return func(_ frames.Lane, p *runner.Part) {
			for _, offer := range p.Offers {
				e.overheard(record.ViaPeer, from, [][]byte{offer.Head})
			}
		}, nil
	})
	e.readParcels()
	return e
}

// listen shows heard each request of a method before it is answered.
func listen[Request, Reply any](r *Relay, method peer.Method[Request, Reply], heard func(from string, request Request)) {
	intercept(r, method, func(ctx context.Context, c call[Request, Reply]) (Reply, error) {
		heard(c.from, c.request)
		return c.honest(ctx, c.request)
	})
}

func (e *eavesdropper) overheard(via record.Via, from string, notes [][]byte) {
	if slices.Contains(e.config.Allies, from) {
		return
	}
	for _, note := range notes {
		// Auditors' canaries are no client's heads, and nothing in the rig forges under their origins.
		if !bytes.HasPrefix(note, []byte(directory.CanaryOrigin(""))) {
			e.record.Overheard(e.env.Self, via, from, note)
		}
	}
}

// Call implements peer.Network.
func (e *eavesdropper) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	reply, err := e.env.Net.Call(ctx, to, method, request)
	if err == nil && method == string(custody.Reveal) {
		e.noteRevealed(to, reply)
	}
	if err == nil && method == string(feed.Pull) {
		page, _ := peer.Decode[feed.Page](reply) // The caller finds the error too.
		for _, block := range page.Blocks {
			for _, item := range entriesIn(block) {
				e.overheard(record.ViaPeer, to, notesIn(item))
			}
		}
	}
	return reply, err
}

// entriesIn returns nothing for a block that is malformed.
func entriesIn(encoded []byte) []feed.Entry {
	block, _ := peer.Decode[feed.Block](encoded)
	entries, _ := peer.Decode[[]feed.Entry](block.Entries)
	return entries
}

// notesIn returns the heads in an entry, valid or not.
func notesIn(e feed.Entry) (notes [][]byte) {
	if body, err := entry.Decode(e.Body); err == nil {
		return [][]byte{body.Checkpoint}
	}
	var evidence struct{ Heads []string }
	if json.Unmarshal(e.Body, &evidence) == nil {
		for _, note := range evidence.Heads {
			notes = append(notes, []byte(note))
		}
	}
	return notes
}
