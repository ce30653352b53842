package relay

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// A load balancer gives a ticket to any relay of a site, and that asks the one which issued it.
// It passes on nothing of the client. The tickets that wait for one relay share a call.
const (
	collectThere peer.Method[[]claim, []intake.Collection] = "site.collect"

	markLength = 8
	// One call has up to maxClaims tickets, and is answered until the reply has replyBytes.
	maxClaims, replyBytes = 256, 512 << 10
	// At most maxWaiting tickets wait for a relay, and clientsShare of them are one client's.
	maxWaiting, clientsShare = 16 * maxClaims, 32
	// callsPerSecond is well within a peer's share.
	callsPerSecond = 200
	startPoll      = 20 * time.Millisecond
	siteTimeout    = 3 * time.Second
)

var errTooManyClaims = errors.New("too many tickets wait")

// markOf ends a ticket. It differs with each, and only confirms a guess of the relay.
func markOf(relay, random string) string {
	sum := sha256.Sum256([]byte(relay + " " + random))
	return base32.StdEncoding.EncodeToString(sum[:markLength*5/8])
}

// A claim is a client's collect.
type claim struct {
	Ticket string
	Skip   []int `cbor:",omitzero"`
}

type waitingClaim struct {
	claim
	client visitor.ID
	answer intake.Collection
	err    error
	done   chan struct{}
}

// site is a relay's dealings with the others behind its URL.
type site struct {
	env     host.Env
	began   time.Time
	collect func(ticket string, skip ...int) ([]api.Collected, bool)
	calls   *peer.Shares

	mu sync.Mutex
	// While tickets wait for a relay, one goroutine calls it.
	waiting  map[string][]*waitingClaim
	byClient map[visitor.ID]int
}

func newSite(env host.Env, collect func(string, ...int) ([]api.Collected, bool)) *site {
	s := &site{env: env, began: time.Now(), collect: collect, calls: peer.NewShares(callsPerSecond, 1), waiting: map[string][]*waitingClaim{}, byClient: map[visitor.ID]int{}}
	collectThere.Handle(env.Mux.For(s.has), s.serve)
	return s
}

// awaitStart holds a hand-in over an ordinary restart, which takes under a second. The client
// cannot ask for another relay of the site, and a plain load balancer does not try one.
func (r *Relay) awaitStart(ctx context.Context) {
	for !r.Ready() && time.Since(r.site.began) < siteTimeout && r.env.Directory.Get().SiteRelays(r.env.Self) != nil {
		if !clock.Sleep(ctx, startPoll) {
			return
		}
	}
}

// has reports whether another relay shares this one's URL.
func (s *site) has(relay string) bool {
	d := s.env.Directory.Get()
	return relay != s.env.Self && d.Site(relay) == d.Site(s.env.Self)
}

func (s *site) issuerOf(ticket string) (relay string, found bool) {
	// Bytes that are no text would spoil the call for all tickets in it.
	if len(ticket) != ticketLength || !utf8.ValidString(ticket) {
		return "", false
	}
	random, mark := ticket[:ticketLength-markLength], ticket[ticketLength-markLength:]
	relays := s.env.Directory.Get().SiteRelays(s.env.Self)
	at := slices.IndexFunc(relays, func(n directory.Node) bool { return n.Name != s.env.Self && markOf(n.Name, random) == mark })
	if at < 0 {
		return "", false
	}
	return relays[at].Name, true
}

// CollectElsewhere is for intake.Config.
func (r *Relay) CollectElsewhere(client visitor.ID, ticket string, skip []int) (intake.Collection, error) {
	relay, found := r.site.issuerOf(ticket)
	if !found {
		return intake.Collection{}, nil
	}
	w := &waitingClaim{claim: claim{ticket, skip}, client: client, done: make(chan struct{})}
	if !r.site.enqueue(relay, w) {
		return intake.Collection{}, errTooManyClaims
	}
	<-w.done
	return w.answer, w.err
}

func (s *site) enqueue(relay string, w *waitingClaim) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := s.waiting[relay]
	if len(queue) >= maxWaiting || s.byClient[w.client] >= clientsShare {
		return false
	}
	s.waiting[relay] = append(queue, w)
	s.byClient[w.client]++
	if len(queue) == 0 {
		go s.call(relay)
	}
	return true
}

// call asks a relay until no ticket waits for it.
func (s *site) call(relay string) {
	for more := true; more; {
		answers, err := s.callOnce(relay)
		more = s.finish(relay, answers, err)
	}
}

func (s *site) callOnce(relay string) ([]intake.Collection, error) {
	ctx, cancel := context.WithTimeout(context.Background(), siteTimeout)
	defer cancel()
	if err := s.calls.Wait(ctx, relay, 1); err != nil {
		return nil, err
	}
	claims := s.next(relay)
	answers, err := collectThere.Call(ctx, s.env.Net, relay, claims)
	if err == nil && (len(answers) == 0 || len(answers) > len(claims)) {
		return nil, peer.ErrMalformed
	}
	return answers, err
}

func (s *site) next(relay string) (claims []claim) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.waiting[relay][:min(len(s.waiting[relay]), maxClaims)] {
		claims = append(claims, w.claim)
	}
	return claims
}

// finish answers the first tickets that wait. After an error it fails them all, or the last would wait through many timeouts.
func (s *site) finish(relay string, answers []intake.Collection, err error) (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue, count := s.waiting[relay], len(answers)
	if err != nil {
		count = len(queue)
	}
	for i, w := range queue[:count] {
		w.err = err
		if err == nil {
			w.answer = answers[i]
		}
		s.byClient[w.client]--
		if s.byClient[w.client] == 0 {
			delete(s.byClient, w.client)
		}
		close(w.done)
	}
	s.waiting[relay] = slices.Delete(queue, 0, count)
	return len(queue) > count
}

func (s *site) serve(_ context.Context, _ string, claims []claim) (answers []intake.Collection, err error) {
	if len(claims) > maxClaims || slices.ContainsFunc(claims, func(c claim) bool { return len(c.Skip) > api.MaxHeads }) {
		return nil, peer.ErrMalformed
	}
	for size := 0; len(answers) < len(claims) && size < replyBytes; {
		var answer intake.Collection
		c := claims[len(answers)]
		if heads, known := s.collect(c.Ticket, c.Skip...); known {
			answer = intake.NewCollection(heads)
		}
		answers, size = append(answers, answer), size+len(answer.Body)
	}
	return answers, nil
}
