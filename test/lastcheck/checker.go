package main

// The checker. It knows only the record.

import (
	"bufio"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

type fact struct {
	head
	id, kind, relay     string
	acked               float64
	offered             map[string]bool    // the relays that a client gave it to
	seen, found, proven map[string]float64 // by auditor: first on its feed, in a look-up, in its evidence
	final               map[string]string  // by auditor: the verdict on its last feed
	onFeed, inEvidence  map[string]bool    // by relay, at the end
	looked              map[place]string   // the verdicts of the look-ups at the end
}

func (f *fact) isFork() bool { return strings.HasPrefix(f.kind, "fork") }
func (f *fact) isBad() bool  { return f.kind == "forged" || f.kind == "unknown" }
func (f *fact) String() string {
	return fmt.Sprintf("%s %s (%s; acknowledged by %q at %.1f)", f.kind, f.head, f.id, f.relay, f.acked)
}

// The canary log is neither polled nor witnessed, so it has no true branch.
func isCanary(origin string) bool { return strings.Contains(origin, "canary") }

type checker struct {
	keys              keyring
	kinds             map[string]string
	budgets           map[string]int
	tips              map[string]uint64
	witnesses         map[string]ed25519.PublicKey
	facts             map[string]*fact
	pieces            map[string][]*fact
	pollen            map[string]head
	cosigned          map[string]*sizes
	found             map[string][]*fact  // by auditor, log and size
	asked             map[string][]string // the auditors of each stage
	relays            []string            // those alive at the end
	counts, faults    map[string]int
	broken, notes     map[string]int
	gauges            map[string]int
	lastFault         map[string]string
	alerts            map[string][]string
	disks             map[string]int
	wiped             map[string]bool    // after the load; their new alerts make up for no missing one
	began             map[string]float64 // each node's last fault
	spells            []spell
	active            int
	t, quiet, calm    float64
	embargo, finished bool
	folding           bool
	liar              string
	judged            map[string]int // observations, by row
	short             bool           // too few nodes are left to cosign
}

func newChecker() *checker {
	return &checker{judged: map[string]int{}, keys: keyring{}, kinds: map[string]string{}, budgets: map[string]int{}, tips: map[string]uint64{}, witnesses: map[string]ed25519.PublicKey{},
		facts: map[string]*fact{}, pieces: map[string][]*fact{}, pollen: map[string]head{}, cosigned: map[string]*sizes{}, asked: map[string][]string{}, found: map[string][]*fact{}, counts: map[string]int{},
		faults: map[string]int{}, broken: map[string]int{}, notes: map[string]int{}, gauges: map[string]int{}, lastFault: map[string]string{},
		alerts: map[string][]string{}, disks: map[string]int{}, wiped: map[string]bool{}, began: map[string]float64{}}
}

func checkFile(path string) string {
	file, err := os.Open(path)
	must(err)
	k, lines := newChecker(), json.NewDecoder(bufio.NewReader(file))
	for lines.More() {
		var e event
		must(lines.Decode(&e))
		k.take(e)
	}
	return k.end()
}

// breaks counts a broken promise, and note something that is only worth a look.
func (k *checker) breaks(promise, format string, args ...any) {
	if k.broken[promise]++; k.broken[promise] <= 4 {
		fmt.Printf("%6.1fs BROKEN %s: %s\n", k.t, promise, fmt.Sprintf(format, args...))
	}
}

func (k *checker) note(what, format string, args ...any) {
	if k.notes[what]++; k.notes[what] <= 2 {
		fmt.Printf("%6.1fs note %s: %s\n", k.t, what, fmt.Sprintf(format, args...))
	}
}

func (k *checker) take(e event) {
	switch k.t = e.T; e.Type {
	case "log":
		k.keys[e.Node], _ = parseVerifier(e.Node, e.Text)
		k.kinds[e.Node], k.budgets[e.Node] = e.What, e.Code
	case "node":
		raw, _ := b64.DecodeString(strings.SplitN(e.Text, "+", 3)[2])
		k.witnesses[e.Node] = raw[1:]
	case "head":
		h, _ := parseHead(e.Text)
		if id := idOf(e.Text); k.facts[id] == nil || e.What == "served" {
			k.facts[id] = &fact{offered: map[string]bool{}, head: h, id: id, kind: e.What, seen: map[string]float64{}, proven: map[string]float64{}, final: map[string]string{},
				found: map[string]float64{}, onFeed: map[string]bool{}, inEvidence: map[string]bool{}, looked: map[place]string{}}
		}
		if e.What == "served" {
			k.tips[h.origin] = h.size
			k.sizesOf("", h.origin).add(e.T, h.size)
		}
	case "phase":
		k.embargo = e.What == "embargo"
		k.finished = e.What == "final"
		k.short = k.short || e.What == "short"
		k.folding = k.folding || strings.Contains(e.Text, "--window")
		if e.What == "calm" {
			k.calm = e.T
		}
	case "fault":
		if k.faults[e.What]++; e.What == "wipe" || e.What == "restore" {
			k.disks[e.Node]++
		}
		k.lastFault[e.Node], k.began[e.Node] = fmt.Sprintf("%s at %.1f", e.What, e.T), e.T
		if e.What != "edition" && e.What != "lost" {
			k.active++
		}
	case "healed":
		k.active, k.quiet = k.active-1, e.T
		k.spells = append(k.spells, spell{e.Node, e.What, k.began[e.Node], e.T})
	case "saw":
		k.saw(e.What)
	case "liar":
		k.liar = e.Node
		k.faults["liar "+e.What]++
	case "request", "collect", "twins", "on-disk":
		k.takePrivate(e)
	case "odd":
		k.breaks(e.What, "%s (%s) %s", e.Node, k.lastFault[e.Node], e.Text)
	case "gauge":
		k.gauges[e.What] = max(k.gauges[e.What], e.Code)
	case "alert":
		var a struct {
			Kind, ID, Auditor string
			Log               logStatus
		}
		json.Unmarshal(e.Body, &a)
		k.counts["alert "+a.Kind]++
		episode := a.Auditor + " " + a.Kind + " " + a.Log.Origin
		k.saw("O15/L7")
		if a.Kind == "dropping" && k.liar == "" {
			k.breaks("N1 an honest relay is blamed", "%.300s", e.Body)
		}
		if a.Log.Origin != "" && !k.wiped[a.Auditor] && !slices.Contains(k.alerts[episode], a.ID) {
			if k.alerts[episode] = append(k.alerts[episode], a.ID); len(k.alerts[episode]) > 1+k.disks[a.Auditor] {
				k.breaks("O15 a second alert", "%s (%s)", episode, k.lastFault[a.Auditor])
			}
		}
		if !strings.Contains(a.Log.Origin, map[string]string{"fork": "forking", "over-budget": "tagging", "withholding": "withholding"}[a.Kind]) {
			k.breaks("L7/B3 false alert", "%.300s", e.Body)
		}
	case "handin":
		k.handIn(e)
	case "witness":
		f := k.facts[e.Heads[0]]
		k.counts[fmt.Sprint("witness ", f.kind, " ", e.Code)]++
		k.saw("A12")
		var size uint64
		earlier := k.sizesOf(e.Node, f.origin).before(e.T0)
		switch fmt.Sscan(e.Text, &size); {
		case e.Code == 200:
			if _, signers := k.vouched(e.Node, f.note+e.Text); signers != 1 || f.isFork() {
				k.breaks("A13 wrong cosignature", "%s (%s): %s", e.Node, k.lastFault[e.Node], f)
			}
			k.inOrder(e, f)
		case e.Code == 409 && size < earlier:
			k.breaks("A13 a pledge is forgotten", "%s (%s): %d after %d", e.Node, k.lastFault[e.Node], size, earlier)
		case e.Code == 422 && f.isFork():
			f.acked, f.relay = e.T, e.Node
		case e.Code != 0 && e.Code != 409 && e.Code != 503:
			k.breaks("A12 an honest call is refused", "%s (%s): %s: %d %s", e.Node, k.lastFault[e.Node], f, e.Code, e.Text)
		case e.Code == 503 && k.active == 0 && e.T0 > k.quiet+30:
			k.note("witness 503 in calm", "%s (%s): %s", e.Node, k.lastFault[e.Node], e.Text)
		}
	case "piece":
		var piece evidence
		json.Unmarshal(e.Body, &piece)
		heads, err := k.keys.proves(piece)
		if err != nil || !strings.Contains(piece.Origin, "forking") {
			k.breaks("B3 false evidence", "%s: %s: %v", e.Node, piece.Origin, err)
		}
		k.saw("B3")
		k.pieces[e.What] = nil
		for _, h := range heads {
			if f := k.public(e.Node, h.note); f != nil && f.isFork() {
				k.pieces[e.What] = append(k.pieces[e.What], f)
			}
		}
	case "forks":
		has, lost := map[*fact]bool{}, []*fact{}
		for _, id := range e.Heads {
			for _, f := range k.pieces[id] {
				if has[f] = true; f.proven[e.Node] == 0 {
					f.proven[e.Node] = e.T
				}
			}
		}
		for _, f := range k.facts {
			if t := f.proven[e.Node]; t != 0 && t < e.T0 && !has[f] {
				lost = append(lost, f)
			}
		}
		if k.disks[e.Node] > 0 && len(has) > 0 {
			k.saw("A3")
		}
		if len(lost) > 0 {
			k.breaks("A3 a ready auditor lacks evidence", "%s (%s) has %d, lacks %d, such as %s, shown at %.1f", e.Node, k.lastFault[e.Node], len(has), len(lost), lost[0], lost[0].proven[e.Node])
		}
	case "relay-forks":
		for _, id := range e.Heads {
			for _, f := range k.pieces[id] {
				f.inEvidence[e.Node] = true
			}
		}
	case "wiped":
		k.wiped[e.Node] = true
	case "stage":
		k.asked[e.What] = e.Heads
	case "lookup":
		k.lookUp(e)
	case "get", "final":
		k.read(e)
	}
}

// sizesOf gives what an auditor has cosigned, or for "" what the log has served.
func (k *checker) sizesOf(auditor, origin string) *sizes {
	if k.cosigned[auditor+origin] == nil {
		k.cosigned[auditor+origin] = &sizes{}
	}
	return k.cosigned[auditor+origin]
}

// inOrder holds a cosigned head against all that had arrived before it was asked for.
func (k *checker) inOrder(e event, f *fact) {
	k.saw("A13")
	s := k.sizesOf(e.Node, f.origin)
	if earlier := s.before(e.T0); f.size < earlier {
		k.breaks("A13 cosignature goes back", "%s (%s): %s, asked at %.3f, after %d", e.Node, k.lastFault[e.Node], f, e.T0, earlier)
	}
	s.add(e.T, f.size)
}

// public checks a head that a node shows.
func (k *checker) public(node, note string) *fact {
	f := k.facts[idOf(note)]
	if h, err := k.keys.open(note); err == nil && h.origin == replayedOrigin {
		k.counts["replayed heads shown"]++
		return nil
	} else if err != nil || f == nil || f.isBad() {
		k.breaks("B5 a bad head is shown", "%s: %q: %v", node, note, err)
		return nil
	}
	if strings.Contains(note, "marker.example") {
		k.breaks("V6 a client's line is shown", "%s: %s", node, f)
	}
	if k.embargo && f.kind != "served" {
		k.breaks("B4 released with 49 clients", "%s: %s", node, f)
	}
	return f
}

// vouched checks a cosigned head, and counts its valid cosignatures.
func (k *checker) vouched(node, note string) (f *fact, signers int) {
	if f = k.public(node, note); f != nil && f.isFork() && !isCanary(f.origin) {
		k.breaks("A13 a fork is cosigned", "%s: %s", node, f)
	}
	text, lines := cutNote(note)
	for name, key := range k.witnesses {
		if slices.ContainsFunc(lines, func(line string) bool {
			encoded, ok := strings.CutPrefix(line, sigPrefix+name+" ")
			raw, _ := b64.DecodeString(encoded)
			return ok && len(raw) == 76 && ed25519.Verify(key, fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", binary.BigEndian.Uint64(raw[4:]), text), raw[12:])
		}) {
			signers++
		}
	}
	return f, signers
}

func leads(from, to head, proof []hash) bool {
	return consistent(from.size, to.size, from.root, to.root, proof)
}

func (k *checker) handIn(e event) {
	var a answer
	json.Unmarshal(e.Body, &a)
	k.counts[fmt.Sprint("http ", e.Code)]++
	for _, id := range e.Heads {
		k.facts[id].offered[e.Node] = true
	}
	if (e.Code == 503 || e.Code == 429) && e.Text == "" {
		k.breaks("C5 no Retry-After", "%s", e.Node)
	}
	if len(a.Heads) != len(e.Heads) {
		if e.Code != 0 && e.Code != 503 {
			k.breaks("C1 no results", "%s: %d %s", e.Node, e.Code, e.Body)
		}
		return
	}
	k.saw("C1/C5")
	if strings.Contains(e.What, "well-known") {
		k.saw("C10")
	}
	for _, origin := range a.Forked {
		if !strings.Contains(origin, "forking") {
			k.breaks("B3 an honest log is called forked", "%s: %s", e.Node, origin)
		} else if k.embargo {
			k.breaks("B4/V4 a pending fork is named", "%s: %s", e.Node, origin)
		}
	}
	pollen := map[string]head{}
	for _, note := range a.Pollen {
		h, checked := k.pollen[note]
		if !checked {
			h, _ = parseHead(note)
			k.pollen[note] = h
			if f, signers := k.vouched(e.Node, note); signers < min(len(k.witnesses)/2+1, 3) {
				k.breaks("C9 pollen without a quorum", "%s: %s", e.Node, h)
			} else if f != nil && f.kind == "tag" {
				k.note("a tag is the pollen", "%s: %s", e.Node, f)
			}
		}
		if _, twice := pollen[h.origin]; twice {
			k.breaks("C9 two of a log", "%s: %s", e.Node, h)
		}
		pollen[h.origin] = h
	}
	want := 200
	for i, r := range a.Heads {
		f := k.facts[e.Heads[i]]
		k.counts[f.kind+" "+r.Status+r.Reason]++
		k.answered(e, f, r)
		switch {
		case r.Status == "retry":
			want = 503
			if k.active == 0 && e.T0 > k.quiet+60 && !strings.Contains(f.kind, "old") && k.faults["lost"] == 0 {
				k.note("retry in calm", "%s (%s): %s", e.Node, k.lastFault[e.Node], f)
			}
		case r.Status == "refused" && want == 200 && !strings.Contains(e.What, "well-known"):
			want = 422
		}
		switch reason := map[string]string{"forged": "bad-signature", "unknown": "unknown-key"}[f.kind]; {
		case f.isBad() && r.Status != "retry" && r.Reason != reason:
			k.breaks("B5/C4 wrong answer", "%s: %s got %s %s", e.Node, f, r.Status, r.Reason)
		case f.isBad():
		case r.Status == "durable" && f.acked == 0:
			f.acked, f.relay = e.T, e.Node
		case r.Status == "refused":
			common, err := k.keys.open(r.Common)
			if r.Reason != "head-rate" || f.isFork() || err != nil || r.Proof == nil || !leads(f.head, common, *r.Proof) {
				k.breaks("C4 wrong refusal", "%s: %s got %s", e.Node, f, r.Reason)
			} else if k.public(e.Node, r.Common); !strings.Contains(f.origin, "tagging") {
				k.breaks("C6 an honest head is refused", "%s (%s): %s", e.Node, k.lastFault[e.Node], f)
			}
			continue
		}
		if r.Proof != nil && strings.HasSuffix(e.What, "pollen=1") {
			k.saw("C9")
			if k.counts["proofs verified"]++; !leads(f.head, pollen[f.origin], *r.Proof) {
				k.breaks("C9 wrong proof", "%s: %s to %s", e.Node, f, pollen[f.origin])
			}
		}
		if k.finished && e.Client == "" {
			if pollen[f.origin].size != k.tips[f.origin] && !k.short {
				k.breaks("C9 stale pollen at the end", "%s (%s): %s: %d, not %d", e.Node, k.lastFault[e.Node], f.origin, pollen[f.origin].size, k.tips[f.origin])
			} else if r.Proof == nil {
				k.note("no proof at the end, "+k.kinds[f.origin], "%s (%s): %s", e.Node, k.lastFault[e.Node], f)
			}
		}
	}
	if e.Code != want {
		k.breaks("C5 wrong status", "%s: %d for %s", e.Node, e.Code, e.Body)
	}
}

func (k *checker) read(e event) {
	what, origin, _ := strings.Cut(e.What, " ")
	_, auditor := k.witnesses[e.Node]
	var p page
	json.Unmarshal(e.Body, &p)
	if e.Type == "get" && e.Code != 200 {
		if e.Code == 404 && k.sizesOf(e.Node, origin).before(e.T0) > 0 {
			k.note("A15 404 after a cosignature", "%s (%s): %s", e.Node, k.lastFault[e.Node], origin)
		} else if e.Code != 503 && e.Code != 404 {
			k.breaks("A6 odd status", "%s %s: %d %s", e.Node, e.What, e.Code, e.Body)
		}
		return
	}
	switch what {
	case "checkpoint":
		if f, signers := k.vouched(e.Node, e.Text); f != nil {
			if k.counts["cosignatures"]++; signers != 1 {
				k.breaks("A13 wrong cosignature", "%s (%s): %s", e.Node, k.lastFault[e.Node], f)
			}
			k.saw("A15")
			if k.inOrder(e, f); k.finished && !k.short && !isCanary(origin) && f.size != k.tips[origin] {
				k.breaks("A15 not cosigning", "%s (%s): %s", e.Node, k.lastFault[e.Node], f)
			}
		}
	case "status":
		var s status
		json.Unmarshal(e.Body, &s)
		k.saw("A8/L7")
		for _, n := range s.Nodes {
			if n.Exposure.State == "on-time" {
				k.saw("N1")
			} else if n.Exposure.State == "dropping" && n.Name != k.liar {
				k.breaks("N1 an honest relay is blamed", "%s blames %s (%s)", e.Node, n.Name, k.lastFault[n.Name])
			}
		}
		if slices.Contains(s.Forgers, k.liar) {
			k.saw("O21")
		}
		if slices.ContainsFunc(s.Forgers, func(name string) bool { return name != k.liar }) {
			k.breaks("O21 an honest peer is named", "%s: %v", e.Node, s.Forgers)
		}
		for _, l := range s.Logs {
			if l.Over && strings.Contains(l.Origin, "tagging") {
				k.saw("L6")
			}
			switch {
			case k.embargo && (l.Forks > 0 || isCanary(l.Origin) && l.Unresolved > 0):
				k.breaks("B4/V4 the status counts a pending head", "%s: %+v", e.Node, l)
			case l.Origin == replayedOrigin && l.Forks == 0:
			case l.Forks > 0 && !strings.Contains(l.Origin, "forking"):
				k.breaks("B3 false fork", "%s: %+v", e.Node, l)
			case l.Over && !strings.Contains(l.Origin, "tagging"), l.Withholding && !strings.Contains(l.Origin, "withholding"):
				k.breaks("L7 false report", "%s (%s): %+v", e.Node, k.lastFault[e.Node], l)
			case l.Unresolved < 0 || l.Size > k.tips[l.Origin]:
				k.breaks("A8 impossible status", "%s: %+v", e.Node, l)
			case k.finished && !isCanary(l.Origin) && l.Size != k.tips[l.Origin]:
				k.breaks("A8 mirror stands still", "%s (%s): %+v", e.Node, k.lastFault[e.Node], l)
			case k.finished && auditor && strings.Contains(l.Origin, "tagging") && !l.Over:
				k.note("no tagging report at the end", "%s (%s)", e.Node, k.lastFault[e.Node])
			}
		}
	case "rate":
		distinct := map[listed]bool{}
		for _, item := range p.Heads {
			distinct[item] = true
		}
		if len(p.Heads) > 0 {
			k.saw("A16")
		}
		if len(p.Heads) > 0 && p.Next == "" && (len(distinct) <= k.budgets[origin] || len(distinct) < len(p.Heads)) {
			k.breaks("A16 the report shows no excess", "%s: %s: %d heads, %d distinct", e.Node, origin, len(p.Heads), len(distinct))
		}
	default:
		if e.Type == "final" && !auditor {
			k.relays = append(k.relays, e.Node)
		}
		for _, item := range p.Heads {
			f := k.public(e.Node, item.Checkpoint)
			if f != nil && !auditor && e.Type == "final" {
				f.onFeed[e.Node] = true
			}
			if f == nil || !auditor {
				continue
			}
			if k.verdict(e.Node, f, item.Verdict); e.Type == "final" {
				if f.final[e.Node] != "" && !f.isFork() && !strings.Contains(f.origin, "forking") {
					k.breaks("A6 listed twice", "%s: %s", e.Node, f)
				}
				f.final[e.Node] = item.Verdict
			} else if f.seen[e.Node] == 0 {
				f.seen[e.Node] = e.T
			}
		}
	}
}

func (k *checker) verdict(auditor string, f *fact, verdict string) {
	k.saw("A5")
	if !isCanary(f.origin) && verdict == map[bool]string{true: "consistent", false: "conflicting"}[f.isFork()] {
		k.breaks("A5 false verdict", "%s calls %s %s", auditor, f, verdict)
	}
}

// owed reports whether every auditor must come to find f, and prove it a fork.
func (k *checker) owed(f *fact) (held, proven bool) {
	held = f.acked != 0 && f.kind != "bulk" && (f.isFork() || !strings.Contains(f.origin, "tagging") && !(k.folding && !isCanary(f.origin)))
	return held, held && f.isFork() && f.kind != "fork-withheld" && f.kind != "fork-canary" && f.size <= k.tips[f.origin]
}

func (k *checker) outstanding() (n int) {
	for _, f := range k.facts {
		held, proven := k.owed(f)
		for a := range k.witnesses {
			if held && f.reached(a) == 0 || proven && f.proven[a] == 0 {
				n++
			}
		}
	}
	return n
}

func (k *checker) end() string {
	acked, worst := map[string]int{}, map[string]int{}
	for _, f := range k.facts {
		held, proven := k.owed(f)
		if held {
			acked[f.kind]++
			k.sawOwed(f, proven)
			k.atRelays(f, proven)
			k.durable(f)
		}
		for a := range f.proven {
			if len(k.alerts[a+" fork "+f.origin]) == 0 {
				k.breaks("O15 no alert", "%s: %s", a, f)
			}
		}
		for a := range k.witnesses {
			switch verdict := f.looked[place{"whole", a}]; {
			case f.final[a] != "" && f.seen[a] == 0 && f.acked != 0:
				k.breaks("A7 a feed reader missed a head", "%s: %s", a, f)
			case !held:
			case verdict == "":
				k.breaks("A1/B1/D25 not found "+f.kind, "%s (%s) lacks %s; seen %v", a, k.lastFault[a], f, f.seen)
			case f.final[a] == "" && !(k.mayStayHome(f) && verdict == "consistent"):
				k.breaks("A1/B2 not on an auditor's feed "+f.kind, "%s (%s) lacks %s, which is %s; seen %v", a, k.lastFault[a], f, verdict, f.seen)
			case proven && f.proven[a] == 0:
				k.breaks("A2 not proven "+f.kind, "%s (%s): %s is %s", a, k.lastFault[a], f, f.final[a])
			case verdict == "unresolved" && !f.isFork() && k.kinds[f.origin] != "nourl" && k.counts["bulk durable"] > 0:
				k.note("still unresolved after the overload", "%s: %s", a, f) // No time is promised.
			case (f.final[a] == "unresolved" || verdict == "unresolved") && k.kinds[f.origin] != "nourl" && (proven || !f.isFork()):
				k.breaks("B7 no verdict "+f.kind, "%s (%s): %s", a, k.lastFault[a], f)
			default:
				worst[f.kind] = max(worst[f.kind], int(max(f.reached(a), f.proven[a])-f.acked))
			}
		}
	}
	fmt.Printf("faults: %v\nanswers: %v\ndistinct heads owed: %v\nworst seconds to every auditor, faults included: %v\npieces verified: %d; calm for %.0f s; largest custody at the end: %v\nnotes: %v\n",
		k.faults, k.counts, acked, worst, len(k.pieces), k.t-k.calm, k.gauges, k.notes)
	if tags := k.counts["tag durable"]; tags > 400 && k.judged["L6"] == 0 {
		k.breaks("L6/B12 no report", "after %d tags", tags)
	}
	if home := k.notes["a current head went to auditors only"]; home > (acked["recent"]+acked["served"])/10 && k.counts["bulk durable"] == 0 {
		k.breaks("A1 over a tenth of the current heads are on no relay's feed", "%d", home)
	}
	k.summarize(worst)
	var found []string
	for _, promise := range slices.Sorted(maps.Keys(k.broken)) {
		found = append(found, fmt.Sprintf("%s (%d)", promise, k.broken[promise]))
	}
	return strings.Join(found, "; ")
}
