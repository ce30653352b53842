package judge

import (
	"context"
	"errors"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/budget"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// askWithin returns those of some periods that their counter has within the budget.
const askWithin peer.Method[periodsOfLog, []budget.Period] = "judge.within"

type periodsOfLog struct {
	Log     head.LogID
	Periods []budget.Period
}

// PublishRivals is publishRivals for heads that no home need have.
func (j *Judge) PublishRivals(heads []head.Head) {
	var rivals []ledger.Public
	for _, h := range heads {
		rivals = append(rivals, now(h))
	}
	j.publish(feed.Unresolved, rivals...)
}

// SeeksRival returns the tree of a public head that is in no evidence, if this auditor leads it.
func (j *Judge) SeeksRival(key feed.Key) (head.Tree, bool) {
	if _, pinned := j.Opponent(key); pinned || !j.leads(home.SpotOf(entry.LogOf(key), entry.SizeOf(key))) {
		return head.Tree{}, false
	}
	record, _ := j.Feed.Get(key)
	return entry.TreeOf(record.Entry)
}

// AnswerForBudgets lets other auditors call WithinBudget.
func (j *Judge) AnswerForBudgets() { askWithin.Handle(j.env.ForAuditors(), j.serveWithin) }

// WithinBudget leaves out the heads of any period that has too many, or whose counter does not answer.
// A head of unknown hour counts against nothing.
func (j *Judge) WithinBudget(ctx context.Context, log *head.Log, heads []head.Head) (within []head.Head) {
	periods, isWithin, byCounter := make([][]budget.Period, len(heads)), map[budget.Period]bool{}, map[string][]budget.Period{}
	for i, h := range heads {
		periods[i] = j.date(h).Periods
		for _, p := range periods[i] {
			if _, listed := isWithin[p]; !listed {
				isWithin[p] = false
				for _, counter := range home.Of(j.env.Directory.Get(), home.SpotNamed(log.ID(), p.Name()), 1, j.Homes.Up) {
					byCounter[counter] = append(byCounter[counter], p)
				}
			}
		}
	}
	for counter, some := range byCounter {
		for _, p := range j.withinAt(ctx, counter, periodsOfLog{log.ID(), some}) {
			isWithin[p] = true
		}
	}
	for i, h := range heads {
		if !slices.ContainsFunc(periods[i], func(p budget.Period) bool { return !isWithin[p] }) {
			within = append(within, h)
		}
	}
	return within
}

func (j *Judge) withinAt(ctx context.Context, counter string, asked periodsOfLog) (within []budget.Period) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	if counter == j.env.Self {
		within, _ = j.serveWithin(ctx, counter, asked)
	} else {
		within, _ = askWithin.Call(ctx, j.env.Net, counter, asked)
	}
	return within
}

func (j *Judge) serveWithin(_ context.Context, _ string, asked periodsOfLog) ([]budget.Period, error) {
	d := j.env.Directory.Get()
	log, listed := d.Logs().ByID(asked.Log)
	if !listed {
		return nil, errors.New("only the heads of listed logs are counted")
	}
	return slices.DeleteFunc(asked.Periods, func(p budget.Period) bool { return j.budget.IsOver(log, p) }), nil
}
