// Package loglist turns published lists of logs into the entries of a logs file.
// It reads Google's CT log list (version 3) and the witness network's list (logs/v0).
package loglist

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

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
	Skipped []string // for people: each log that was left out, and why
}

// Parse reads a list of either kind. Errors name the file.
func Parse(filename string, data []byte) (List, error) {
	if len(data) > MaxSize {
		return List{}, fmt.Errorf("%s: a list may have at most %d MiB", filename, MaxSize>>20)
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte("{")) {
		return parseCT(filename, data)
	}
	return parseWitness(filename, data)
}

// add takes a log if this program can verify its heads. One odd entry should
// not stop the import of somebody else's list.
func (l *List) add(where string, c head.LogConfig) {
	if _, err := head.NewLogs([]head.LogConfig{c}); err != nil {
		l.Skipped = append(l.Skipped, fmt.Sprintf("%s: %v", where, err))
		return
	}
	l.Logs = append(l.Logs, c)
}

// Merge joins entries with the same origin. Such a log gets all their keys, the
// first URL with its API, and the largest budget.
func Merge(configs []head.LogConfig) []head.LogConfig {
	var merged []head.LogConfig
	index := map[string]int{}
	for _, c := range configs {
		if _, ok := index[c.Origin]; !ok {
			index[c.Origin] = len(merged)
			merged = append(merged, head.LogConfig{Origin: c.Origin})
		}
		m := &merged[index[c.Origin]]
		for _, key := range append([]string{c.Key}, c.Keys...) {
			if m.Key = cmp.Or(m.Key, key); key != "" && key != m.Key && !slices.Contains(m.Keys, key) {
				m.Keys = append(m.Keys, key)
			}
		}
		if m.URL == "" {
			m.URL, m.API = c.URL, c.API
		}
		m.HeadsPerHour = max(m.HeadsPerHour, c.HeadsPerHour)
	}
	return merged
}
