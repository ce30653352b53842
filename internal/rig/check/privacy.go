package check

import (
	"slices"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// spreadTime is how long a public head may take to reach every relay.
const spreadTime = 10 * time.Second

func (f *facts) checkPollen() Verdict {
	v := newVerdict("pollen is a head that auditors list, and got from its log")
	for _, s := range f.served {
		switch {
		case s.via != record.ViaPollen || s.err != nil:
		case s.head.private && !s.head.log.Unpolled:
			v.fail("%s handed out %v, which only a client had", s.node, s.head)
		case len(s.head.held) > 0:
			v.pass()
		case f.End.Sub(s.head.public) < spreadTime:
			v.Excused["seen as the run ended"]++
		case len(f.faults) > 0:
			v.Excused["an auditor may have listed it while out of the observer's reach"]++
		default:
			v.fail("%s handed out %v, which no auditor lists", s.node, s.head)
		}
	}
	for _, link := range f.Links {
		if h := f.open(link.Pollen).head; h != nil && f.honest(link.Relay) && !h.log.Unpolled {
			v.require(!h.private, "%s gave a proof to %v, which only a client had", link.Relay, h)
		}
	}
	return v
}

// marks are the tags in the parts of notes that no log signed.
type marks struct {
	lines      map[string]bool
	signatures map[string]bool
}

// fingerprint is a part of a signature that stays when ECDSA's s is flipped.
func fingerprint(signature string) string {
	return signature[min(24, len(signature)):min(48, len(signature))]
}

func (f *facts) gatherMarks() marks {
	m := marks{map[string]bool{}, map[string]bool{}}
	for _, c := range f.copies {
		switch {
		case c.err != nil:
		case c.tag == record.TagSignatureLine:
			for _, line := range c.Others {
				m.lines[line] = true
			}
		case c.tag == record.TagSignature:
			// The first copy of a head has to come out with some signature.
			m.signatures[fingerprint(c.Signature)] = !c.head.public.IsZero() && c.handed.Sub(c.head.public) > spreadTime
		}
	}
	return m
}

func (f *facts) checkCopies() Verdict {
	v := newVerdict("tags in signatures stay at the relay that took them")
	m := f.gatherMarks()
	check := func(c *headCopy, node string, via record.Via) {
		// Pollen carries auditors' cosignatures, and peers pass those on.
		mayBeCosigned := via == record.ViaPollen || via == record.ViaPeer
		switch {
		case c.err != nil:
		case slices.ContainsFunc(c.Others, func(line string) bool { return m.lines[line] || !mayBeCosigned }):
			v.fail("%v at %s (%s) has a signature line that is not the log's", c.head, node, via)
		case m.signatures[fingerprint(c.Signature)]:
			v.fail("%v at %s (%s) has the signature bytes of one client's copy", c.head, node, via)
		case len(m.lines)+len(m.signatures) > 0:
			v.pass()
		}
	}
	for _, s := range f.served {
		check(s.headCopy, s.node, s.via)
	}
	for _, s := range f.Sightings {
		for _, ref := range s.Refs {
			if s.Via == record.ViaPeer && f.honest(s.From) {
				check(f.open(ref), s.Node, s.Via)
			}
		}
	}
	return v
}

func (f *facts) checkAddresses() Verdict {
	v := newVerdict("no client address is on a disk or in a log")
	for _, scan := range f.Scans {
		if f.honest(scan.Node) && scan.Bytes > 0 {
			v.require(len(scan.Found) == 0, "%s: %q", scan.Node, scan.Found)
		}
	}
	return v
}
