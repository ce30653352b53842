package directory

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"sync"
)

// A client that has one edition needs only the lines that the next has changed. The keeper's signature verifies the result.
const (
	deltaHeading = "# treepollen directory changes\n"
	// keptEditions is how many earlier ones a running node can give changes from.
	keptEditions = 8
	// worthDelta is the size from which a client asks for them.
	worthDelta = 8 << 10
)

var errBadDelta = errors.New("the changes do not fit the directory")

// filledLines leaves out the blank ones, which the signature does not cover.
func filledLines(signed []byte) [][]byte {
	return slices.DeleteFunc(slices.Collect(bytes.Lines(signed)), func(line []byte) bool { return len(line) == 1 })
}

// delta spells next as a line "+TEXT" for each new line, and "=START COUNT" for each run of old ones.
func delta(old, next []byte) []byte {
	oldLines, places := filledLines(old), map[string][]int{}
	for i, line := range oldLines[1:] { // The client's signature line may be another.
		places[string(line)] = append(places[string(line)], i+1)
	}
	out, end := []byte(deltaHeading), 0
	for lines := filledLines(next); len(lines) > 0; {
		found := places[string(lines[0])]
		if len(found) == 0 {
			out, lines = append(append(out, '+'), lines[0]...), lines[1:]
			continue
		}
		nearest, _ := slices.BinarySearch(found, end)
		start := found[min(nearest, len(found)-1)]
		for end = start; len(lines) > 0 && end < len(oldLines) && bytes.Equal(lines[0], oldLines[end]); end++ {
			lines = lines[1:]
		}
		out = fmt.Appendf(out, "=%d %d\n", start, end-start)
	}
	return out
}

// QueryForDelta is QueryForNewer for a client that can [Directory.Apply] the answer.
func (d *Directory) QueryForDelta() url.Values {
	query := d.QueryForNewer()
	if len(d.short) >= worthDelta {
		query.Set("changes", "1")
	}
	return query
}

// IsDelta tells a node's two answers apart.
func IsDelta(answer []byte) bool { return bytes.HasPrefix(answer, []byte(deltaHeading)) }

// Apply gives the edition that a node's changes make of d. Nothing of it is verified.
func (d *Directory) Apply(answer []byte) (signed []byte, err error) {
	old := filledLines(d.short)
	for line := range bytes.Lines(bytes.TrimPrefix(answer, []byte(deltaHeading))) {
		first, second, _ := bytes.Cut(bytes.TrimSpace(line[1:]), []byte(" "))
		start, startErr := strconv.ParseUint(string(first), 10, 31)
		count, countErr := strconv.ParseUint(string(second), 10, 31)
		switch {
		case len(signed) > MaxSize:
			return nil, ErrTooLarge
		case line[0] == '+':
			signed = append(signed, line[1:]...)
		case line[0] == '=' && startErr == nil && countErr == nil && start+count <= uint64(len(old)):
			signed = append(signed, bytes.Join(old[start:start+count], nil)...)
		default:
			return nil, errBadDelta
		}
	}
	return signed, nil
}

// earlier is an edition that a node has used.
type earlier struct {
	query url.Values
	short []byte
	delta func() []byte // to the present one
}

// historyFor gives what the edition after e remembers.
func (e *edition) historyFor(next *Directory) []earlier {
	history := append([]earlier{{query: e.directory.QueryForNewer(), short: e.directory.short}}, e.history[:min(len(e.history), keptEditions-1)]...)
	for i := range history {
		old := history[i].short
		history[i].delta = sync.OnceValue(func() []byte { return delta(old, next.short) })
	}
	return history
}

// ShortFor gives the short form, or the changes to it if the query asks for those and this node has used the client's edition.
func (l *Live) ShortFor(query url.Values) []byte {
	e := l.current.Load()
	for _, old := range e.history {
		if query.Get("changes") == "1" && query.Get("after") == old.query.Get("after") && query.Get("signed") == old.query.Get("signed") {
			return old.delta()
		}
	}
	return e.directory.short
}
