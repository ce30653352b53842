package feed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/directory"
)

// warnEvery bounds the log lines about directories, which any peer can cause.
const warnEvery = time.Minute

// missedEdition is a directory without which this node cannot do its job.
type missedEdition struct {
	serial  uint64
	problem string
}

// takeDirectory offers the node a peer's directory. If that fails the node goes on under its own,
// and says so.
func (f *Feed) takeDirectory(from string, data []byte) {
	err := f.env.Directory.Offer(data)
	if err == nil || errors.Is(err, directory.ErrNotNewer) {
		return
	}
	next, unsigned := directory.Open(data, f.env.Directory.Get().Keeper())
	f.mu.Lock()
	defer f.mu.Unlock()
	if unsigned == nil {
		f.missed = missedEdition{next.Serial(), fmt.Sprintf("this node cannot save directory %d", next.Serial())}
	} else if later, ok := errors.AsType[*directory.UnreadableError](err); ok && later.Serial > f.missed.serial {
		f.missed = missedEdition{later.Serial, fmt.Sprintf("this release cannot read directory %d: upgrade the node", later.Serial)}
	}
	if time.Since(f.warned) >= warnEvery {
		f.warned = time.Now()
		f.env.Log.Warn("cannot take a peer's newer directory; if the keeper has changed, pin its key", "peer", from, "err", err)
	}
}

// noteNewLogs notes it if an auditor with a newer directory publishes for a log that d lacks.
func (f *Feed) noteNewLogs(d *directory.Directory, serial uint64, entries []Entry) {
	unlisted := func(e Entry) bool {
		_, listed := d.Logs().ByID(head.LogID(e.Key[1:9]))
		return !listed
	}
	if serial > d.Serial() && slices.ContainsFunc(entries, unlisted) {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.missed.serial <= d.Serial() {
			f.missed = missedEdition{serial, fmt.Sprintf("this node has not got directory %d, which lists a new log", serial)}
		}
	}
}

// editionProblem needs f.mu.
func (f *Feed) editionProblem(d *directory.Directory) string {
	if f.missed.serial > d.Serial() {
		return f.missed.problem
	}
	return ""
}
