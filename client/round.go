package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/api"
)

// Outcome is what one round did for one head.
type Outcome struct {
	Held
	Result
	// CoveredBy is the cosigned head that this one was proven a prefix of, upon
	// which the client let it go. It is zero if the client still holds the head.
	CoveredBy head.Head
	// Cause says why the client still holds the head. A round with any such head is no all-clear.
	Cause Cause
	// Conflict is the verified evidence against the head, if Cause is Conflicts.
	Conflict *evidence.Evidence
}

// Cause is why a head is unproven, in words for people. Only Conflicts is verified:
// the others rest on what one relay said.
type Cause string

// The causes.
const (
	Conflicts  Cause = "it conflicts with another head that the log signed"
	NotTaken   Cause = "no relay took it"
	NoProof    Cause = "the relay gave neither a proof nor a ticket"
	Waiting    Cause = "no verdict came in time; the relay may be waiting for a crowd, or for an auditor"
	TicketLost Cause = "the relay lost its ticket"
	Unjudged   Cause = "auditors hold it and cannot judge it yet; the log may be withholding its proof"
	Withheld   Cause = "the log is reported for withholding its proof"
	NoQuorum   Cause = "too few auditors that this client knows have cosigned; they may be down, have new keys, or not be this network's"
	UnknownKey Cause = "the public head verifies under no key that this client knows; the log's key may have changed"
	BadProof   Cause = "the relay's proof does not verify"
)

// round is one call of Pollinate. It works on a copy of the state.
type round struct {
	voucher
	news
	relays   Relays
	last     turn
	outcomes []Outcome
	tickets  []ticket
	forks    []Fork // verified in this round
	before   state  // what earlier rounds have told
	// lastChance is set if the state cannot be saved. No later round may then make up
	// for a relay that acknowledges a head and drops it, so unproven heads go to all.
	lastChance bool
	// allCosigners asks for an older pollen that has every auditor's line.
	allCosigners bool
}

// Pollinate runs one round. It hands each head to one relay after another, until
// one acknowledges it or proves it covered, and then waits up to Config.Wait for
// the verdicts on the rest.
//
// The error wraps [ErrConflict] or [ErrForked] while [Client.Forks] has evidence,
// [ErrSetAside] once for a head of a log in use whose key is no longer listed, and [ErrFull] while a log's heads pile up.
// It wraps [ErrDistrusted] once, when a log in use has become distrusted, [ErrWithheld] while a head's log is
// reported for withholding its proof, and [ErrNoNews] if the relays asked cannot know of new forks.
// Any other error means that some head was not taken, that the state is not saved, or that no node
// gave the directory. The outcomes are valid either way.
//
// No error does not mean that every head is proven: see [Outcome.Cause] and Config.RequireProof.
// When ctx ends, the round saves what it has learned and returns at once.
func (c *Client) Pollinate(ctx context.Context) ([]Outcome, error) {
	r, visitErr := c.visitUnderNewest(ctx)
	if errors.Is(visitErr, ErrClosed) {
		return nil, visitErr
	}
	// Evidence goes to the disk before the wait.
	err := c.update(func(s *state) error {
		s.noteNews(r.forks)
		return r.apply(s)
	})
	if !errors.Is(err, ErrClosed) && len(r.tickets) > 0 {
		saved := c.current()
		c.release()
		began := time.Now()
		r.awaitVerdicts(ctx, c.config.Wait)
		// Only a ticket can clear a bystander's old head, or show that a report covers a head, so a short wait must not decide either.
		r.followTickets(ctx, DefaultWait-time.Since(began), func(at int) bool { return r.isSuspect(&saved, at) || r.mayBeWithheld(at) })
	}
	var alarms, cutErr error
	err = c.update(func(s *state) error {
		cutErr = r.accuseUnproven(ctx, s)
		err := r.apply(s)
		alarms = s.tell()
		return err
	})
	s := c.current()
	alarms = cmp.Or(alarms, s.forkError()) // A client that was closed meanwhile still has its evidence.
	fullErr := s.fullError(cmp.Or(c.config.HeadsPerLog, DefaultHeadsPerLog))
	return r.outcomes, errors.Join(alarms, r.tellUnproven(c.config.RequireProof), visitErr, cutErr, err, fullErr)
}

