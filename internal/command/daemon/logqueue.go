package daemon

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	// logPatience is how long a log line may hold the node up, once for each stall of its reader.
	logPatience = time.Second
	queuedLines = 1024
	queuedBytes = 1 << 20
)

// logQueue keeps a stalled reader of the log from stopping the node. While the reader keeps up,
// Write returns with the line written, so that last words precede an exit. Otherwise lines
// queue, and those that find no room are counted.
type logQueue struct {
	lines   chan logLine
	closed  chan struct{}
	bytes   atomic.Int64
	dropped atomic.Int64
	stalled atomic.Bool
}

type logLine struct {
	text    []byte
	written chan struct{}
}

// newLogQueue calls report, which may write to out, after lines have been dropped.
func newLogQueue(out io.Writer, report func(dropped int64)) *logQueue {
	q := &logQueue{lines: make(chan logLine, queuedLines), closed: make(chan struct{})}
	go func() {
		for {
			select {
			case <-q.closed:
				return
			case line := <-q.lines:
				_, _ = out.Write(line.text) // There is nowhere to say so.
				if q.bytes.Add(-int64(len(line.text))) == 0 {
					if dropped := q.dropped.Swap(0); dropped > 0 {
						report(dropped)
					}
					q.stalled.Store(false)
				}
				close(line.written)
			}
		}
	}()
	return q
}

func (q *logQueue) Write(text []byte) (int, error) {
	line := logLine{bytes.Clone(text), make(chan struct{})}
	if !q.push(line) {
		q.bytes.Add(-int64(len(text)))
		q.dropped.Add(1)
	} else if !q.stalled.Load() {
		select {
		case <-line.written:
		case <-q.closed:
		case <-time.After(logPatience):
			q.stalled.Store(true)
		}
	}
	return len(text), nil
}

func (q *logQueue) push(line logLine) bool {
	if q.bytes.Add(int64(len(line.text))) > queuedBytes {
		return false
	}
	select {
	case q.lines <- line:
		return true
	default:
		return false
	}
}

// close gives the lines in the queue a last chance.
func (q *logQueue) close() {
	for end := time.Now().Add(logPatience); q.bytes.Load() > 0 && time.Now().Before(end); {
		time.Sleep(logPatience / 100)
	}
	close(q.closed)
}
