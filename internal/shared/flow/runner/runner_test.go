package runner

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/flow"
	"keelstone.example/treepollen/internal/shared/receipt"
)

func TestALinkHasOneFrameABeatAndAnIdleRoadSleeps(t *testing.T) {
	type slot struct {
		from, to string
		up       bool
		beat     time.Time
	}
	var slots sync.Map
	var frames atomic.Int64
	tap := func(from, to, _ string, message []byte) {
		f, at := must.Get(peer.Decode[Frame](message)), slot{from: from, to: to, beat: time.Now().Add(untilBeat())}
		for road, stage := range peerStages {
			at.up = at.up || f.part(road, stage).Offers != nil
		}
		if _, again := slots.LoadOrStore(at, frames.Add(1)); again {
			t.Errorf("a second frame: %v", at)
		}
	}
	simulate(t, func(t *testing.T, s simulation) {
		forks := s.handIn("relay-1", true, fork, 100)
		mustEnd(t, s.handIn("relay-0", false, usual, 500), 10*time.Second)
		mustEnd(t, forks, time.Second)
		time.Sleep(5 * time.Second)
		before := frames.Load() + s.polls.Load()
		if time.Sleep(time.Hour); frames.Load()+s.polls.Load() != before || s.done.Load() != 600 {
			t.Errorf("%d frames and polls when idle, and %d receipts", frames.Load()+s.polls.Load()-before, s.done.Load())
		}
		mustEnd(t, s.handIn("relay-0", true, fork, 1), 12*Beat)
	}, func(c *hosttest.Cluster) { c.Net.Tap = tap })
}

func TestNoLinkAwaitsASignOfLifeOnceItsHeadsHaveEnded(t *testing.T) {
	simulate(t, func(t *testing.T, s simulation) {
		mustEnd(t, s.handIn("relay-0", false, usual, 20), 10*time.Second)
		time.Sleep(time.Second)
		for name, r := range s.runners {
			r.locked(func() {
				for _, l := range r.links[flow.Down] {
					if l.stream != nil && l.stream.Unheard() {
						t.Errorf("%s will ping %s", name, l.name)
					}
				}
			})
		}
	})
}

func TestOverloadUsesEveryCoreAndDelaysNoFork(t *testing.T) {
	simulate(t, func(t *testing.T, s simulation) {
		const capacity = 40 // Four cores, a second.
		s.judgeIn(100 * time.Millisecond)
		s.handIn("relay-0", false, usual, 10_000)
		s.handIn("relay-1", true, usual, 10_000) // It lies about their urgency.
		time.Sleep(20 * time.Second)
		began, done := time.Now(), s.done.Load()
		mustEnd(t, s.handIn("relay-0", true, fork, 1), 10*time.Second)
		mustEnd(t, s.handIn("relay-2", false, usual, 1), 10*time.Second)
		time.Sleep(20*time.Second - time.Since(began))
		if got := s.done.Load() - done; got < 20*capacity*0.9 {
			t.Errorf("%d receipts in 20 s", got)
		}
	})
}

func TestReplayedForksLeaveHalfForTheRest(t *testing.T) {
	simulate(t, func(t *testing.T, s simulation) {
		s.judgeIn(100 * time.Millisecond)
		for _, relay := range []string{"relay-0", "relay-1", "relay-2"} {
			s.handIn(relay, true, fork, 10_000)
		}
		time.Sleep(5 * time.Second)
		mustEnd(t, s.handIn("relay-0", false, usual, 200), 15*time.Second)
	})
}

func TestAHeadThatWaitsForItsLogSlowsNoOtherAndItsLateReceiptCounts(t *testing.T) {
	simulate(t, func(t *testing.T, s simulation) {
		slow, waiting := log.Head(head.Tree{N: 3}), make(chan *Job, 50)
		s.judgeBy(func(_ string, job *Job) {
			if job.Head.ID() != slow.ID() {
				job.Finish(receipt.Finding{})
				return
			}
			waiting <- job
		})
		late := s.handIn("relay-0", false, slow, 1)
		time.Sleep(30 * time.Second)
		mustEnd(t, s.handIn("relay-0", false, usual, 200), 10*time.Second)
		first := <-waiting
		first.Finish(receipt.Finding{})
		mustEnd(t, late, time.Second)
	})
}

