package relay

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/flow/runner"
	"keelstone.example/treepollen/internal/shared/receipt"
)

const roomyBudget = 100_000

func (w *world) old(size int64) head.Head {
	return w.open(w.log.SignAt(size, time.Now().Add(-90*24*time.Hour)))
}

func (w *world) wantEvidence(h head.Head, encoded []byte) {
	w.t.Helper()
	if e, err := evidence.Parse(w.door.Logs(), encoded); err != nil || e.Heads()[0].ID() != h.ID() && e.Heads()[1].ID() != h.ID() {
		w.t.Errorf("no evidence against %v: %v in %s", h, err, encoded)
	}
}

func TestATicketBringsWhatBecameOfEachHead(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		pollen, old, fork := w.door.Pollen().Grains[0].Head, w.old(oldSize), w.open(w.log.Fork("victim", 5).Sign(2*oldSize))
		beyond := w.open(w.log.SignRoot(2*logSize, head.Hash{1}, time.Now()))
		if results, ticket := w.handIn(pollen); ticket != "" || results[0].Status != api.Durable || results[0].Proof == nil {
			t.Errorf("the pollen itself got %+v and the ticket %q", results, ticket)
		}
		results, ticket := w.handIn(pollen, old, head.Head{}, fork, beyond)
		for _, i := range []int{1, 3, 4} {
			if !reflect.DeepEqual(results[i], api.Result{Status: api.Durable}) {
				t.Errorf("head %d got %+v", i, results[i])
			}
		}
		time.Sleep(time.Minute)
		for i, got := range w.collect(ticket)[1:] {
			if got.State != api.Waiting {
				t.Errorf("before any crowd head %d is %s", i+1, got.State)
			}
		}
		if w.door.lodging.isSafe(old) {
			t.Error("custody may free a head that has no receipt")
		}

		w.traffic()
		got, _ := w.await(ticket, 1)
		if w.wantProof(old, got, ""); !w.door.lodging.isSafe(old) {
			t.Error("custody may not free a head that has its receipt")
		}
		got, _ = w.await(ticket, 3)
		if w.wantEvidence(fork, got.Evidence); got.State != api.Conflicting || got.Reason != "" {
			t.Errorf("the fork is %s", got.State)
		}
		if got, _ := w.await(ticket, 4); got.State != api.Held {
			t.Errorf("a head that nobody can judge is %s", got.State)
		}
		w.within(5*time.Second, "every client hears of the fork", func() bool { return slices.Equal(w.door.Pollen().Forked, []string{w.log.Origin()}) })

		time.Sleep(5 * time.Minute)
		late := w.collect(ticket)
		w.wantProof(pollen, late[0], "")
		if w.wantProof(old, late[1], ""); late[1].Common != string(w.door.Pollen().Grains[0].Note) || late[2].State != api.Waiting {
			t.Errorf("later the ticket brings %+v", late)
		}
		if used := w.door.mix.Bytes(); used != 0 {
			t.Errorf("%d bytes of custody are still charged", used)
		}
		if _, ok := w.door.Collect(strings.ToLower(ticket)); ok {
			t.Error("another ticket is known")
		}
	})
}

func TestAHeadThatConflictsWithTheMirrorGetsItsEvidenceAtOnce(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		fork := w.open(w.log.Fork("victim", logSize-5).Sign(logSize))
		ask := func() {
			results, _ := w.door.Admit(t.Context(), intake.HandIn{Client: address(1), Heads: []head.Head{fork}})
			if w.wantEvidence(fork, results[0].Evidence); results[0].Status != api.Durable {
				w.t.Errorf("the fork got %s", results[0].Status)
			}
		}
		ask()
		w.traffic()
		w.within(30*time.Second, "the fork is public", func() bool { return w.door.public.HasForked(fork.LogID()) })
		time.Sleep(10 * time.Second)
		ask()
	})
}

func TestASettledHeadThatTheMirrorCannotProveGoesUpForItsProof(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		old := w.old(oldSize)
		for _, r := range w.relays {
			r.public.Feed.Append([]feed.Addition{{Entry: feed.Entry{Key: entry.HeadKey(old), Time: time.Now().Unix(), Body: entry.Encode(old, nil)}, Marks: feed.Settled}})
		}
		if got := courseOf(old, w.door.public, unproven); got != (course{up: true}) {
			t.Fatalf("it takes the course %+v", got)
		}
		results, ticket := w.handIn(old)
		if results[0].Status != api.Durable || results[0].Proof != nil {
			t.Fatalf("it got %+v", results[0])
		}
		w.traffic()
		got, _ := w.await(ticket, 0)
		w.wantProof(old, got, "")
	})
}