// visitUnderNewest hands the heads in and gets the news. That names the relay's edition
// of the directory, so the client asks for the directory only if it is another.
func (c *Client) visitUnderNewest(ctx context.Context) (*round, error) {
	var refreshErr error
	if c.Serial() == 0 && !c.refreshed.Load() {
		refreshErr = c.Refresh(ctx)
	}
	refreshed := c.refreshed.Swap(false)
	r, err := c.startRound()
	if errors.Is(err, ErrClosed) {
		return nil, err
	}
	handInErr, newsErr := r.visit(ctx)
	if c.config.Keeper == "" {
		return r, errors.Join(handInErr, newsErr)
	}
	known := c.current().stored
	if r.mayBeOutdated(refreshed) {
		first := max(slices.Index(r.relays.URLs, r.fresh.relay), 0)
		refreshErr = c.refreshFrom(ctx, append(rotated(r.relays.URLs, first), c.config.Directory)...)
	}
	if handInErr != nil && refreshErr == nil && c.config.Directory != "" {
		// Relays that have left the network may still run, and serve their last directory.
		refreshErr = c.refreshFrom(ctx, c.config.Directory)
	}
	if refreshErr != nil && c.Serial() > 0 {
		refreshErr = fmt.Errorf("went on with directory %d, which may be old: %w", c.Serial(), refreshErr)
	}
	// Nothing is applied yet. Most editions only change relays, and must not double the network's load.
	newest := c.current().network
	if newest.stored != known && ctx.Err() == nil && (handInErr != nil || newsErr != nil || !newest.judgesAs(r.network)) {
		r = c.restartRound(r)
		handInErr, newsErr = r.visit(ctx)
	}
	return r, errors.Join(refreshErr, handInErr, newsErr)
}

// mayBeOutdated reports whether there may be a newer directory than the round's.
func (r *round) mayBeOutdated(justRefreshed bool) bool {
	named := r.fresh.Edition
	if named.Serial == 0 || r.directory == nil {
		return !justRefreshed
	}
	return named.Serial >= r.directory.Serial() && named != r.directory.Edition()
}

func (r *round) visit(ctx context.Context) (handInErr, newsErr error) {
	handInErr = r.handIn(ctx)
	newsErr = r.fetchNews(ctx, r.before)
	r.checkWithheld(ctx)
	return handInErr, newsErr
}

// startRound moves on to the next first relay before any is asked, so that
// neither an answer nor a crash can pin the client to one relay.
func (c *Client) startRound() (r *round, err error) {
	err = c.update(func(s *state) error {
		last := turn{s.rounds, s.first}
		s.rounds++
		for i := range s.held {
			s.held[i].Rounds++
		}
		r = c.newRound(s, last)
		return nil
	})
	if r != nil {
		r.lastChance = err != nil
	}
	return r, err
}

// restartRound gives the round that would have begun under the present directory.
func (c *Client) restartRound(old *round) *round {
	r := old
	err := c.update(func(s *state) error {
		r = c.newRound(s, old.last)
		return nil
	})
	r.lastChance = err != nil
	r.forks = stillValid(old.forks, r.logs) // The next relay may fail, or hide them.
	return r
}

func stillValid(forks []Fork, logs *head.Logs) []Fork {
	return slices.DeleteFunc(slices.Clone(forks), func(f Fork) bool {
		encoded, _ := f.Evidence.MarshalJSON() // Only the zero Evidence fails.
		_, err := evidence.Parse(logs, encoded)
		return err != nil
	})
}

