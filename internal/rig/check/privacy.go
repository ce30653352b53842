package check

import (
	"fmt"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// spreadTime is how long a public head may take to reach every relay.
const spreadTime = 10 * time.Second

func (f *facts) checkPollen() Verdict {
	v := newVerdict("pollen is a head that auditors list")
	for _, s := range f.served {
		switch {
		case s.via != record.ViaPollen || s.err != nil:
		case len(s.head.held) > 0:
			v.pass()
		case f.End.Sub(s.head.public) < spreadTime:
			v.Excused["seen as the run ended"]++
		case len(f.faults) > 0 && !s.head.private:
			v.Excused["an auditor may have listed it while out of the observer's reach"]++
		default:
			v.fail("%s handed out %v, which no auditor lists", s.node, s.head)
		}
	}
	return v
}

// checkCopies looks for tags in the parts of a note that the log did not sign.
func (f *facts) checkCopies() Verdict {
	v := newVerdict("tags in signatures stay at the relay that took them")
	clientLines := map[string]bool{}
	for _, c := range f.copies {
		for _, line := range c.Others {
			clientLines[line] = clientLines[line] || c.tag == record.TagSignatureLine
		}
	}
	check := func(c *headCopy, node string, via record.Via) {
		if c.err != nil {
			return
		}
		where := fmt.Sprintf("%v at %s (%s)", c.head, node, via)
		for _, line := range c.Others {
			// Pollen carries auditors' cosignatures.
			if clientLines[line] || via != record.ViaPollen && via != record.ViaPeer {
				v.fail("%s has a signature line that is not the log's", where)
				return
			}
		}
		// The first copy of a head has to come out with some signature.
		known := !c.head.public.IsZero() && c.handed.Sub(c.head.public) > spreadTime
		v.require(c.tag != record.TagSignature || !known, "%s has the signature bytes of one client's copy", where)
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