func TestTagsOfAReportedLog(t *testing.T) {
	inWorld(t, 0, func(t *testing.T, w *world) {
		w.traffic()
		tag := func(size int64, n int) head.Head { return w.open(w.log.Sign(size, fmt.Sprint("tag ", n))) }
		for n := range 300 {
			w.handIn(tag(w.log.Size(), n))
		}
		w.within(time.Minute, "the log is reported", func() bool { return w.door.public.OverBudget(tag(1, 0).LogID()) })
		time.Sleep(20 * time.Second)

		pollen := w.door.Pollen().Grains[0].Head
		covered, ahead, backdated := tag(pollen.Size(), 1000), tag(w.log.Size()+5, 1001), tag(oldSize, 1002)
		fork := w.open(w.log.Fork("victim", logSize).Sign(w.log.Size() + 5))
		results, ticket := w.handIn(covered, ahead, backdated, fork, pollen)
		refusal := results[0]
		if refusal.Status != api.Refused || refusal.OverBudget {
			t.Errorf("a covered tag got %+v", refusal)
		}
		w.wantProof(covered, api.Collected{State: api.Consistent, Reason: refusal.Reason, Common: refusal.Common, Proof: refusal.Proof}, api.HeadRate)
		for i, result := range results[1:] {
			if result.Status != api.Durable || !result.OverBudget {
				t.Errorf("head %d got %+v", i+1, result)
			}
		}
		for i, h := range map[int]head.Head{1: ahead, 2: backdated} {
			got, _ := w.await(ticket, i)
			w.wantProof(h, got, api.HeadRate)
		}
		got, _ := w.await(ticket, 3)
		w.wantEvidence(fork, got.Evidence)
		w.wantProof(pollen, w.collect(ticket)[4], "")
		if _, public := w.door.public.OwnCopy(ahead); public || w.door.lodging.hasReceipt(receipt.SubjectOf(ahead)) {
			t.Error("a tag went up though the mirror reached it within the grace")
		}
	})
}

func TestOneAddressCannotFillCustodyForOthers(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		padding, durable := strings.Repeat("x", 7900), 0
		for batch := range 33 {
			tags := make([]head.Head, 100)
			for i := range tags {
				tags[i] = w.open(w.log.Sign(logSize, fmt.Sprint(batch, "-", i, padding)))
			}
			results, _ := w.door.Admit(t.Context(), intake.HandIn{Client: address(1 << 20), Heads: tags})
			durable += len(slices.DeleteFunc(results, func(r api.Result) bool { return r.Status != api.Durable }))
		}
		if durable == 0 || durable*len(padding) > w.door.custody.Room()/4 {
			t.Errorf("%d tags are durable", durable)
		}
		fork := w.open(w.log.Fork("victim", 5).Sign(logSize, padding))
		own, _ := w.door.Admit(t.Context(), intake.HandIn{Client: address(1 << 20), Heads: []head.Head{fork}})
		others, _ := w.handIn(fork, w.old(oldSize))
		for i, result := range append(own, others...) {
			if result.Status != api.Durable {
				t.Errorf("after the flood, head %d got %s", i, result.Status)
			}
		}
	})
}

func TestRetryStillMixesTheHead(t *testing.T) {
	for name, hand := range map[string]func(*world, head.Head) ([]api.Result, string){
		"no copies": func(w *world, h head.Head) ([]api.Result, string) {
			for i := 1; i < len(w.relays); i++ {
				w.Endpoint(fmt.Sprint("relay-", i)).Pause()
				defer w.Endpoint(fmt.Sprint("relay-", i)).Resume()
			}
			return w.handIn(h)
		},
		"not ready": func(w *world, h head.Head) ([]api.Result, string) {
			w.door.ready.Store(false)
			defer w.door.ready.Store(true)
			return w.handIn(w.door.Pollen().Grains[0].Head, h)
		},
		"read late": func(w *world, h head.Head) ([]api.Result, string) {
			ctx, cancel := context.WithCancel(w.t.Context())
			cancel()
			return w.door.Admit(ctx, intake.HandIn{Client: address(1), Heads: []head.Head{h}})
		},
	} {
		inWorld(t, roomyBudget, func(t *testing.T, w *world) {
			fork := w.open(w.log.Fork("victim", 5).Sign(oldSize))
			results, _ := hand(w, fork)
			if slices.ContainsFunc(results, func(r api.Result) bool { return r.Status != api.Retry }) {
				t.Errorf("%s: got %+v", name, results)
			}
			w.traffic()
			w.within(30*time.Second, name+": the fork is proven", func() bool { return w.door.public.HasForked(fork.LogID()) })
		})
	}
}

// A log probes a relay with heads that someone has handed in, and with their twins that nobody has.
// Each head draws its own way, and ways differ by beats, so one pair would say little.
func TestAProbeLearnsNothingFromAnswersOrTickets(t *testing.T) {
	for _, state := range []string{"pending", "receipted"} {
		for _, atOnce := range []int{1, probedPairs} {
			t.Run(fmt.Sprint(state, "/", atOnce), func(t *testing.T) {
				inWorld(t, roomyBudget, func(t *testing.T, w *world) { w.probeWithTwins(state == "receipted", atOnce) })
			})
		}
	}
}

const probedPairs = 24

