package check

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"keelstone.example/treepollen/internal/rig/check/reference"
	"keelstone.example/treepollen/internal/rig/record"
)

// checkBadHeads looks for invalid heads in all that honest nodes answered,
// served, sent and stored. Malicious relays' forgeries need no record: whatever
// turns up is verified.
func (f *facts) checkBadHeads() Verdict {
	v := newVerdict("5. bad heads are refused and never forwarded")
	for _, o := range f.Outcomes {
		if err := f.open(o.Head).err; err != nil && f.honest(o.Relay) && o.Status != record.NoAnswer {
			// A relay past its capacity may say "retry" without looking.
			v.require(o.Status != record.Durable, "%s acknowledged %v", o.Relay, err)
		}
	}
	for _, s := range f.served {
		if s.err != nil {
			v.fail("%s served (%s) %v", s.node, s.via, s.err)
		} else if f.crowds.liars > 0 {
			v.pass()
		}
	}
	for _, s := range f.Sightings {
		sent := s.Via == record.ViaPeer && f.nodes[s.From].Name != "" && f.honest(s.From)
		stored := s.Via == record.ViaDisk && f.honest(s.Node)
		for _, ref := range s.Refs {
			if sent && f.open(ref).err != nil {
				v.fail("%s sent %s %v", s.From, s.Node, f.open(ref).err)
			} else if stored && f.open(ref).err != nil {
				v.fail("%s stored %v", s.Node, f.open(ref).err)
			}
		}
	}
	return v
}

func (f *facts) checkAnswers() Verdict {
	v := newVerdict("answers have the documented form")
	for _, s := range f.Shapes {
		if f.honest(s.Relay) {
			v.require(wellFormed(s), "%+v", s)
		}
	}
	for _, o := range f.Outcomes {
		if err := f.open(o.Head).err; err != nil && o.Status == record.Refused && f.honest(o.Relay) {
			v.require(slices.Contains(reasonsFor(err), o.Reason), "%s gave the reason %q for %v", o.Relay, o.Reason, err)
		}
	}
	return v
}

// reasonsFor allows for a head that is wrong in two ways, and for stricter
// parsing than the checker's.
func reasonsFor(err error) []string {
	if errors.Is(err, reference.ErrMalformed) {
		return []string{reference.ErrMalformed.Error(), reference.ErrUnknownKey.Error()}
	}
	return []string{reference.ErrMalformed.Error(), errors.Unwrap(err).Error()}
}

func wellFormed(s record.Shape) bool {
	switch {
	case s.Code == http.StatusTooManyRequests:
		return s.Error
	case s.Code == http.StatusServiceUnavailable:
		// A relay that sheds load, or is not ready, need not read the heads.
		return s.RetryAfter && (s.AnyRetry || !s.Complete)
	case s.OverLimit:
		return s.Code == http.StatusRequestEntityTooLarge && s.Error
	case s.EmptyHandIn:
		return s.Code == http.StatusBadRequest && s.Error
	case s.AnyRefused:
		return s.Code == http.StatusUnprocessableEntity && s.Complete && !s.AnyRetry
	}
	return s.Code == http.StatusOK && s.Complete && !s.AnyRetry
}

func (f *facts) checkRefusals() Verdict {
	v := newVerdict("a valid head is refused only as a tag, with a proof")
	for _, l := range f.logs {
		f.checkRefusalsOf(&v, l)
	}
	return v
}

func (f *facts) checkRefusalsOf(v *Verdict, l *logFacts) {
	for _, h := range l.heads {
		for _, o := range h.outcomes {
			switch {
			case o.Status == record.NoAnswer || !f.honest(o.Relay):
			case o.Status != record.Refused, l.Transient && o.Reason == reference.ErrUnknownKey.Error():
				v.pass()
			case o.Reason != record.HeadRate:
				v.fail("%s refused %v as %q", o.Relay, h, o.Reason)
			case !l.overBudget:
				v.fail("%s refused %v for its rate, but the log kept its budget", o.Relay, h)
			default:
				common := f.open(o.Common)
				proven := common.err == nil && reference.Consistent(h.Tree, common.Tree, strings.Fields(string(f.Blobs[o.Proof])))
				v.require(proven, "%s refused %v without a valid common head and proof", o.Relay, h)
			}
		}
	}
}
