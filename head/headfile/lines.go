package headfile

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"unicode"

	"keelstone.example/treepollen/head"
)

const (
	// proofHeader is what c2sp.org/tlog-proof puts before its checkpoint.
	proofHeader = `c2sp\.org/tlog-proof@v\d+\r?\n(?:extra .*\n)?index \d+\r?\n(?:\S{43}=\r?\n)*`
	// goRecord is what the go command's cached look-ups put there: a number and go.sum lines.
	goRecord = `\d+\r?\n(?:\S+ \S+ h1:\S+\r?\n)+`
)

var (
	preamble      = regexp.MustCompile(`^(?:` + proofHeader + `|` + goRecord + `)`)
	wholePreamble = regexp.MustCompile(`^(?:c2sp\.org/tlog-proof@(?:\r*[^\r\n].*\n)+|` + goRecord + `)\r?\n`)
	sigsumLine    = regexp.MustCompile(`^(?:(size|root_hash|signature)|version|log|leaf|cosignature|leaf_index|node_hash)=`)
	// flatCheckpoint is how rekor-monitor stores one: on one line, with \n for each newline.
	flatCheckpoint = regexp.MustCompile(`^[^\\"]+\\n\d+\\n\S{43}=\\n`)
	signOfALookUp  = regexp.MustCompile(`c2sp\.org/tlog-proof@|(?m:^\s*(?:index \d+\s*$|(?:leaf|leaf_index|node_hash)=))`)
	privateStart   = regexp.MustCompile(`^(?:\d+|\S{43}=|extra \S*|\S+ \S+ h1:\S+)\n`)
)

func withoutPreamble(data []byte) []byte { return data[len(wholePreamble.Find(data)):] }

// withoutPrivate drops each piece into which a damaged proof has run.
func withoutPrivate(pieces [][]byte) [][]byte {
	for i, piece := range pieces {
		isClean := startsLikeCheckpoint.Match(piece) && !privateStart.Match(piece) && !signOfALookUp.Match(piece)
		if !isClean && !head.IsSTH(piece) && !head.IsSigsum(piece) {
			pieces[i] = unsignedText
		}
	}
	return pieces
}

// partsInLines reads text that has no signature line. It keeps the heads, and passes over what is known to stand around them.
func partsInLines(logs *head.Logs, text []byte) (parts [][]byte) {
	var sigsum sigsumHeads
	unknown := false
	pastBroken := len(text) // how much of the text follows the last broken JSON
	for text = trimMark(text); len(text) > 0; text = trimMark(text) {
		line, rest, _ := bytes.Cut(text, []byte("\n"))
		line = bytes.TrimSpace(line)
		var values []byte
		if len(text) > pastBroken { // Or else each line of broken JSON would be parsed to its end.
			values, _ = cutJSON(text[:len(text)-len(rest)])
		} else if values, _ = cutJSON(text); len(values) == 0 && len(line) > 0 {
			pastBroken = len(text) - readableJSON(text)
		}
		switch field, before := sigsumLine.FindSubmatch(line), preamble.Find(text); {
		case before != nil:
			rest = text[len(before):]
		case len(values) > 0:
			inner, err := headsInJSON(logs, bytes.TrimSpace(values))
			parts, unknown, rest = append(parts, inner...), unknown || err != nil, text[len(values):]
		case field != nil:
			sigsum.add(string(field[1]), line)
		case flatCheckpoint.Match(line):
			parts = append(parts, head.InSeries(bytes.ReplaceAll(line, []byte(`\n`), []byte("\n"))))
		case len(line) > 0:
			unknown = true
		default:
			rest = bytes.TrimLeftFunc(rest, unicode.IsSpace)
		}
		text = rest
	}
	if parts = append(parts, sigsum.heads...); unknown {
		parts = append(parts, unsignedText)
	}
	return parts
}

// sigsumHeads gathers the signed lines of Sigsum's tree heads. A field that comes again begins the next head.
type sigsumHeads struct {
	heads  [][]byte
	fields []string // of the last head
}

func (s *sigsumHeads) add(field string, line []byte) {
	if field == "" {
		return
	}
	if len(s.heads) == 0 || slices.Contains(s.fields, field) {
		s.heads, s.fields = append(s.heads, nil), nil
	}
	last := len(s.heads) - 1
	s.heads[last], s.fields = slices.Concat(s.heads[last], line, []byte("\n")), append(s.fields, field)
}

func whyNoHead(data []byte) error {
	if signOfALookUp.Match(data) {
		return errors.New("holds no head: this proof lacks its checkpoint or tree head")
	}
	return errors.New("holds no head")
}
