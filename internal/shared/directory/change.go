package directory

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// maxRemoved is the number of crashes that an acknowledged head survives.
const maxRemoved = 2

// CheckStep refuses a change that the placement of old would not survive. Peers stop
// talking to a node that is removed, so to them it has crashed with its disk.
func CheckStep(old, next *Directory) error {
	if old.Salt() != next.Salt() {
		return errors.New("a new salt gives every relay new custodians at once, which could lose acknowledged heads")
	}
	if was := old.spec.Handovers; len(was) > 0 && !slices.Contains(next.spec.Handovers, was[0]) {
		return errors.New("without its hand-over lines, nodes and clients that pinned an earlier keeper's key cannot read the directory")
	}
	if err := checkAuditorsLeft(old, next); err != nil {
		return err
	}
	gone := removed(old, next)
	// New relays can displace those that make up the copies, and then only an auditor can bring them over.
	added := len(next.Holding()) - len(old.Holding()) + len(gone.among(NamesOf(old.Holding())))
	if len(old.Auditors()) <= maxRemoved && added > maxRemoved && len(gone.among(NamesOf(old.Auditors()))) > 0 {
		return fmt.Errorf("with under three auditors, adding %d relays while an auditor is removed or replaced could lose acknowledged heads: add them first", added)
	}
	// A leaving relay does not hand on the hashes that it keeps in place of an auditor.
	offRing := maps.Clone(gone)
	for _, node := range next.spec.Nodes {
		offRing[node.Name] = gone[node.Name] || node.Leaving || next.passedBy(node.Name) != ""
	}
	if l, lost := old.lostHashes(offRing); lost && len(old.Auditors()) <= maxRemoved {
		return fmt.Errorf("without %v: take fewer of them at a time", l)
	}
	if l, lost := old.lossWithout(gone); lost {
		return fmt.Errorf("without %v: take fewer of them at a time, or mark them as leaving first. A new key needs its old_key", l)
	}
	return nil
}

// CheckPush refuses an edition that moves or removes more nodes than the one in use can bear.
// A keeper's folder that lacks the latest editions signs such a one, and cannot know it.
// Neither file is verified, and one that cannot be read passes: that is for the node to say.
func CheckPush(inUse, signed []byte) error {
	old, oldErr := read(tidy(inUse), nil)
	next, nextErr := read(tidy(signed), nil)
	if readable := oldErr == nil && nextErr == nil; !readable || next.Serial() <= old.Serial() {
		return nil
	}
	moved := map[Role]int{}
	for _, node := range old.spec.Nodes {
		if hasMoved(old, next, node.Name) {
			moved[node.Role]++
		}
	}
	if max(moved[Relay], moved[Auditor]) > maxRemoved {
		return fmt.Errorf("this edition does not follow from number %d, which is in use: it gives %d relays and %d auditors new places at once, "+
			"which could lose acknowledged heads", old.Serial(), moved[Relay], moved[Auditor])
	}
	if l, lost := old.lossWithout(removed(old, next)); lost {
		return fmt.Errorf("after number %d, which is in use, and without %v", old.Serial(), l)
	}
	if err := checkAuditorsLeft(old, next); err != nil {
		return fmt.Errorf("after number %d, which is in use, and %w", old.Serial(), err)
	}
	return nil
}

func checkAuditorsLeft(old, next *Directory) error {
	if len(old.Auditors()) > maxRemoved && len(next.Auditors()) <= maxRemoved {
		return errors.New("with under three auditors, the hashes of heads that are already folded would be on fewer than three disks: add an auditor first")
	}
	return nil
}

func hasMoved(old, next *Directory, name string) bool {
	from, was := old.spec.Placement.places[name]
	to, is := next.spec.Placement.places[name]
	return was && is && from != to
}

// A new keeper's folder has no last edition, so the source that it is handed says what that had.
const (
	lastSaltPrefix      = "# last edition's salt: "
	lastNodePrefix      = "# last edition's node: "
	firstHandoverPrefix = "# first hand-over: "
)

// StepNotes are comments from which [CheckFirstStep] learns of d. next is what [Directory.HandOver] gave.
func (d *Directory) StepNotes(next Spec) []byte {
	notes := fmt.Appendf(nil, "%s%s\n%s%q\n", firstHandoverPrefix, next.Handovers[0], lastSaltPrefix, d.Salt())
	for _, node := range d.spec.Nodes {
		notes = fmt.Appendf(notes, "%s%s %s", lastNodePrefix, node.Role, node.Name)
		for _, key := range node.Keys() {
			notes = fmt.Appendf(notes, " %s", FormatKey(key))
		}
		notes = append(notes, '\n')
	}
	return notes
}

// CheckFirstStep is CheckStep from the edition that a source was handed over or copied from, if it was.
func CheckFirstStep(source []byte, next *Directory) error {
	old := stepNotesIn(source, next.Salt())
	if handed, err := ParseSource("", source); err == nil {
		if old.Placement = handed.Placement; len(old.Nodes) == 0 {
			old.Nodes = handed.placedNodes()
		}
	}
	return CheckStep(arrange(old), next)
}

// placedNodes is the nodes of the edition whose placement a source has. Of one that has lost its entry, only the name and the role are left.
func (s Spec) placedNodes() []Node {
	nodes := slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool { _, placed := s.Placement.places[n.Name]; return !placed })
	for i, node := range nodes {
		if _, isNew := s.EntrySignatures[node.Name]; isNew { // No edition has an entry's signature.
			nodes[i].Key = node.OldKey
		}
	}
	auditors := nameSet{}
	if table := s.Placement.shards[Auditor]; table != nil {
		for _, holders := range table {
			for _, name := range slices.Concat(holders.Present, holders.Previous) {
				auditors[name] = true
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.Placement.places)) {
		if !slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.Name == name }) {
			nodes = append(nodes, Node{Name: name, Role: map[bool]Role{false: Relay, true: Auditor}[auditors[name]]})
		}
	}
	return nodes
}

// stepNotesIn reads only what comes before the first table, since applicants write the entries.
func stepNotesIn(source []byte, salt string) Spec {
	old := Spec{Salt: salt}
	notes, _, _ := strings.Cut(string(tidy(source)), "\n[")
	for line := range strings.Lines(notes) {
		var node Node
		var key, oldKey string
		if rest, ok := strings.CutPrefix(line, lastSaltPrefix); ok {
			old.Salt, _ = strconv.Unquote(strings.TrimSpace(rest)) // A damaged note counts as a change.
		} else if rest, ok := strings.CutPrefix(line, firstHandoverPrefix); ok {
			old.Handovers = []string{strings.TrimSpace(rest)}
		} else if rest, ok := strings.CutPrefix(line, lastNodePrefix); ok {
			_, _ = fmt.Sscan(rest, &node.Role, &node.Name, &key, &oldKey)
			node.Key, _ = ParseKey(key)
			node.OldKey, _ = ParseKey(oldKey)
			old.Nodes = append(old.Nodes, node)
		}
	}
	return old
}

// removed also has each node that has another place, since its neighbours lose it just the same.
func removed(old, next *Directory) nameSet {
	gone := nameSet{}
	for _, node := range old.spec.Nodes {
		if now, _ := next.Node(node.Name); !now.Continues(node) || hasMoved(old, next, node.Name) {
			gone[node.Name] = true
		}
	}
	return gone
}