func (c *Client) newRound(s *state, last turn) *round {
	r := &round{voucher: newVoucher(s.network), news: news{forked: map[string][]string{}}, relays: c.relaysAfter(s.network, last), last: last}
	if len(r.relays.URLs) > 0 {
		s.first = r.relays.URLs[0]
	}
	for _, h := range s.held {
		r.outcomes = append(r.outcomes, Outcome{Held: h, Cause: NotTaken})
	}
	r.before = s.clone()
	// The usual pollen may lack the auditors that this client has chosen, but it is fresher.
	r.allCosigners = c.config.Auditors != nil && isFullTurn(s.rounds, len(c.config.Relays.URLs)) && slices.ContainsFunc(s.held, func(h Held) bool { return h.Rounds > 1 })
	return r
}

// isFullTurn picks every other round, such that each relay of a list comes first in both kinds.
func isFullTurn(round uint64, relays int) bool {
	if relays > 0 && relays%2 == 0 {
		round += (round - 1) / uint64(relays)
	}
	return round%2 == 0
}

// query is what follows the path of a hand-in. Submit has no round, and wants no pollen.
func (r *round) query() string {
	switch {
	case r == nil:
		return ""
	case r.allCosigners:
		return "?pollen=1&brief=1&cosigners=all"
	}
	return "?pollen=1&brief=1"
}

func (r *round) handIn(ctx context.Context) error {
	raw := make([][]byte, len(r.outcomes))
	for i, o := range r.outcomes {
		raw[i] = head.InSeries(o.Head.Bytes())
		// Heads of one size are neighbours, and need no proof to be compared.
		if i > 0 && r.outcomes[i-1].Head.Size() == o.Head.Size() {
			r.compare(i, r.outcomes[i-1].Head, nil)
			r.compare(i-1, o.Head, nil)
		}
	}
	results, err := r.relays.walk(ctx, raw, r)
	for i, result := range results {
		r.outcomes[i].Result = result
	}
	return err
}

// hear takes in a relay's answer about the heads with these indexes.
func (r *round) hear(relay string, indexes []int, answer *api.Answer) {
	// A proxy may have dropped the query. A busy relay leaves the pollen out too, and is spared a further request.
	isBusy := slices.ContainsFunc(answer.Heads, func(said api.Result) bool { return said.Status == Retry })
	r.forked[relay] = answer.Forked
	if answer.Pollen != nil || answer.Forked != nil || answer.Partial {
		r.note(relay, answer.News)
	} else if !isBusy {
		r.listless = append(r.listless, relay)
	}
	for i, said := range answer.Heads {
		at := indexes[i]
		prefix := r.outcomes[at].Head.Origin() + "\n"
		if p := slices.IndexFunc(answer.Pollen, func(note string) bool { return strings.HasPrefix(note, prefix) }); p >= 0 && said.Common == "" {
			said.Common = answer.Pollen[p]
		}
		if said.Status == Durable && answer.Ticket != "" {
			r.explain(at, Waiting)
		} else if said.Status == Durable {
			r.explain(at, NoProof)
		}
		r.judge(at, said.Common, said.Proof, said.Evidence)
	}
	if answer.Ticket != "" && len(answer.Ticket) <= maxTicket {
		r.tickets = append(r.tickets, newTicket(relay, answer, indexes))
	}
}

// judge verifies what a relay offers for one head: evidence, or a proof to the head in note.
func (r *round) judge(at int, note string, proof head.Proof, alleged []byte) {
	o := &r.outcomes[at]
	if e, err := evidence.Parse(r.logs, alleged); err == nil {
		r.record(at, e)
	}
	public, cosigned := r.open(note)
	consistent := !public.IsZero() && r.compare(at, public, proof) && public.Size() >= o.Head.Size()
	switch {
	case consistent && cosigned:
		o.CoveredBy, o.Cause = public, ""
	case proof == nil && !consistent: // "Not yet" needs no other explanation.
	case public.IsZero():
		r.explain(at, UnknownKey)
	case !consistent:
		r.explain(at, BadProof)
	default:
		r.explain(at, NoQuorum)
	}
}