func TestEveryHeadComesOutAfterFaults(t *testing.T) {
	for name, fault := range map[string]func(simulation) (undo func()){
		"no auditor": func(s simulation) func() {
			s.Crash("auditor-0")
			s.Crash("auditor-1")
			return func() { s.start("auditor-0"); s.start("auditor-1") }
		},
		"partition": func(s simulation) func() {
			s.Net.Partition(func(string, string) bool { return true })
			return func() { s.Net.Partition(nil) }
		},
		"own pause": func(s simulation) func() {
			s.Endpoint("relay-0").Pause()
			return s.Endpoint("relay-0").Resume
		},
		"nodes gone for good": func(s simulation) func() {
			s.Crash("auditor-0")
			s.Endpoint("relay-1").Pause()
			return func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, s simulation) {
				s.judgeIn(40 * time.Millisecond)
				missing := s.handIn("relay-0", false, usual, 600)
				time.Sleep(2 * time.Second)
				undo := fault(s)
				time.Sleep(5 * time.Minute)
				undo()
				if mustEnd(t, missing, 16*time.Second); s.judged.Load() > 660 {
					t.Errorf("600 heads were judged %d times", s.judged.Load())
				}
			})
		})
	}
}

func TestAReplayedReceiptEndsNoOffer(t *testing.T) {
	simulate(t, func(t *testing.T, s simulation) {
		var kept atomic.Pointer[receipt.Receipt]
		var subjects sync.Map
		s.judgeBy(func(auditor string, job *Job) {
			if _, seen := subjects.LoadOrStore(job.subject, true); seen {
				t.Error("two offers had one nonce")
			}
			kept.CompareAndSwap(nil, &receipt.Issue(auditor, hosttest.Key(auditor), []receipt.Finding{{Head: job.subject}})[0])
			job.runner.locked(func() { job.dropped = true; job.job.Answer(peer.Encode(kept.Load())) })
		})
		mustEnd(t, s.handIn("relay-0", false, usual, 1), 5*time.Second)
		s.Crash("relay-0")
		s.start("relay-0")
		again := s.handIn("relay-0", false, usual, 1)
		if time.Sleep(20 * time.Second); again.Load() != 1 || s.judged.Load() < 5 {
			t.Fatalf("%d heads are pending after %d offers", again.Load(), s.judged.Load())
		}
		// The very next offer must end it. By now those are 8 s apart.
		s.judgeIn(0)
		for offers, began := s.judged.Load(), time.Now(); s.judged.Load() == offers && time.Since(began) < 8*time.Second; {
			time.Sleep(Beat)
		}
		mustEnd(t, again, time.Second)
	})
}

func TestTheLargestReceiptsGetThrough(t *testing.T) {
	simulate(t, func(t *testing.T, s simulation) {
		s.judgeBy(func(_ string, job *Job) { job.Finish(receipt.Finding{Evidence: make([]byte, 12*head.MaxSize)}) })
		mustEnd(t, s.handIn("relay-0", true, fork, 10), 20*time.Second)
	})
}

func TestHeadsPassARelayThatGrantsWithoutEndAndDrops(t *testing.T) {
	simulate(t, func(t *testing.T, s simulation) {
		s.takeOver("relay-3").Mux.HandleStream(StreamName, func(stream *peer.Stream) (peer.Receive, error) {
			stream.Send(peer.Encode(Frame{Ordinary: Parts{Carrier: Part{Limit: math.MaxUint64}}}))
			return func([]byte) error { return nil }, nil
		})
		mustEnd(t, s.handIn("relay-0", false, usual, 100), 3*time.Minute)
	})
}

