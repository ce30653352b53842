package main

// The checker's rules for tickets and privacy, and its count of what each row was judged on.

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// rowsOf gives the rows that a label such as "B1/D6 on too few disks" names.
func rowsOf(label string) []string {
	ids, _, _ := strings.Cut(label, " ")
	return strings.Split(ids, "/")
}

func (k *checker) saw(label string) {
	for _, id := range rowsOf(label) {
		k.judged[id]++
	}
}

func (k *checker) sawOwed(f *fact, proven bool) {
	for label, applies := range map[string]bool{
		"A1/A7/B1/D6": true, "B2": f.isFork(), "A2/D20": proven, "B7": !f.hasNoProof(), "D25": f.kind == "old", "D7": f.kind == "fork-withheld",
		"B14": k.liar != "", "O12": k.faults["upgrade"] > 0, "O11": len(k.disks) > 0, "N2": k.counts["bulk retry"] > 1000,
	} {
		if applies {
			k.saw(label)
		}
	}
}

func (k *checker) answered(e event, f *fact, r result) {
	switch {
	case f.isBad() && r.Status == "refused":
		k.saw("B5/C3/C4")
	case r.Reason == "head-rate":
		k.saw("B12/C4")
	case f.kind == "old" && r.Status == "durable":
		k.saw("C6")
	}
	if k.embargo && r.Status == "durable" && f.kind != "served" {
		k.saw("B4/V2/V4")
	}
	if r.Evidence != nil {
		k.saw("D18")
		k.accused(e, f, r)
	}
}

// accused checks the evidence that one client was given.
func (k *checker) accused(e event, f *fact, r result) {
	if r.Evidence == nil {
		k.breaks("D19 conflicting without evidence", "%s: %s", e.Node, f)
	} else if heads, err := k.keys.proves(*r.Evidence); err != nil || r.Evidence.Origin != f.origin {
		k.breaks("B3/D18 false evidence in an answer", "%s: %s: %v", e.Node, f, err)
	} else if !slices.ContainsFunc(heads, f.sameTree) {
		k.breaks("D18 the evidence is about other heads", "%s: %s", e.Node, f)
	} else if !f.hasNoProof() && r.Reason != "unresolved" {
		k.breaks("D18 a true head is called conflicting", "%s (%s): %s", e.Node, k.lastFault[e.Node], f)
	}
}

func (k *checker) takePrivate(e event) {
	switch e.Type {
	case "request":
		if k.saw("D10"); !strings.HasPrefix(e.Node, "auditor") {
			k.breaks("D10 a log is asked by no auditor", "%q: %s", e.Node, e.Text)
		}
		if k.embargo {
			if k.saw("D4"); e.What == "old" {
				k.breaks("B4/D4 a log learns a pending size", "%s: %s", e.Node, e.Text)
			}
		}
	case "twins":
		if k.saw("D2"); e.Heads[0] != e.Heads[1] {
			k.breaks("D2 a pending head is answered unlike an unseen one", "%s: %q", e.Node, e.Heads)
		}
	case "on-disk":
		for _, id := range e.Heads {
			if f := k.facts[id]; !k.embargo {
				k.saw("V5") // The search can find such heads, so its silence before meant something.
			} else if !f.offered[e.Node] {
				k.breaks("V5 a pending head is readable at another node", "%s: %s in %s", e.Node, f, e.Text)
			}
		}
	case "collect":
		k.collected(e)
	}
}

func (k *checker) collected(e event) {
	var a answer
	if json.Unmarshal(e.Body, &a); e.Code != 200 || len(a.Heads) != len(e.Heads) {
		if !slices.Contains([]int{0, 404, 503}, e.Code) {
			k.breaks("D19 odd answer", "%s: %d %s", e.Node, e.Code, e.Body)
		}
		return
	}
	for i, r := range a.Heads {
		f := k.facts[e.Heads[i]]
		k.saw("D19")
		switch k.counts["ticket "+r.State]++; {
		case r.State == "waiting":
		case f.isBad():
			k.breaks("B5/D19 a bad head has a state", "%s: %s is %s", e.Node, f, r.State)
		case r.State == "conflicting":
			k.accused(e, f, r)
		case k.embargo && (f.kind == "old" || f.kind == "canary"):
			k.breaks("B4/D19 a verdict with 49 clients", "%s: %s is %s", e.Node, f, r.State)
		case r.State == "consistent":
			common, checked := k.pollen[r.Common]
			if !checked {
				common, _ = parseHead(r.Common)
				if _, signers := k.vouched(e.Node, r.Common); signers < min(len(k.witnesses)/2+1, 3) {
					k.breaks("D19 a common head without a quorum", "%s: %s", e.Node, common)
				}
			}
			if r.Proof == nil || !leads(f.head, common, *r.Proof) {
				k.breaks("D19 wrong proof", "%s: %s to %s", e.Node, f, common)
			}
		case r.State != "held":
			k.breaks("D19 unknown state", "%s: %s", e.Node, r.State)
		}
	}
}

// privateRoots gives the heads that only their clients know, by root.
func (k *checker) privateRoots() map[hash]string {
	roots := map[hash]string{}
	for id, f := range k.facts {
		if f.kind == "old" || f.kind == "canary" || f.isFork() {
			roots[f.root] = id
		}
	}
	return roots
}

// A summary is what last-check needs of a run.
type summary struct {
	Judged, Broken, Faults map[string]int
	HandIns, WorstFork     int
}

func (k *checker) summarize(worst map[string]int) {
	s := summary{Judged: k.judged, Broken: k.broken, Faults: k.faults, HandIns: k.judged["C1"]}
	for kind, seconds := range worst {
		if strings.HasPrefix(kind, "fork") {
			s.WorstFork = max(s.WorstFork, seconds)
		}
	}
	line, _ := json.Marshal(s)
	fmt.Printf("SUMMARY %s\n", line)
}
