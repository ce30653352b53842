package loglist

import (
	"regexp"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
)

// NamesItsTree reports whether an origin of Rekor v1 is "host - tree ID". Early releases gave all shards one origin.
func NamesItsTree(origin string) bool { return strings.Contains(origin, " - ") }

// ShardsNamedIn gives an entry for each shard of a listed Rekor of which a text has a checkpoint, also in JSON.
// The list has no tree IDs, and a log must not disown a head by keeping its shard back.
func (l List) ShardsNamedIn(text []byte) (shards List) {
	for i, c := range l.Logs {
		q := l.questions[i]
		at := slices.IndexFunc(q.routes, func(r route) bool { return r.api == head.APIRekor })
		if at < 0 {
			continue
		}
		c.API, c.URL, c.Retired = head.APIRekor, q.routes[at].url, true
		for _, match := range regexp.MustCompile(`(`+regexp.QuoteMeta(c.Origin)+` - \d{1,20})[\s\\]`).FindAllSubmatch(text, -1) {
			shards.add(q.where, q.entry(c, string(match[1])))
		}
	}
	return shards
}