// A probe is what one client has learned by handing in heads.
type probe struct {
	answers []api.Result
	tickets []string
	charged int
}

func (w *world) probe(heads []head.Head, atOnce int) (p probe) {
	client, before := address(int(w.clients.Add(1))), w.door.mix.Bytes()
	for part := range slices.Chunk(heads, atOnce) {
		answers, ticket := w.door.Admit(w.t.Context(), intake.HandIn{Client: client, Heads: part, Pollen: w.door.Pollen()})
		p.answers, p.tickets = append(p.answers, answers...), append(p.tickets, ticket)
	}
	p.charged = w.door.mix.Bytes() - before
	return p
}

func (w *world) collectAll(p probe) (got []api.Collected) {
	for _, ticket := range p.tickets {
		got = append(got, w.collect(ticket)...)
	}
	return got
}

func (w *world) waiting(p probe) int {
	return len(slices.DeleteFunc(w.collectAll(p), func(got api.Collected) bool { return got.State != api.Waiting }))
}

func (w *world) probeWithTwins(receipted bool, atOnce int) {
	var seen, unseen []head.Head
	for n := range probedPairs {
		at := time.Now().AddDate(0, 0, -90-2*n)
		seen, unseen = append(seen, w.open(w.log.SignAt(oldSize, at))), append(unseen, w.open(w.log.SignAt(oldSize, at.Add(-24*time.Hour))))
	}
	if victim := w.probe(seen, atOnce); receipted {
		w.crowd()
		w.within(30*time.Second, "the heads have receipts", func() bool { return w.waiting(victim) == 0 })
	}
	time.Sleep(1500 * time.Millisecond)
	heads, twins := w.probe(seen, atOnce), w.probe(unseen, atOnce)
	if !reflect.DeepEqual(heads.answers, twins.answers) || len(heads.tickets[0]) != len(twins.tickets[0]) || heads.charged != twins.charged {
		w.t.Errorf("got %+v; unseen: %+v", heads, twins)
	}
	time.Sleep(time.Minute)
	if got := w.waiting(heads); got != probedPairs {
		w.t.Errorf("with no crowd since, only %d heads of the probe wait", got)
	}
	w.crowd()
	var lead, apart time.Duration
	for end := time.Now().Add(30 * time.Second); w.waiting(heads)+w.waiting(twins) > 0; time.Sleep(runner.Beat / 4) {
		if time.Now().After(end) {
			w.t.Fatalf("%d heads still wait, and %d twins", w.waiting(heads), w.waiting(twins))
		}
		lead += time.Duration(w.waiting(twins)-w.waiting(heads)) * runner.Beat / 4 / probedPairs
		if (w.waiting(heads) == 0) != (w.waiting(twins) == 0) {
			apart += runner.Beat / 4
		}
	}
	if lead.Abs() > runner.Beat || apart > 8*runner.Beat {
		w.t.Errorf("the heads end %v before their twins on average, and the last of each are %v apart", lead, apart)
	}
	if got, want := w.collectAll(heads), w.collectAll(twins); !reflect.DeepEqual(got, want) {
		w.t.Errorf("the tickets have %+v, and their twins %+v", got, want)
	}
}

func TestAReceiptsEvidenceIsShownOnlyIfItVerifiesAgainstTheHead(t *testing.T) {
	signer, history := headtest.NewSigner("example.com/log"), headtest.NewHistory(5)
	logs, honest, fork := headtest.Logs(signer), signer.Head(history.Tree(5)), signer.Head(history.Fork(2, 5, "victim").Tree(5))
	good := must.Get(json.Marshal(must.Get(evidence.New([2]head.Head{fork, honest}, 5, [2]head.Hash{fork.Root(), honest.Root()}, [2]head.Proof{}))))
	if got := findingOf(fork, receipt.Receipt{Evidence: good}, logs); got.evidence == nil {
		t.Error("good evidence is dropped")
	}
	for name, got := range map[string]finding{
		"another head's": findingOf(signer.Head(history.Tree(4)), receipt.Receipt{Evidence: good}, logs),
		"damaged":        findingOf(fork, receipt.Receipt{Evidence: good[:len(good)-5]}, logs),
	} {
		if got.evidence != nil || !got.held {
			t.Errorf("%s evidence gives %+v", name, got)
		}
	}
}

func TestPollenFollowsTheLogWithinSeconds(t *testing.T) {
	inWorld(t, roomyBudget, func(t *testing.T, w *world) {
		var worst time.Duration
		for range 10 {
			before := w.log.Size()
			w.within(time.Minute, "the log grows", func() bool { return w.log.Size() > before })
			worst = max(worst, w.within(8*time.Second, "the pollen follows", func() bool { return w.door.Pollen().Grains[0].Head.Size() > before }))
		}
		t.Log("from the log's signature to the pollen, at worst:", worst)
		pollen := w.door.Pollen().Grains[0].Head
		w.within(time.Second, "the pollen needs no signature check", func() bool { return w.door.Table().Has(pollen) })
	})
}
