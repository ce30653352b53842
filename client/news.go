package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/strictjson"
	"keelstone.example/treepollen/internal/shared/api"
)

const (
	// newsPath gives one piece of evidence for each forked log, the same to everybody.
	newsPath = "/v1/forks?brief=1"
	// secondOpinions is how many relays are asked about another's word. In an outage of the auditors every client asks them all.
	secondOpinions = 2
)

// news is what relays have said in a round, beside their answers for its heads.
type news struct {
	forked   map[string][]string // by relay: the logs that it says have forked
	listless []string            // the relays whose answers lack the pollen, and so that list
	// fresh is the first word that is not partial, and stale the first that is.
	fresh, stale word
	withheld     []report
}

type word struct {
	relay string
	api.News
}

type report struct {
	relay string
	api.Withheld
}

func (n *news) note(relay string, said api.News) {
	first := &n.fresh
	if said.Partial {
		first = &n.stale
	}
	if first.relay == "" {
		*first = word{relay, said}
	}
	for _, withheld := range said.Withheld {
		n.withheld = append(n.withheld, report{relay, withheld})
	}
}

// fetchList keeps the evidence in a relay's list of forks, and reports whether that list is fresh.
func (r *round) fetchList(ctx context.Context, relay string) (said api.News, isFresh bool) {
	var page api.Forks
	if status, data, _ := r.relays.request(ctx, relay, newsPath, nil); status != http.StatusOK || strictjson.Unmarshal(data, &page) != nil {
		return said, false
	}
	for _, piece := range page.Forks {
		if e, err := evidence.Parse(r.logs, piece); err == nil {
			r.forks = append(r.forks, Fork{Evidence: e})
		}
	}
	return page.News, !page.Partial
}

// fetchNews gets the evidence behind a relay's list of forked logs, or a fresh list in place of an old one. Whether it
// asks does not depend on which logs the client uses, or on its own conflicts. A
// client that has seen no list, as with nothing to hand in, always asks.
func (r *round) fetchNews(ctx context.Context, s state) error {
	isNews := func(origin string) bool { return !s.hasFork(origin, head.Head{}) }
	first := slices.IndexFunc(r.relays.URLs, func(relay string) bool {
		return len(r.outcomes) == 0 || slices.Contains(r.listless, relay) || slices.ContainsFunc(r.forked[relay], isNews)
	})
	var asked []string
	isStale := r.fresh.relay == "" && r.stale.relay != ""
	switch {
	case first >= 0:
		asked = rotated(r.relays.URLs, first)
	case isStale:
		asked = r.relaysAfter(r.stale.relay)
	default:
		return nil
	}
	for _, relay := range asked {
		if said, isFresh := r.fetchList(ctx, relay); isFresh {
			r.note(relay, said)
			return nil
		}
	}
	if isStale {
		return r.stale.err()
	}
	// No relay has denied the rumours. Only one that is unanswered, of a log in use, leaves the client in doubt.
	isDoubt := func(origin string) bool {
		isOfIt := func(f Fork) bool { return f.Evidence.Origin() == origin }
		return slices.Contains(s.used, origin) && !s.hasForked(origin) && !slices.ContainsFunc(r.forks, isOfIt)
	}
	if len(r.outcomes) > 0 && !slices.ContainsFunc(r.relays.URLs, func(relay string) bool { return slices.ContainsFunc(r.forked[relay], isDoubt) }) {
		return nil
	}
	return ErrNoNews
}

func (w word) err() error {
	since := ""
	if !w.AsOf.IsZero() {
		since = " since " + w.AsOf.UTC().Format(time.RFC3339)
	}
	return fmt.Errorf("%w: %s may be cut off%s, so this round is no all-clear", ErrNoNews, w.relay, since)
}

// relaysAfter gives the relays to ask about one's word. Among few the last is that one itself, whose trouble may be over.
func (r *round) relaysAfter(doubted string) []string {
	all := r.relays.URLs
	return rotated(all, slices.Index(all, doubted)+1)[:min(len(all), secondOpinions)]
}

// checkWithheld drops the reports that the next relay does not have, if any concerns an unproven head. They cannot be verified.
func (r *round) checkWithheld(ctx context.Context) {
	first := slices.IndexFunc(r.withheld, func(w report) bool {
		return slices.ContainsFunc(r.outcomes, func(o Outcome) bool { return o.CoveredBy.IsZero() && o.Head.Origin() == w.Origin })
	})
	if first < 0 {
		return
	}
	doubted := r.withheld[first].relay
	for _, relay := range slices.DeleteFunc(r.relaysAfter(doubted), func(relay string) bool { return relay == doubted }) {
		if said, isFresh := r.fetchList(ctx, relay); isFresh {
			r.withheld = slices.DeleteFunc(r.withheld, func(w report) bool {
				return !slices.ContainsFunc(said.Withheld, func(other api.Withheld) bool { return other.Origin == w.Origin })
			})
			return
		}
	}
}

// mayBeWithheld reports whether a report that does not name a head would count for it, once its ticket says that auditors hold it.
func (r *round) mayBeWithheld(at int) bool {
	o := r.outcomes[at]
	return o.Cause == Waiting && o.Rounds > 1 && slices.ContainsFunc(r.withheld, func(w report) bool {
		return w.Origin == o.Head.Origin() && !slices.Contains(w.Sizes, o.Head.Size())
	})
}

// tellUnproven ends a round. A report names only a few heads, so it also counts for each of its log that
// auditors cannot judge, but not in that head's first round, when it may only be young.
func (r *round) tellUnproven(requireProof bool) error {
	var all []error
	for at := range r.outcomes {
		o := &r.outcomes[at]
		concerns := func(w report) bool {
			return w.Origin == o.Head.Origin() && (o.Cause == Unjudged && o.Rounds > 1 || slices.Contains(w.Sizes, o.Head.Size()))
		}
		switch {
		case r.proven(at):
		case o.Conflict == nil && slices.ContainsFunc(r.withheld, concerns):
			o.Cause = Withheld
			all = append(all, fmt.Errorf("%w: %v", ErrWithheld, o.Head))
		case requireProof:
			all = append(all, fmt.Errorf("%w: %v", ErrUnproven, o.Head))
		}
	}
	return errors.Join(all...)
}
