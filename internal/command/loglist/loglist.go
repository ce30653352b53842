// Package loglist turns published lists of logs into the entries of a logs file.
// It reads Google's CT log list (version 3), the witness network's list (logs/v0),
// Sigstore's trusted_root.json and tlog-policy files, and it knows a few logs itself.
package loglist

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
)

// MaxSize bounds a list. The witness network's largest has 40,000 logs.
const MaxSize = 16 << 20

// headroom multiplies the rate at which a log is expected to sign. A budget that
// is too low gets an honest log reported; one too high only lets more tags out.
const headroom = 2

// List is what one published list holds.
type List struct {
	Logs    []head.LogConfig
	Skipped []Skipped
	Notes   []string // for people
	Silent  []string // the logs in service that were asked, and gave no head

	questions map[int]question // by place in Logs
	selfNamed map[int]bool     // likewise: the origin is only the log's own word
	manyKeyed []string         // origins with several keys that may each be another log's
	ctNames   ctNames          // also of the entries that are skipped
	skippedCT []head.LogConfig // whose heads still verify under their keys
}

// Skipped is an entry that was not taken.
type Skipped struct {
	Origin string
	Why    string // for people, with the place and the origin
}

// Parse reads a list of any kind, and contacts nobody: [List.Ask] completes it. Errors name the file.
func Parse(filename string, data []byte) (List, error) {
	if len(data) > MaxSize {
		return List{}, fmt.Errorf("%s: a list may have at most %d MiB", filename, MaxSize>>20)
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	parse := parseWitness
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte("{")) {
		parse = parseJSON
	} else if IsPolicy(data) {
		parse = parsePolicy
	}
	list, err := parse(filename, data)
	if err == nil && len(list.Logs)+len(list.Skipped) == 0 {
		list.notef("%s: has no log that this program can read", filename)
	}
	return list, err
}

// An mtcIssuer is an entry of Chrome's list of Merkle Tree Certificate cosigners, which has "operators" as its CT list does.
type mtcIssuer struct {
	Name string `json:"friendly_name"`
	URL  string `json:"base_url"`
}

func parseJSON(filename string, data []byte) (list List, err error) {
	const neither = "not a CT log list of version 3, nor Sigstore's trusted_root.json"
	var published struct {
		Operators []json.RawMessage `json:"operators"`
		Issuers   []mtcIssuer       `json:"issuers"`
		MediaType string            `json:"mediaType"`
		trustedRoot
	}
	if err := json.Unmarshal(data, &published); err != nil {
		return List{}, fmt.Errorf("%s: %s: %w", filename, neither, err)
	}
	isRoot := strings.Contains(published.MediaType, "trustedroot") || published.Rekor != nil || published.CT != nil
	if !isRoot && published.Operators == nil && published.Issuers == nil {
		return List{}, fmt.Errorf(`%s: %s: it has no "operators" or "tlogs"`, filename, neither)
	}
	for _, operator := range published.Operators {
		if err := list.addOperator(filename, operator); err != nil {
			return List{}, fmt.Errorf("%s: %s: %w", filename, neither, err)
		}
	}
	list.addSigstore(filename, published.Rekor, false)
	list.addSigstore(filename, published.CT, true)
	for _, issuer := range published.Issuers {
		list.skip(filename, cmp.Or(issuer.URL, issuer.Name), "issues Merkle Tree Certificates, and this program does not read such a list; write an entry for each of its logs")
	}
	list.noteUnread(filename, data, "operators", "issuers", "tlogs", "ctlogs", "certificateAuthorities", "timestampAuthorities")
	return list, nil
}

// noteUnread names each other list of objects in a JSON object, since it may be of a new kind of log.
func (l *List) noteUnread(filename string, object []byte, understood ...string) {
	var members map[string]json.RawMessage
	_ = json.Unmarshal(object, &members) // The caller has read it.
	for _, name := range slices.Sorted(maps.Keys(members)) {
		var entries []struct{}
		if !slices.Contains(understood, name) && json.Unmarshal(members[name], &entries) == nil && len(entries) > 0 {
			l.notef("left out: %s: all of %.40q, which this program does not read", filename, name)
		}
	}
}

func (l *List) notef(format string, args ...any) {
	l.Notes = append(l.Notes, fmt.Sprintf(format, args...))
}

func (l *List) skip(where, origin, why string) {
	l.Skipped = append(l.Skipped, Skipped{origin, fmt.Sprintf("%s: %.200q %s", where, origin, why)})
}

// add takes a log if this program can verify its heads. One odd entry should
// not stop the import of somebody else's list.
func (l *List) add(where string, c head.LogConfig) {
	if _, err := head.NewLogs([]head.LogConfig{c}); err != nil {
		l.skip(where, c.Origin, fmt.Sprintf("cannot be used: %v", errors.Unwrap(err)))
		return
	}
	for _, id := range ctLogIDsOf(c) {
		l.ctNames.add(id, c.Origin)
	}
	l.Logs = append(l.Logs, c)
}

// addAsking is add for a log that [List.Ask] may contact.
func (l *List) addAsking(q question, c head.LogConfig) {
	if l.questions == nil {
		l.questions = map[int]question{}
	}
	at := len(l.Logs)
	if l.add(q.where, q.entry(c, c.Origin)); len(l.Logs) > at {
		l.questions[at] = q
	}
}