// compare reports whether the proof links a held head to another. It records a fork between them.
func (r *round) compare(at int, other head.Head, proof head.Proof) bool {
	verdict, e := evidence.Judge(r.outcomes[at].Head, other, evidence.Link{Proof: proof})
	if verdict == evidence.Fork {
		r.record(at, e)
	}
	return verdict == evidence.Consistent
}

// record keeps evidence that came up for a held head, which need not be part of it.
func (r *round) record(at int, e evidence.Evidence) {
	h, fork := r.outcomes[at].Head, Fork{Evidence: e}
	if isSideOf(e, h) {
		fork.Own = h
	}
	r.forks = append(r.forks, fork)
}

// accuseUnproven holds saved evidence against each head that is a side of it. News does not
// say which side is the public one, so this comes after the wait for proofs, and a round that is cut short accuses nobody.
func (r *round) accuseUnproven(ctx context.Context, s *state) (undecided error) {
	for at, o := range r.outcomes {
		i := slices.IndexFunc(s.forks, func(f Fork) bool { return isSideOf(f.Evidence, o.Head) })
		if i < 0 || r.proven(at) || slices.Contains(s.public, treeName(o.Head)) {
			continue
		}
		if ctx.Err() == nil {
			r.record(at, s.forks[i].Evidence)
		} else {
			undecided = fmt.Errorf("%v is a side of a fork, and the round ended before its verdict: %w", o.Head, ctx.Err())
		}
	}
	return undecided
}

// isSuspect reports whether an unproven head is a side of saved evidence, though this round brought none against it.
func (r *round) isSuspect(s *state, at int) bool {
	h := r.outcomes[at].Head
	return !r.proven(at) && !slices.Contains(s.public, treeName(h)) &&
		slices.ContainsFunc(s.forks, func(f Fork) bool { return isSideOf(f.Evidence, h) }) &&
		!slices.ContainsFunc(r.forks, func(f Fork) bool { return f.Own.ID() == h.ID() })
}

func (r *round) explain(at int, cause Cause) {
	if !r.proven(at) {
		r.outcomes[at].Cause = cause
	}
}

func (r *round) proven(at int) bool { return !r.outcomes[at].CoveredBy.IsZero() }

// apply lets the proven heads go, and keeps the evidence.
func (r *round) apply(s *state) error {
	for _, fork := range r.forks {
		if !s.holds(fork.Own) && !s.hasSetAside(fork.Own) {
			fork.Own = head.Head{} // Another round has proven it meanwhile.
		}
		s.addFork(fork)
	}
	proven := map[head.ID]bool{}
	var provenHeads []head.Head
	for i, o := range r.outcomes {
		if proven[o.Head.ID()] = r.proven(i); r.proven(i) {
			provenHeads = append(provenHeads, o.Head, o.CoveredBy)
			s.notePublic(o.Head)
			s.notePublic(o.CoveredBy)
			s.headsAside = slices.DeleteFunc(s.headsAside, func(aside storedHead) bool { return aside.hasTreeOf(o.Head) || aside.hasTreeOf(o.CoveredBy) })
		}
	}
	s.held = slices.DeleteFunc(s.held, func(h Held) bool { return proven[h.Head.ID()] })
	conflicts := s.acquit(provenHeads)
	for i := range r.outcomes {
		o := &r.outcomes[i]
		if o.Conflict = conflicts[o.Head.ID()]; o.Conflict != nil {
			o.Cause = Conflicts
		}
	}
	return nil
}

func (s *state) fullError(limit int) error {
	counts := map[string]int{}
	var full []error
	for _, h := range s.held {
		if counts[h.Head.Origin()]++; counts[h.Head.Origin()] == limit+1 {
			full = append(full, fmt.Errorf("%q: %w", h.Head.Origin(), ErrFull))
		}
	}
	return errors.Join(full...)
}
