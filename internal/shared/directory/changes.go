package directory

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"keelstone.example/treepollen/head"
)

// A change has a headline, and the fields that go and come.
type change struct {
	headline      string
	before, after any
}

// Changes describes how next differs from old, one line for each difference.
func Changes(old, next *Directory) (lines []string) {
	for _, c := range changes(old, next.spec) {
		lines = append(lines, c.headline)
	}
	return lines
}

// ChangesInFull is Changes with every value that goes or comes. If old is nil, all of next is new.
func ChangesInFull(old, next *Directory) (lines []string) {
	if old == nil {
		old = &Directory{}
	} else if next.Serial() != old.Serial()+1 {
		lines = append(lines, fmt.Sprintf("skipped from serial %d to %d", old.Serial(), next.Serial()))
	}
	for _, c := range changes(old, next.spec) {
		before, after := fieldsOf(c.before), fieldsOf(c.after)
		lines = append(append(append(lines, c.headline), onlyIn(before, after, "  - ")...), onlyIn(after, before, "  + ")...)
	}
	return lines
}

// IsSourceOf reports whether signing s after d would change nothing.
func (s Spec) IsSourceOf(d *Directory) bool {
	if s.Salt == "" {
		s.Salt = d.Salt()
	}
	return len(changes(d, s.withDefaults(d.keeper))) == 0
}

func fieldsOf(table any) []string {
	if node, ok := table.(Node); ok {
		table = node.entry(EntrySignature{})
	}
	text, _ := toml.Marshal(table) // Only nil fails, and it has no fields.
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
}

func onlyIn(these, others []string, prefix string) (lines []string) {
	for _, line := range these {
		if !slices.Contains(others, line) {
			lines = append(lines, prefix+line)
		}
	}
	return lines
}

func changes(old *Directory, next Spec) (all []change) {
	settings := func(s Spec) []any { return []any{s.Salt, s.Quorum, s.Timing, s.Keepers.Needed} }
	for i, name := range []string{"salt", "quorum", "timing", "keepers_needed"} {
		if settings(old.spec)[i] != settings(next)[i] {
			all = append(all, change{headline: fmt.Sprintf("changed %s to %v", name, settings(next)[i])})
		}
	}
	was, is := old.spec.Keepers.Members, next.Keepers.Members
	for _, line := range append(onlyIn(is, was, "added keeper "), onlyIn(was, is, "removed keeper ")...) {
		all = append(all, change{headline: line})
	}
	// An applicant's entry can bring one into the source.
	known := old.KnownKeys()
	for _, key := range next.Former {
		if !slices.Contains(known, key) {
			all = append(all, change{headline: "added a former key of log " + key.Origin, after: key})
		}
	}
	return slices.Concat(all,
		differences(old.spec.Logs, next.Logs, func(log head.LogConfig) string { return "log " + log.Origin }),
		differences(old.spec.Nodes, next.Nodes, func(node Node) string { return string(node.Role) + " " + node.Name }),
	)
}

func differences[Entry any](old, next []Entry, label func(Entry) string) (all []change) {
	gone := make(map[string]Entry, len(old))
	for _, entry := range old {
		gone[label(entry)] = entry
	}
	for _, entry := range next {
		if before, ok := gone[label(entry)]; !ok {
			all = append(all, change{headline: "added " + label(entry), after: entry})
		} else if !reflect.DeepEqual(before, entry) {
			all = append(all, change{"changed " + label(entry), before, entry})
		}
		delete(gone, label(entry))
	}
	for _, entry := range old {
		if _, ok := gone[label(entry)]; ok {
			all = append(all, change{headline: "removed " + label(entry)})
		}
	}
	return all
}
