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

// rekor is an entry that may be a private Rekor, in the form of one of its closed shards.
type rekor struct {
	question
	config head.LogConfig
}

func (l List) rekors() (rekors []rekor) {
	for i, c := range l.Logs {
		q := l.questions[i]
		if at := slices.IndexFunc(q.routes, func(r route) bool { return r.api == head.APIRekor }); at >= 0 {
			c.API, c.URL, c.Retired = head.APIRekor, q.routes[at].url, true
			rekors = append(rekors, rekor{q, c})
		}
	}
	return rekors
}

// named gives the log that r is if it signs under this origin, or nil if that can be none.
func (r rekor) named(origin string) *head.Logs {
	if origin == earlyRekorOrigin {
		return nil
	}
	if !NamesItsTree(origin) {
		r.config.API, r.config.URL = "", ""
	}
	logs, err := head.NewLogs([]head.LogConfig{r.entry(r.config, origin)})
	if err != nil {
		return nil
	}
	return logs
}

// ShardsNamedIn gives an entry for each shard of a listed Rekor that a text names, also in JSON.
// The list has no tree IDs, and a log must not disown a head by keeping its shard back.
func (l List) ShardsNamedIn(text []byte) (shards List) {
	shards.selfNamed = map[int]bool{}
	for _, r := range l.rekors() {
		for _, match := range regexp.MustCompile(`(`+regexp.QuoteMeta(r.config.Origin)+` - \d{1,20})[\s\\"]`).FindAllSubmatch(text, -1) {
			shards.add(r.where, r.entry(r.config, string(match[1])))
		}
		shards.addSelfNamed(r, text)
	}
	return shards
}

// UnderSoleRekor gives these origins the key of the list's private Rekor, which may have signed under them. Of several
// Rekors none gets them: two may sign under one name, and their honest heads would then prove a fork.
func (l List) UnderSoleRekor(origins []string) (shards []head.LogConfig) {
	rekors := l.rekors()
	if len(rekors) != 1 {
		return nil
	}
	for _, origin := range origins {
		if logs := rekors[0].named(origin); logs != nil {
			shards = append(shards, logs.Configs()...)
		}
	}
	return shards
}

var (
	anyCheckpoint = regexp.MustCompile(`(([^\s"]+)(?: - \d{1,20})?)\n\d+\n(?:[^\n"]+\n)+\n(?:— [^\n"]+\n)+`)
	jsonEscapes   = strings.NewReplacer(`\n`, "\n", `\u2014`, "—")
)

// addSelfNamed takes the trees that a Rekor of either version signs under another name than its address. Only its key shows whose they are.
func (l *List) addSelfNamed(r rekor, text []byte) {
	for _, match := range anyCheckpoint.FindAllStringSubmatch(jsonEscapes.Replace(string(text)), -1) {
		checkpoint, origin, host := match[0], match[1], match[2]
		logs := r.named(origin)
		if logs == nil || host == r.config.Origin {
			continue
		}
		if _, err := logs.Open([]byte(checkpoint)); err == nil {
			l.selfNamed[len(l.Logs)] = true
			l.Logs = append(l.Logs, logs.Configs()...)
		}
	}
}
