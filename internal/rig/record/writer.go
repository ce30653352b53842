package record

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"sync"
	"time"
)

const flushEvery = time.Second

// Writer appends to a record. Its methods are safe for concurrent use and only
// queue in memory; a write error shows in Flush and Close.
type Writer struct {
	mu     sync.Mutex
	queued Record
	refs   map[string]Ref
	tally  tally

	fileMu sync.Mutex
	file   *os.File
	packed *gzip.Writer

	stop, stopped chan struct{}
}

// Create starts a new file in dir, which other Writers may share.
func Create(dir string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "*"+suffix)
	if err != nil {
		return nil, err
	}
	w := &Writer{
		refs: map[string]Ref{}, tally: newTally(),
		file: file, packed: gzip.NewWriter(file),
		stop: make(chan struct{}), stopped: make(chan struct{}),
	}
	go w.flushSteadily()
	return w, nil
}

// Path names the file.
func (w *Writer) Path() string { return w.file.Name() }

func (w *Writer) flushSteadily() {
	defer close(w.stopped)
	for {
		select {
		case <-w.stop:
			return
		case <-time.After(flushEvery):
			_ = w.Flush() // gzip.Writer repeats its first error, so Close reports it
		}
	}
}

// Flush makes all that was added so far visible to Read.
func (w *Writer) Flush() error {
	w.fileMu.Lock()
	defer w.fileMu.Unlock()
	w.mu.Lock()
	part := w.queued
	w.queued = Record{}
	part.Visits = append(part.Visits, w.tally.takeVisits()...)
	w.mu.Unlock()

	part.Version, part.End = version, time.Now()
	if err := json.NewEncoder(w.packed).Encode(&part); err != nil {
		return err
	}
	return w.packed.Flush()
}

// Close flushes and ends the file. Call it once.
func (w *Writer) Close() error {
	close(w.stop)
	<-w.stopped
	return errors.Join(w.Flush(), w.packed.Close(), w.file.Close())
}

// Ref stores data, unless it is stored already, and returns its name.
func (w *Writer) Ref(data []byte) Ref {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.intern(data)
}

func (w *Writer) intern(data []byte) Ref {
	ref, known := w.refs[string(data)]
	if known || len(data) == 0 {
		return ref
	}
	ref = RefOf(data)
	w.refs[string(data)] = ref
	if w.queued.Blobs == nil {
		w.queued.Blobs = map[Ref][]byte{}
	}
	w.queued.Blobs[ref] = bytes.Clone(data)
	return ref
}

func queue[T any](w *Writer, list *[]T, item T) {
	w.mu.Lock()
	defer w.mu.Unlock()
	*list = append(*list, item)
}

// Node declares a node. Several Writers may declare the same node, log or fork.
func (w *Writer) Node(n Node) { queue(w, &w.queued.Nodes, n) }

// Log declares a log.
func (w *Writer) Log(l Log) { queue(w, &w.queued.Logs, l) }

// Fork declares a fork. Do so before its heads are handed in.
func (w *Writer) Fork(f Fork) { queue(w, &w.queued.Forks, f) }

// Tag declares a tag. Do so before it is handed in.
func (w *Writer) Tag(head []byte, kind string) { queue(w, &w.queued.Tags, Tag{w.Ref(head), kind}) }

// Fault records the beginning or the end of a fault.
func (w *Writer) Fault(f Fault) { queue(w, &w.queued.Faults, f) }

// Sighting records heads or evidence that a node had.
func (w *Writer) Sighting(s Sighting) { queue(w, &w.queued.Sightings, s) }

// Cosigned records a note with cosignatures.
func (w *Writer) Cosigned(c Cosigned) { queue(w, &w.queued.Cosigned, c) }

// Status records a change in a node's status.
func (w *Writer) Status(s Status) { queue(w, &w.queued.Statuses, s) }

// Probe records that a node worked.
func (w *Writer) Probe(p Probe) { queue(w, &w.queued.Probes, p) }

// Fate records the last that a client heard of its head.
func (w *Writer) Fate(f Fate) { queue(w, &w.queued.Fates, f) }

// Lookup records whether an auditor found a head in the last sweep.
func (w *Writer) Lookup(l Lookup) { queue(w, &w.queued.Lookups, l) }

// Root records that an auditor keeps a root.
func (w *Writer) Root(r Root) { queue(w, &w.queued.Roots, r) }

// Asked records what a log was asked.
func (w *Writer) Asked(a Asked) { queue(w, &w.queued.Asked, a) }

// Step records a step of a fork's way.
func (w *Writer) Step(s Step) { queue(w, &w.queued.Steps, s) }

// Scan records a search of a node's files.
func (w *Writer) Scan(s Scan) { queue(w, &w.queued.Scans, s) }

// Overheard records that a malicious relay can read head now. Repeats are dropped.
func (w *Writer) Overheard(relay string, via Via, from string, head []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	key := overheard{relay, via, w.intern(head)}
	if !w.tally.overheard[key] {
		w.tally.overheard[key] = true
		w.queued.Sightings = append(w.queued.Sightings,
			Sighting{Node: relay, At: time.Now(), Via: via, From: from, Refs: []Ref{key.head}})
	}
}
