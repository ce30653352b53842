package pledge

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// listAuditors gives every key that a node has seen listed as an auditor's, and what it holds on one log.
const listAuditors peer.Method[head.LogID, []knownAuditor] = "pledge.auditors"

// surveyPatience is how long the slowest nodes get, once most relays have answered. A witness call may be waiting.
const surveyPatience = 500 * time.Millisecond

type auditorKey [ed25519.PublicKeySize]byte

type knownAuditor struct {
	Key auditorKey
	// Pledged is set if the node holds a pledge of that key with a claim on the log.
	Pledged bool `cbor:",omitempty"`
}

// noteAuditors stores the auditors' keys, so that this node can vouch for them once they have left.
func (h *Holder) noteAuditors(d *directory.Directory) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var b kv.Batch
	var mark []byte
	if h.seesListing(d) {
		mark = unusedMark
	}
	for _, auditor := range d.Authors() {
		if _, noted := h.env.Store.Get(storeKey(auditor.Key)); !noted {
			b.Set(storeKey(auditor.Key), mark)
		}
	}
	if b.Len() > 0 {
		h.env.Store.Write(&b)
	}
}

func (h *Holder) serveAuditors(_ context.Context, _ string, log head.LogID) ([]knownAuditor, error) {
	return knownAuditors(h.env.Store, log), nil
}

// knownAuditors skips the longer keys that begin alike, of which there is one for each log.
func knownAuditors(disk kv.Store, log head.LogID) (known []knownAuditor) {
	space := kv.Key(kv.SpaceWitness)
	for from, end := space, kv.End(space); bytes.Compare(from, end) < 0; {
		var first []byte
		disk.Scan(from, end, func(key, _ []byte) bool {
			first = slices.Clone(key[len(space):])
			return false
		})
		if len(first) < ed25519.PublicKeySize {
			break
		}
		if len(first) == ed25519.PublicKeySize {
			known = append(known, knownAuditor{auditorKey(first), hasClaim(disk, first, log)})
		}
		from = kv.End(storeKey(first[:ed25519.PublicKeySize]))
	}
	return known
}

// census is what the nodes have said of auditors' keys.
type census struct {
	answered []string
	// vouched counts the nodes that know each key, and holding names those that have its pledge.
	vouched map[auditorKey]int
	holding map[auditorKey][]string
}

func (c *census) add(node string, known []knownAuditor) {
	c.answered = append(c.answered, node)
	counted := map[auditorKey]bool{}
	for _, auditor := range known {
		if counted[auditor.Key] {
			continue
		}
		counted[auditor.Key] = true
		if c.vouched[auditor.Key]++; auditor.Pledged {
			c.holding[auditor.Key] = append(c.holding[auditor.Key], node)
		}
	}
}

func takeCensus(ctx context.Context, env host.Env, d *directory.Directory, log head.LogID) (census, error) {
	ctx, cancel := context.WithCancel(peer.Brief(ctx))
	defer cancel()
	c := census{vouched: map[auditorKey]int{}, holding: map[auditorKey][]string{}}
	c.add(env.Self, knownAuditors(env.Store, log))
	others := slices.DeleteFunc(d.Everyone(), func(name string) bool { return name == env.Self })
	// Two predecessors may always be dead. A leaving auditor is heard in the vote.
	predecessors := d.Predecessors(directory.Relay)
	missing, missingPredecessors := len(d.Relays())/2+1, min(len(predecessors)/2+1, len(predecessors)-2)
	hurry := sync.OnceFunc(func() { time.AfterFunc(surveyPatience, cancel) })
	for from, known := range replies(ctx, callAll(ctx, env.Net, ctx.Done(), others, listAuditors, log)) {
		c.add(from, known)
		if node, _ := d.Node(from); node.Role == directory.Relay && !node.Leaving {
			missing--
		}
		if slices.Contains(predecessors, from) {
			missingPredecessors--
		}
		if missing <= 0 && missingPredecessors <= 0 {
			hurry()
		}
	}
	if missing > 0 {
		return c, errors.New("too few relays answer")
	}
	if missingPredecessors > 0 {
		return c, errors.New("too few of the leaving and earlier relays answer")
	}
	return c, nil
}

// Survey asks every node for the largest tree of a log that any auditor has pledged, even one
// that has left the directory. Its size is 0 if there is none.
func Survey(ctx context.Context, env host.Env, log head.LogID) (Claim, error) {
	d := env.Directory.Get()
	c, err := takeCensus(ctx, env, d, log)
	if err != nil {
		return Claim{}, err
	}
	var searches []*search
	var asking sync.WaitGroup
	for key, holders := range c.holding {
		// Any relay can make up a key, and sign a pledge with it.
		listed := slices.ContainsFunc(d.Authors(), func(a directory.Node) bool { return auditorKey(a.Key) == key })
		if !listed && c.vouched[key] <= max(d.Sizing().F+d.LeavingLiars(), (len(d.Relays())+len(d.Leavers(directory.Relay)))/10) {
			continue
		}
		s := &search{heard: map[string]Pledge{env.Self: genuine(key[:], load(env.Store, key[:]))}}
		searches = append(searches, s)
		asking.Go(func() {
			s.askForCopies(ctx, env.Net, key[:], holders)
			// Copies without a claim on the log count too, or one relay's boast would make a silent holder decisive.
			others := slices.DeleteFunc(s.decisive(s.pledgedTo(d)), func(name string) bool {
				return slices.Contains(holders, name) || !slices.Contains(c.answered, name)
			})
			s.askForCopies(ctx, env.Net, key[:], others)
		})
	}
	asking.Wait()
	var claims []Claim
	for _, s := range searches {
		if silent := s.decisive(s.pledgedTo(d)); len(silent) > 0 {
			return Claim{}, fmt.Errorf("an auditor's last pledge may be at %s alone", strings.Join(silent, ", "))
		}
		for _, p := range s.newest() {
			claims = append(claims, p.Claims...)
		}
	}
	return Largest(log, claims), ctx.Err()
}
