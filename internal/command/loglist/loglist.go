// Package loglist turns published lists of logs into the entries of a logs file.
// It reads Google's CT log list (version 3), the witness network's list (logs/v0)
// and Sigstore's trusted_root.json, and it knows a few logs itself.
package loglist

import (
	"bytes"
	"encoding/json"
	"fmt"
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
}

// Skipped is an entry that was not taken.
type Skipped struct {
	Origin string
	Why    string // for people, with the place and the origin
}

// Parse reads a list of any kind. Errors name the file.
func Parse(filename string, data []byte) (List, error) {
	if len(data) > MaxSize {
		return List{}, fmt.Errorf("%s: a list may have at most %d MiB", filename, MaxSize>>20)
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte("{")) {
		return parseJSON(filename, data)
	}
	return parseWitness(filename, data)
}

func parseJSON(filename string, data []byte) (List, error) {
	const neither = "not a CT log list of version 3, nor Sigstore's trusted_root.json"
	var published struct {
		Operators []ctOperator `json:"operators"`
		MediaType string       `json:"mediaType"`
		trustedRoot
	}
	switch err := json.Unmarshal(data, &published); {
	case err != nil:
		return List{}, fmt.Errorf("%s: %s: %w", filename, neither, err)
	case published.Operators != nil:
		return listCT(filename, published.Operators), nil
	case strings.Contains(published.MediaType, "trustedroot") || published.Rekor != nil:
		return published.list(filename), nil
	}
	return List{}, fmt.Errorf(`%s: %s: it has no "operators" or "tlogs"`, filename, neither)
}

func (l *List) skip(where, origin, why string) {
	l.Skipped = append(l.Skipped, Skipped{origin, fmt.Sprintf("%s: %.200q %s", where, origin, why)})
}

// add takes a log if this program can verify its heads. One odd entry should
// not stop the import of somebody else's list.
func (l *List) add(where string, c head.LogConfig) {
	if _, err := head.NewLogs([]head.LogConfig{c}); err != nil {
		l.Skipped = append(l.Skipped, Skipped{c.Origin, fmt.Sprintf("%s: %v", where, err)})
		return
	}
	l.Logs = append(l.Logs, c)
}
