package loglist

import (
	"regexp"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
)

// earlyRekorOrigin is that of every shard of an early release, so two honest heads under it can prove a fork.
const earlyRekorOrigin = "Rekor"

// NamesItsTree reports whether an origin of Rekor v1 is "host - tree ID". Early releases gave all shards one origin.
func NamesItsTree(origin string) bool { return strings.Contains(origin, " - ") }

// ShardsNamedIn gives an entry for each shard of a listed Rekor that a text names, also in JSON.
// The list has no tree IDs, and a log must not disown a head by keeping its shard back.
func (l List) ShardsNamedIn(text []byte) (shards List) {
	shards.selfNamed = map[int]bool{}
	for i, c := range l.Logs {
		q := l.questions[i]
		at := slices.IndexFunc(q.routes, func(r route) bool { return r.api == head.APIRekor })
		if at < 0 {
			continue
		}
		c.API, c.URL, c.Retired = head.APIRekor, q.routes[at].url, true
		for _, match := range regexp.MustCompile(`(`+regexp.QuoteMeta(c.Origin)+` - \d{1,20})[\s\\"]`).FindAllSubmatch(text, -1) {
			shards.add(q.where, q.entry(c, string(match[1])))
		}
		shards.addSelfNamed(q, c, text)
	}
	return shards
}

var (
	anyCheckpoint = regexp.MustCompile(`(([^\s"]+)(?: - \d{1,20})?)\n\d+\n(?:[^\n"]+\n)+\n(?:— [^\n"]+\n)+`)
	jsonEscapes   = strings.NewReplacer(`\n`, "\n", `\u2014`, "—")
)

// addSelfNamed takes the trees that a Rekor of either version signs under another name than its address. Only its key shows whose they are.
func (l *List) addSelfNamed(q question, rekor head.LogConfig, text []byte) {
	for _, match := range anyCheckpoint.FindAllStringSubmatch(jsonEscapes.Replace(string(text)), -1) {
		checkpoint, origin, host := match[0], match[1], match[2]
		if host == rekor.Origin || origin == earlyRekorOrigin {
			continue
		}
		shard := rekor
		if !NamesItsTree(origin) {
			shard.API, shard.URL = "", ""
		}
		shard = q.entry(shard, origin)
		logs, err := head.NewLogs([]head.LogConfig{shard})
		if err != nil {
			continue
		}
		if _, err := logs.Open([]byte(checkpoint)); err == nil {
			l.selfNamed[len(l.Logs)] = true
			l.Logs = append(l.Logs, shard)
		}
	}
}
