package mix

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/hop"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const (
	// CarryAt and ExitAt are when in a step carriers and exits send. Each leaves the hop before
	// it time to arrive, so a head makes the whole road in one step.
	CarryAt, ExitAt = 1.0 / 3, 2.0 / 3
	// stageWindow leaves a log less than the next hop's inbox takes of it from one sender.
	stageWindow = 1536
	// stagePerStep bounds the signature checks that all peers together cause.
	stagePerStep = 1024
)

// stage is a carrier or an exit. Each step it takes the heads that the next hop has room for, in
// the inbox's fair order, and sends their receipts back.
type stage struct {
	mix   *Mix
	inbox *hop.Inbox

	mu     sync.Mutex
	window window
}

func newStage(m *Mix, method hop.Method) *stage {
	isRelay := func(from string) bool {
		node, _ := m.env.Directory.Get().Node(from)
		return node.Role == directory.Relay
	}
	inbox := hop.NewInbox(m.env, method, hop.Options{Allow: isRelay, Conflicts: m.hooks.Conflicts})
	return &stage{mix: m, inbox: inbox, window: newWindow(stageWindow)}
}

func (s *stage) run(ctx context.Context, at float64, pass func(context.Context, []hop.Item)) {
	for more := false; more || s.inbox.Arrived.Wait(ctx, time.Hour); {
		if !clock.Sleep(ctx, s.mix.rules().Until(at)) {
			return
		}
		var items []hop.Item
		if items, more = s.take(); len(items) > 0 {
			pass(ctx, items)
		}
	}
}

// take also reports whether it may have left heads in the inbox.
func (s *stage) take() (items []hop.Item, more bool) {
	hasRoom := func(log head.LogID) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		room := s.window.hasRoom(log)
		more = more || !room
		return room
	}
	var pacer clock.Pacer
	for len(items) < stagePerStep {
		pacer.Pace()
		jobs := s.inbox.TakeWhere(1, hasRoom)
		if len(jobs) == 0 {
			return items, more
		}
		items = append(items, s.itemOf(jobs[0]))
	}
	return items, true
}

func (s *stage) itemOf(job *hop.Job) hop.Item {
	s.count(job, 1)
	return hop.Item{Head: job.Head, Urgent: job.Urgent, Noticed: job.Notice, Done: func(r receipt.Receipt, ok bool) {
		if s.count(job, -1); ok {
			job.Finish(r)
		} else {
			job.Drop()
		}
	}}
}

func (s *stage) count(job *hop.Job, heads int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.window.change(job.Head.LogID(), heads)
}

// send sorts a part, so that its order tells nothing of when or whence a head came.
func send(ctx context.Context, sender *hop.Sender, to string, items []hop.Item) error {
	slices.SortFunc(items, func(a, b hop.Item) int { return bytes.Compare(a.Head.Bytes(), b.Head.Bytes()) })
	return sender.Send(ctx, to, nil, items)
}