// send plays relay-3, which sends relay-0 one message once it has credit.
func (s simulation) send(t *testing.T, message []byte) *peer.Stream {
	s.takeOver("relay-3")
	stream := must.Get(s.Endpoint("relay-3").Open(t.Context(), "relay-0", StreamName, func(*peer.Stream) (peer.Receive, error) {
		return func([]byte) error { return nil }, nil
	}))
	time.Sleep(time.Second)
	stream.Send(message)
	time.Sleep(5 * time.Second)
	return stream
}

func offering(heads ...[]byte) []byte {
	var f Frame
	for _, h := range heads {
		f.Ordinary.Carrier.Offers = append(f.Ordinary.Carrier.Offers, &Offer{Head: h})
	}
	return peer.Encode(f)
}

var messages = map[string]struct {
	message              []byte
	judged, ends, forged bool
}{
	"a head":            {message: offering(usual.Bytes()), judged: true},
	"an unknown log":    {message: offering(headtest.NewSigner("example.com/new").Sign(head.Tree{N: 1}))},
	"a forgery":         {message: offering(log.SignAlmost(head.Tree{N: 1})), ends: true, forged: true},
	"past its credit":   {message: offering(usual.Bytes(), usual.Bytes()), ends: true},
	"at a barred stage": {message: peer.Encode(Frame{Urgent: Parts{Home: Part{Offers: []*Offer{{Head: fork.Bytes()}}}}}), ends: true},
	"a null offer":      {message: peer.Encode(Frame{Urgent: Parts{Carrier: Part{Offers: []*Offer{nil}}}}), ends: true},
	"no frame":          {message: []byte("hello"), ends: true},
}

func TestWhatAPeerMaySend(t *testing.T) {
	for name, want := range messages {
		simulate(t, func(t *testing.T, s simulation) {
			ended := s.send(t, want.message).Context().Err() != nil
			judged, banned := s.judged.Load() > 0, s.runners["relay-0"].env.Bans.Banned("relay-3")
			if judged != want.judged || ended != want.ends || banned != want.forged {
				t.Errorf("%s: judged %v, ended %v, banned %v", name, judged, ended, banned)
			}
		})
	}
}

func TestANewDirectoryEndsAStreamThatItBars(t *testing.T) {
	simulate(t, func(t *testing.T, s simulation) {
		stream := s.send(t, offering())
		next := s.Amend(func(spec *directory.Spec) {
			spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return n.Name == "relay-3" })
		})
		must.Do(s.runners["relay-0"].env.Directory.Offer(next.Bytes()))
		if time.Sleep(time.Second); stream.Context().Err() == nil {
			t.Error("the stream is open")
		}
	})
}

// FuzzFrames has a peer send any message up one link and down the others.
func FuzzFrames(f *testing.F) {
	for _, m := range messages {
		f.Add(m.message)
	}
	f.Add(peer.Encode(Frame{Urgent: Parts{Carrier: Part{Limit: 1}, Home: Part{Limit: 9}}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		simulate(t, func(t *testing.T, s simulation) {
			s.send(t, message)
			s.takeOver("relay-3").Mux.HandleStream(StreamName, func(stream *peer.Stream) (peer.Receive, error) {
				stream.Send(message)
				return func([]byte) error { stream.Send(message); return nil }, nil
			})
			mustEnd(t, s.handIn("relay-0", true, fork, 4), 2*time.Minute)
		})
	})
}

func TestOnlyLinksThatNoHeadHasLongDrawnAreClosed(t *testing.T) {
	simulate(t, func(t *testing.T, s simulation) {
		r := s.runners["relay-0"]
		for range 2 {
			mustEnd(t, s.handIn("relay-0", false, usual, 40), 10*time.Second)
			for _, want := range []bool{true, false} {
				time.Sleep(idleLife * 2 / 3)
				if r.CloseIdle(); r.Answers("relay-1") != want {
					t.Fatalf("the link is open: %v", !want)
				}
			}
			time.Sleep(failureLife)
		}
	})
}
