package observe

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

const signatureMark = "— "

// pollPollen records every head that a relay hands out, but only a sample with
// their cosignatures: those differ from relay to relay, and would fill the record.
func (w *watcher) pollPollen(ctx context.Context) {
	body, err := w.get(ctx, "/v1/pollen", nil)
	if err != nil {
		return
	}
	whole, bare := splitNotes(body, w.config.Auditors)
	w.note(record.ViaPollen, "", bare)
	for _, note := range sample(w, whole) {
		w.noteCosigned(note)
	}
}

// splitNotes cuts a list of notes apart, and also returns each without the auditors' lines.
func splitNotes(body []byte, auditors []string) (whole, bare [][]byte) {
	signed := true
	for line := range bytes.Lines(body) {
		rest, isSignature := bytes.CutPrefix(line, []byte(signatureMark))
		if len(whole) == 0 || signed && !isSignature {
			whole, bare = append(whole, nil), append(bare, nil)
		}
		signed = isSignature
		last := len(whole) - 1
		whole[last] = append(whole[last], line...)
		if name, _, _ := bytes.Cut(rest, []byte(" ")); !isSignature || !slices.Contains(auditors, string(name)) {
			bare[last] = append(bare[last], line...)
		}
	}
	return whole, bare
}

// pollCosigned asks an auditor for the heads that it cosigned last.
func (w *watcher) pollCosigned(ctx context.Context) {
	for _, origin := range sample(w, slices.Sorted(maps.Keys(w.logs))) {
		if note, err := w.get(ctx, fmt.Sprintf("/%x/checkpoint", sha256.Sum256([]byte(origin))), nil); err == nil {
			w.noteCosigned(note)
		}
	}
}

// sample returns as many of items, taken in turn, as the watcher's allowance has grown by.
func sample[T any](w *watcher, items []T) (picked []T) {
	spent := time.Since(w.sampled).Truncate(w.config.CosignedEvery)
	w.sampled = w.sampled.Add(spent)
	due := int(spent / w.config.CosignedEvery)
	// An auditor's next poll must not wait for many requests.
	if w.node.Role == record.Auditor {
		due = min(due, 1)
	}
	for range min(due, len(items)) {
		w.turn++
		picked = append(picked, items[w.turn%len(items)])
	}
	return picked
}

func (w *watcher) noteCosigned(note []byte) {
	c := record.Cosigned{Node: w.node.Name, Note: w.record.Ref(note), At: time.Now()}
	if c.Note == 0 || w.cosigned[c.Note] {
		return
	}
	w.cosigned[c.Note] = true
	if lines := strings.SplitN(string(note), "\n", 4); len(lines) == 4 && w.config.OffBranch != nil {
		size, err := strconv.ParseInt(lines[1], 10, 64)
		c.OffBranch = err == nil && w.config.OffBranch(lines[0], size, lines[2])
	}
	w.record.Cosigned(c)
}
