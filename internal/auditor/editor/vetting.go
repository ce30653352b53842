package editor

import (
	"context"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/mirror"
)

// askBridges gives the proofs of heads that the auditor has suggested, or nil for those that it lacks.
const askBridges peer.Method[bridgesRequest, []*mirror.Bridge] = "almanac.bridges"

type bridgesRequest struct {
	Log  head.LogID
	Tip  head.Tree
	Keys []feed.Key
}

// bridgesAtOnce bounds the proofs in one message.
const bridgesAtOnce = 1024

// A proven head has a bridge, which may lead to another branch.
type proven struct {
	head.Head
	bridge mirror.Bridge
}

// vet verifies drafts, leaves out those beyond their log's budget, and gets the others' proofs.
func (s sitting) vet(ctx context.Context, due []draft) (sound []proven) {
	var heads []head.Head
	var pacer clock.Pacer
	from := map[head.ID]string{}
	for _, d := range due {
		pacer.Pace()
		if h, err := s.directory.Logs().Open([]byte(d.checkpoint)); err == nil && h.LogID() == s.id && isBindable(h) && from[h.ID()] == "" {
			heads, from[h.ID()] = append(heads, h), d.from
		}
	}
	byAuditor := map[string][]head.Head{}
	for _, h := range s.judge.WithinBudget(ctx, s.log, heads) {
		byAuditor[from[h.ID()]] = append(byAuditor[from[h.ID()]], h)
	}
	for auditor, heads := range byAuditor {
		for some := range slices.Chunk(heads, bridgesAtOnce) {
			bridges, err := s.bridgesAt(ctx, auditor, some)
			if err != nil || len(bridges) != len(some) {
				break
			}
			for i, bridge := range bridges {
				if bridge != nil && bridge.From == some[i].Tree() {
					sound = append(sound, proven{some[i], *bridge})
				}
			}
		}
	}
	return sound
}

func (s sitting) bridgesAt(ctx context.Context, auditor string, heads []head.Head) ([]*mirror.Bridge, error) {
	tip, _ := s.mirror.Tip()
	request := bridgesRequest{Log: s.id, Tip: tip.Tree()}
	for _, h := range heads {
		request.Keys = append(request.Keys, entry.HeadKey(h))
	}
	if auditor == s.env.Self {
		return s.serveBridges(ctx, auditor, request)
	}
	ctx, cancel := context.WithTimeout(ctx, almanac.CallLimit)
	defer cancel()
	return askBridges.Call(ctx, s.env.Net, auditor, request)
}

func (e *Editor) serveBridges(_ context.Context, _ string, request bridgesRequest) ([]*mirror.Bridge, error) {
	m := e.judge.Mirrors.Of(request.Log)
	if _, err := e.deskFor(request.Log); err != nil || m == nil || len(request.Keys) > bridgesAtOnce {
		return nil, peer.ErrMalformed
	}
	bridges := make([]*mirror.Bridge, len(request.Keys))
	var pacer clock.Pacer
	for i, key := range request.Keys {
		pacer.Pace()
		if bridge, ok := m.BridgeTo(max(entry.SizeOf(key), 0), request.Tip); ok {
			bridges[i] = &bridge
		} else if kept, held := e.judge.Homes.Get(key); held {
			body, _ := entry.Decode(kept.Body)
			bridges[i] = body.Bridge
		}
	}
	return bridges, nil
}
