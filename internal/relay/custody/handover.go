package custody

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	probesAtOnce = 8
	// widenAfter is the round from which a custodian uses 2f+1 heirs, because f
	// of the first f+1 may take their shares and never confirm.
	widenAfter = 5
	// A crowded heir takes little, so each round that leaves parcels untaken adds an heir, up to so many times f+1.
	maxExtraHeirs = 2
	// entrustAfter is the round by which the other custodians should have given their shares.
	entrustAfter = 1
	// roundTimeout keeps a stalling heir from holding up the next round.
	roundTimeout = 15 * time.Second
)

// probeTimeout starts short, for exposure time, and grows in case the network is only slow.
func (p *pursuit) probeTimeout() time.Duration {
	return min(time.Duration(1+p.rounds)*time.Second, callTimeout)
}

// findHeirs returns the first live relays after the owner, and whether any other
// relay answered. Liars can answer one custodian and not the next, but with at
// most f of them the first honest live relay is on every custodian's list.
func (p *pursuit) findHeirs(ctx context.Context) (heirs []string, connected bool) {
	d := p.env.Directory.Get()
	wanted := d.Sizing().F + 1
	if p.rounds >= widenAfter {
		wanted += d.Sizing().F + min(p.refusals, maxExtraHeirs*wanted)
	}
	for nodes := range slices.Chunk(d.After(p.account.name, directory.Relay), probesAtOnce) {
		for _, name := range p.probe(ctx, nodes, p.probeTimeout()) {
			heirs = append(heirs, name)
			connected = connected || name != p.env.Self
		}
		if len(heirs) >= wanted || p.isOver() {
			break
		}
	}
	return heirs[:min(len(heirs), wanted)], connected
}

func (p *pursuit) reachesAuditor(ctx context.Context) bool {
	auditors := p.env.Directory.Get().After(p.env.Self, directory.Auditor)
	return len(auditors) == 0 || len(p.probe(ctx, auditors[:min(len(auditors), probesAtOnce)], 2*p.probeTimeout())) > 0
}

// probe returns the nodes that answer, in their order.
func (p *pursuit) probe(ctx context.Context, nodes []directory.Node, limit time.Duration) []string {
	alive := make([]string, len(nodes))
	var probing sync.WaitGroup
	for i, node := range nodes {
		probing.Go(func() {
			if _, err := call(peer.Brief(ctx), p.env, limit, Probe, node.Name, Empty{}); err == nil {
				alive[i] = node.Name
			}
		})
	}
	probing.Wait()
	return slices.DeleteFunc(alive, func(name string) bool { return name == "" })
}

// handOver gives the heirs this custodian's shares, and lets go of each parcel
// that f+1 of them have secured: one of those is honest.
func (p *pursuit) handOver(ctx context.Context, heirs []string) {
	bequests := p.estate()
	if len(bequests) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	states := make([][]State, len(heirs))
	var giving sync.WaitGroup
	for i, heir := range heirs {
		giving.Go(func() { states[i] = p.bequeath(ctx, heir, bequests) })
	}
	giving.Wait()

	var secured, stuck []Name
	f := p.env.Directory.Get().Sizing().F
	unusable, refused := p.rounds >= widenAfter, false
	for i, bequest := range bequests {
		votes := map[State]int{}
		for _, reply := range states {
			if reply != nil {
				votes[reply[i]]++
			}
		}
		if votes[Secured] > f {
			secured = append(secured, bequest.Name)
			continue
		}
		refused = refused || votes[Wanted] > f && votes[Adopted] == 0
		if unusable = unusable && votes[Waiting] > f; votes[Waiting] > 0 && p.rounds >= entrustAfter {
			stuck = append(stuck, bequest.Name)
		}
	}
	if refused && p.rounds >= widenAfter {
		p.refusals++
	}
	p.release(p.account, secured)
	p.mu.Lock()
	for _, name := range secured {
		p.handedOver.add(name)
	}
	p.account.unusable = unusable
	stuck = slices.DeleteFunc(stuck, func(name Name) bool { return !p.account.items[name].escrow })
	p.mu.Unlock()
	p.entrust(ctx, stuck)
}

// estate lists the shares to give away, or none if the owner is back.
func (p *pursuit) estate() (bequests []Bequest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.account.renewals != p.renewals {
		return nil
	}
	for name, held := range p.account.items {
		bequests = append(bequests, Bequest{Name: name, Share: held.share, Threshold: held.threshold})
	}
	return bequests
}

// bequeath gives one heir the shares, and then the parcels that it wants.
func (p *pursuit) bequeath(ctx context.Context, heir string, bequests []Bequest) []State {
	reply, err := call(peer.Brief(ctx), p.env, callTimeout, Bequeath, heir, BequeathRequest{bequests, p.account.name})
	if err != nil || len(reply.States) != len(bequests) {
		return nil
	}
	var wanted []Name
	for i, state := range reply.States {
		if state == Wanted {
			wanted = append(wanted, bequests[i].Name)
		}
	}
	p.send(wanted, func(parcels Parcels) error {
		_, err := call(peer.Brief(ctx), p.env, callTimeout, Deliver, heir, parcels)
		return err
	})
	return reply.States
}

// send reads out parcels, a message at a time, until one fails or the owner is back.
func (p *pursuit) send(names []Name, message func(Parcels) error) {
	for len(names) > 0 && !p.isOver() {
		var parcels Parcels
		if parcels, names = p.read(p.account.name, names); message(parcels) != nil {
			return
		}
	}
}
