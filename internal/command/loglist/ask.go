package loglist

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/source"
)

const (
	askTime    = 20 * time.Second // for all routes of a log
	asksAtOnce = 64
)

// A route is an API that a log may serve, and where.
type route struct{ api, url string }

// A question is what it takes to ask a log how it is to be followed.
type question struct {
	where  string
	routes []route  // the preferred first
	keys   []string // in base64 DER, or verifier keys
	isCT   bool
	// shardKeys count only for a Rekor v1 that gives each tree an origin of its own.
	shardKeys []string
}

// entry is the log's entry under some origin.
func (q question) entry(c head.LogConfig, origin string) head.LogConfig {
	keys := slices.Clone(q.keys)
	if c.API == head.APIRekor && NamesItsTree(origin) {
		keys = append(keys, q.shardKeys...)
	}
	for i, key := range keys {
		// A bare key would also count as a CT log's, which no two logs may share.
		if spelled, err := head.VerifierKey(origin, key); err == nil && !q.isCT && c.API != head.APIRekor {
			keys[i] = spelled
		}
	}
	if c.Origin, c.Key, c.Keys = origin, keys[0], nil; len(keys) > 1 {
		c.Keys = keys[1:]
	}
	return c
}

// Whom says which logs of a list [List.Ask] may contact.
type Whom int

// The choices, from the most discreet.
const (
	Nobody   Whom = iota
	Unstated      // those whose API the list does not state
	Everybody
)

type finding struct {
	asked bool
	logs  []head.LogConfig // one for each shard
	err   error
}

// Ask settles each log's API and origin by fetching its head: a route counts only if that head verifies under the
// listed key. A log that gives none keeps what the list states, or else gets no URL.
func (l List) Ask(ctx context.Context, whom Whom) List {
	findings := make([]finding, len(l.Logs))
	var group errgroup.Group
	group.SetLimit(asksAtOnce)
	for i, c := range l.Logs {
		if q, ok := l.questions[i]; ok && (whom == Everybody || whom == Unstated && c.URL == "") {
			group.Go(func() error {
				findings[i] = q.ask(ctx, c)
				return nil
			})
		}
	}
	_ = group.Wait() // Each finding has its own error.
	refuseNamesakes(findings)

	settled := List{Skipped: slices.Clone(l.Skipped), Notes: slices.Clone(l.Notes), selfNamed: map[int]bool{}, ctNames: l.ctNames, skippedCT: l.skippedCT, manyKeyed: slices.Clone(l.manyKeyed)}
	for i, found := range findings {
		// Where no person reviews the result, a log must not disown its heads by naming another origin.
		// A CT log's key can have only one.
		isListed := func(c head.LogConfig) bool { return c.Origin == l.Logs[i].Origin }
		if whom == Unstated && len(found.logs) > 0 && !l.questions[i].isCT && !slices.ContainsFunc(found.logs, isListed) {
			found.logs = append(found.logs, l.Logs[i])
		}
		settled.settle(l, i, found)
	}
	return settled
}

// refuseNamesakes voids the findings of early Rekor shards that have one key and origin, at an address each.
func refuseNamesakes(findings []finding) {
	var early []head.LogConfig
	for _, found := range findings {
		for _, c := range found.logs {
			if c.API == head.APIRekor && !NamesItsTree(c.Origin) {
				early = append(early, c)
			}
		}
	}
	for i, found := range findings {
		for _, c := range found.logs {
			isNamesake := func(other head.LogConfig) bool {
				return other.Origin == c.Origin && !isSameServer(other, c) && shareAKey(other, c)
			}
			if slices.ContainsFunc(early, isNamesake) {
				findings[i] = finding{asked: true, err: namesakesError(c.Origin)}
			}
		}
	}
}

func namesakesError(origin string) error {
	return fmt.Errorf("several shards sign as %.80q, so their honest heads would prove a fork", origin)
}

