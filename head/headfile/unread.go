package headfile

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"keelstone.example/treepollen/head"
)

// Where one of several joined files ends is a guess. This search shares none of the guesses,
// so a wrong one gives an error, and loses no head in silence.

// ErrPassedOver comes with a file's heads if there may be one more, which could be a fork.
var ErrPassedOver = errors.New("beside its head, it holds something like another, which cannot be read")

var (
	// signOfAHead matches once in each checkpoint, CT head and Sigsum answer, and in a text in UTF-16.
	signOfAHead = regexp.MustCompile(`\n[ \t\r]*\n— |"tree_head_signature|\nsignature=|(?:\x00[^\x00]){16}`)
	// spelledTree matches a checkpoint's size and root, also in a quotation, or the root of a CT head or of a Sigsum head.
	spelledTree = regexp.MustCompile(`[\r\n][ \t>#|]*0*(\d+)[ \t]*[\r\n][\s>#|]*([A-Za-z0-9+/]{43}=)|(?i:sha256_root_hash)"\s*:\s*"([A-Za-z0-9+/]{43}=)|root_hash=([[:xdigit:]]{64})(?s:.){0,200}?signature=`)
	// These match the lines of a checkpoint, whatever a program has put around each.
	anySignature = regexp.MustCompile(`(?:—|\\u2014) \S+ [A-Za-z0-9+/]{80,}`) // Prose has dashes too.
	anyTree      = regexp.MustCompile(`0*(\d+)[ \t]*[\r\n]+[^\r\n]*?([A-Za-z0-9+/]{43}=)`)
	anyRoot      = regexp.MustCompile(`[^A-Za-z0-9+/]()([A-Za-z0-9+/]{43}=)`)
	// blankOrSignature matches a whole line. A stranger's signature may be short, and look like a size or a root.
	blankOrSignature = regexp.MustCompile(`^[ \t]*(?:(?:—|\\u2014) \S+ [A-Za-z0-9+/]+=*[ \t]*)?$`)

	jsonEscape = regexp.MustCompile(`\\+(?:[nrt/"]|u00[[:xdigit:]]{2})`)
	base64Word = regexp.MustCompile(`[A-Za-z0-9+/]{16,}`)
	base64Line = regexp.MustCompile(`[A-Za-z0-9+/]{60,}[ \t\r]*\n[ \t]*`)
)

const (
	// shortestEncodedHead is less than any signed checkpoint takes in base64.
	shortestEncodedHead = 128
	// shortestWrappedLine is less than programs wrap base64 at, and more than the words of a prefix take.
	shortestWrappedLine = 48
)

func signsIn(data []byte) int { return len(signOfAHead.FindAllIndex(data, -1)) }

// A mention is a tree that a text spells. Only a checkpoint's has a size.
type mention struct {
	size string
	root head.Hash
}

// mentionsIn looks through JSON's escapes, UTF-16 and base64.
func mentionsIn(data []byte) []mention {
	text := jsonEscape.ReplaceAllFunc(bytes.ReplaceAll(data, []byte{0}, nil), unescape)
	found := append(plainMentions(text), wrappedMentions(text)...)
	for _, word := range base64Word.FindAll(base64Line.ReplaceAllFunc(text, unwrapLine), -1) {
		if len(word) >= shortestEncodedHead {
			decoded, _ := base64.RawStdEncoding.AppendDecode(nil, word) // Its end may be cut.
			found = append(found, mentionsIn(decoded)...)
		}
	}
	return found
}

// wrappedMentions reads all long words as one run of base64, which may start anywhere.
func wrappedMentions(text []byte) (found []mention) {
	isShort := func(word []byte) bool { return len(word) < shortestWrappedLine }
	run := bytes.Join(slices.DeleteFunc(base64Word.FindAll(text, -1), isShort), nil)
	for start := range min(4, len(run)) {
		decoded, _ := base64.RawStdEncoding.AppendDecode(nil, run[start:]) // Its end may be cut.
		if bytes.Contains(decoded, []byte("\n— ")) || bytes.Contains(decoded, []byte("root_hash")) {
			found = append(found, plainMentions(decoded)...)
		}
	}
	return found
}

// unwrapLine joins a full line of wrapped base64 to the next. Whatever follows such a line still decodes.
func unwrapLine(line []byte) []byte {
	if word := bytes.TrimSpace(line); len(word)%4 == 0 {
		return word
	}
	return line
}

func unescape(escape []byte) []byte {
	name := bytes.TrimLeft(escape, `\`)
	if text, err := strconv.Unquote(`"\` + string(name) + `"`); err == nil {
		return []byte(text)
	}
	return name
}

func plainMentions(text []byte) (found []mention) {
	for _, match := range spelledTree.FindAllSubmatch(text, -1) {
		// One of the three has matched, and so decodes.
		root, _ := base64.StdEncoding.DecodeString(string(match[2]) + string(match[3]))
		root, _ = hex.AppendDecode(root, match[4])
		found = append(found, mention{string(match[1]), head.Hash(root)})
	}
	return append(found, signedMentions(text)...)
}

// signedMentions gives the last tree before each signature, or else the last root. Those further up may be a proof's.
func signedMentions(text []byte) (found []mention) {
	start := 0
	for _, signature := range anySignature.FindAllIndex(text, -1) {
		before := withoutLastSignatures(text[start:signature[0]])
		matches := anyTree.FindAllSubmatch(before, -1)
		if matches == nil {
			matches = anyRoot.FindAllSubmatch(before, -1)
		}
		if start = signature[1]; matches != nil {
			last := matches[len(matches)-1]
			root, _ := base64.StdEncoding.DecodeString(string(last[2])) // It has matched.
			found = append(found, mention{string(last[1]), head.Hash(root)})
		}
	}
	return found
}

func withoutLastSignatures(text []byte) []byte {
	for {
		end := bytes.LastIndexAny(text, "\r\n")
		if end < 0 || !blankOrSignature.Match(text[end+1:]) {
			return text
		}
		text = text[:end]
	}
}

// checkAllRead names the first tree that data spells, and none of the texts that were read from it.
func checkAllRead(data []byte, read [][]byte) error {
	known := map[mention]bool{}
	for _, text := range read {
		for _, m := range mentionsIn(text) {
			known[m], known[mention{root: m.root}] = true, true
		}
	}
	for _, m := range mentionsIn(data) {
		if !known[m] {
			return fmt.Errorf("%w: give the part with the root %v (%x) as a file of its own", ErrPassedOver, m.root, m.root[:])
		}
	}
	return nil
}
