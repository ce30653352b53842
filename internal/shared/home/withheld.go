package home

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// Nobody can verify the copies of a log that an earlier release's edition has removed, since that names
// no former keys. So a new disk does not get them. It stays unready
// if only one auditor is left with some, or that one's disk would be replaced next. A log may be gone
// for good, so this holds only for as long as the copies would have stayed unfolded.

// withheld asks a keeper that has mended the caller what it could not give.
const withheld peer.Method[struct{}, arrears] = "home.withheld"

// arrears has, for each arc with copies of an unlisted log, the time of the newest.
type arrears map[int]int64

func (k *Keeper) noteWithheld(d *directory.Directory, to string, e feed.Entry) {
	if d.Lists(entry.LogOf(e.Key)) {
		return
	}
	arc := arcOf(spotOfKey(e.Key), len(d.Auditors()))
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.withheld[to] == nil {
		k.withheld[to] = arrears{}
	}
	k.withheld[to][arc] = max(k.withheld[to][arc], e.Time)
}

func (k *Keeper) forgetWithheld() {
	k.mu.Lock()
	defer k.mu.Unlock()
	clear(k.withheld)
}

func (k *Keeper) forgetOwed() {
	k.mu.Lock()
	defer k.mu.Unlock()
	clear(k.owed)
}

func (k *Keeper) serveWithheld(_ context.Context, from string, _ struct{}) (arrears, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	// After a pass under an earlier directory, the copies may be on their way.
	if k.passes[from].under != k.env.Directory.Get() {
		return nil, errors.New("home: the pass is not over")
	}
	answer := arrears{}
	maps.Copy(answer, k.withheld[from])
	return answer, nil
}

// askWithheld reports whether it has the answer.
func (k *Keeper) askWithheld(ctx context.Context, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	answer, err := withheld.Call(ctx, k.env.Net, name, struct{}{})
	k.mu.Lock()
	defer k.mu.Unlock()
	k.owed[name] = answer
	return err == nil
}

// lastHolders names the auditors that alone have some copies of this one's arcs. A relay's word keeps nobody waiting.
func (k *Keeper) lastHolders(d *directory.Directory) (last []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for arc := range d.Auditors() {
		all := holders(d, arc, anyone)
		if !slices.Contains(all, k.env.Self) {
			continue
		}
		having := slices.DeleteFunc(all, func(name string) bool {
			return clock.Now().Sub(time.Unix(k.owed[name][arc], 0)) > d.Timing().Window
		})
		if len(having) == 1 && isAuditor(d, having[0]) && !slices.Contains(last, having[0]) {
			last = append(last, having[0])
		}
	}
	return last
}