// settle takes in what has become of one entry of the published list.
func (l *List) settle(published List, i int, found finding) {
	listed := published.Logs[i]
	q, open := published.questions[i]
	noURL := "%s: %q gets no url, so nobody polls it: the list does not state its API, and %s"
	if slices.ContainsFunc(q.routes, func(r route) bool { return r.api == head.APIRekor }) {
		noURL += `; if it is Rekor v1, its heads stay unknown too, since their origin is "host - tree ID"`
	}
	switch {
	case len(found.logs) > 0 && found.err != nil:
		l.notef("%s: a shard of %q is left out: %v", q.where, listed.Origin, found.err)
	case len(found.logs) > 0 || !open:
	case listed.URL == "" && found.asked:
		l.notef(noURL, q.where, listed.Origin, fmt.Sprintf("it gave no head under its key (%v)", found.err))
	case listed.URL == "":
		l.notef(noURL, q.where, listed.Origin, "it was not asked")
	case found.asked:
		l.notef("%s: %q is taken as listed, though it gave no head under its key (%v)", q.where, listed.Origin, found.err)
	}
	if len(found.logs) == 0 {
		if l.Logs = append(l.Logs, listed); found.asked && !listed.Retired {
			l.Silent = append(l.Silent, listed.Origin)
		}
	}
	for _, c := range found.logs {
		// A log can sign any origin, and must not take another's place that way.
		isTaken := func(other head.LogConfig) bool { return other.Origin == c.Origin }
		host, _, _ := strings.Cut(c.Origin, " - ") // as Rekor v1 names its shards
		if host != listed.Origin && (slices.ContainsFunc(published.Logs, isTaken) || slices.ContainsFunc(l.Logs, isTaken)) {
			l.skip(q.where, listed.Origin, fmt.Sprintf("calls itself %q, which is another log of the list", c.Origin))
			continue
		}
		if l.selfNamed[len(l.Logs)] = host != listed.Origin; c.Origin != listed.Origin {
			l.notef("%s: the log at %q has the origin %q", q.where, c.URL, c.Origin)
		}
		if slices.Contains(published.manyKeyed, listed.Origin) && !NamesItsTree(c.Origin) {
			l.manyKeyed = append(l.manyKeyed, c.Origin)
		}
		l.Logs = append(l.Logs, c)
	}
}

func (q question) ask(ctx context.Context, listed head.LogConfig) finding {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	var failures []string
	for _, r := range q.routes {
		c := listed
		if c.API, c.URL = r.api, r.url; r.api == head.APIRekor {
			c.HeadsPerHour = everyEntry
		}
		logs, err := q.try(ctx, c)
		if len(logs) > 0 {
			return finding{asked: true, logs: logs, err: err}
		}
		failures = append(failures, fmt.Sprintf("%.200s", err))
	}
	return finding{asked: true, err: errors.New(strings.Join(failures, "; "))}
}

// try returns an entry for each head at c's route that verifies, and an error if any does not.
func (q question) try(ctx context.Context, c head.LogConfig) (found []head.LogConfig, refused error) {
	logs, err := head.NewLogs([]head.LogConfig{q.entry(c, c.Origin)})
	if err != nil {
		return nil, err
	}
	var checkpoints [][]byte
	err = source.New(logs.All()[0], nil).ReadLatest(ctx, func(answer []byte) (err error) {
		checkpoints, err = checkpointsIn(logs.All()[0], answer)
		return err
	})
	if err != nil {
		return nil, err
	}
	for i, checkpoint := range checkpoints {
		origin, _, _ := bytes.Cut(checkpoint, []byte("\n"))
		shard := q.entry(c, string(bytes.TrimSpace(origin)))
		shard.Retired = c.Retired || i > 0
		if logs, err = head.NewLogs([]head.LogConfig{shard}); err != nil {
			refused = errors.New("the answer is no checkpoint")
		} else if _, err := logs.Open(checkpoint); err != nil {
			refused = fmt.Errorf("%.80q: %w", origin, err)
		} else if !NamesItsTree(shard.Origin) && slices.ContainsFunc(found, func(c head.LogConfig) bool { return c.Origin == shard.Origin }) {
			return nil, namesakesError(shard.Origin)
		} else {
			found = append(found, shard)
		}
	}
	return found, refused
}

// checkpointsIn gives the log's checkpoint, and then those of its closed shards.
func checkpointsIn(log *head.Log, answer []byte) ([][]byte, error) {
	switch log.API {
	case head.APIRFC6962:
		h, err := log.OpenSTH(answer)
		return [][]byte{h.Bytes()}, err
	case head.APIRekor:
		return source.RekorCheckpoints(answer)
	}
	return [][]byte{answer}, nil
}
