package loglist

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
)

// A Merger adds lists to a set of logs. Whoever can add a key to a log can forge
// its forks, so a list changes no log that is already there, unless Update names it.
type Merger struct {
	// Update names the logs that take a list's keys, its larger budget, its distrust, its URL if they have none, and its API for the URL that they have.
	Update []string
	// Notes tells people what was not taken, and what was changed.
	Notes []string
	// Dropped has the CT logs that were left out because their key is also listed for another.
	Dropped []head.LogConfig

	logs      []head.LogConfig
	byOrigin  map[string]int
	ctOwners  map[[32]byte]string
	selfNamed map[string]bool
	inBase    map[string]bool
	ctNames   ctNames
	manyKeyed []string
}

// Logs returns the set so far.
func (m *Merger) Logs() []head.LogConfig { return m.logs }

// AddBase takes a keeper's own logs, which no list removes.
func (m *Merger) AddBase(logs []head.LogConfig) {
	m.inBase = map[string]bool{}
	for _, c := range logs {
		m.inBase[c.Origin] = true
	}
	m.Add(List{Logs: logs})
}

// Add takes the new logs of a list.
func (m *Merger) Add(list List) {
	if m.byOrigin == nil {
		m.byOrigin, m.ctOwners, m.selfNamed = map[string]int{}, map[[32]byte]string{}, map[string]bool{}
	}
	m.manyKeyed = append(m.manyKeyed, list.manyKeyed...)
	for i, c := range list.Logs {
		m.take(c, list.selfNamed[i])
	}
	for _, c := range list.skippedCT {
		for _, id := range ctLogIDsOf(c) {
			m.noteRivalOfBase(m.ctOwners[id], c)
		}
	}
	m.dropSharedKeys(list.ctNames)
	m.Notes = append(m.Notes, list.Notes...)
	for _, s := range list.Skipped {
		if _, ok := m.byOrigin[s.Origin]; ok {
			m.notef("kept as it was, though %s", s.Why)
		} else {
			m.notef("left out: %s", s.Why)
		}
	}
}

// take lets no log have another's origin on its own word, since it can sign any.
func (m *Merger) take(c head.LogConfig, selfNamed bool) {
	const impostor = "left out: the log at %q calls itself %q, which is another log"
	switch i, known := m.byOrigin[c.Origin]; {
	case !known:
		m.selfNamed[c.Origin] = selfNamed
		m.append(c)
	case !selfNamed && !m.selfNamed[c.Origin] || isSameServer(m.logs[i], c) || shareAKey(m.logs[i], c):
		m.revisit(&m.logs[i], c)
	case selfNamed:
		m.notef(impostor, c.URL, c.Origin)
	default:
		m.notef(impostor, m.logs[i].URL, c.Origin)
		m.logs[i], m.selfNamed[c.Origin] = c, false
	}
}

func shareAKey(a, b head.LogConfig) bool {
	return len(withKeysOf(a, b).Keys)-len(a.Keys) < len(keysOf(b))
}

func (m *Merger) notef(format string, args ...any) {
	m.Notes = append(m.Notes, fmt.Sprintf(format, args...))
}

func (m *Merger) append(c head.LogConfig) {
	if owner := m.claimKeys(c); owner != "" {
		m.notef("left out: %q has the key of %q", c.Origin, owner)
		m.noteRivalOfBase(owner, c)
		return
	}
	m.byOrigin[c.Origin], m.logs = len(m.logs), append(m.logs, c)
}

// claimKeys records the CT keys of c, in whatever spelling, unless it returns another log that has one.
func (m *Merger) claimKeys(c head.LogConfig) (owner string) {
	ids := ctLogIDsOf(c)
	for _, id := range ids {
		if owner, taken := m.ctOwners[id]; taken && owner != c.Origin {
			return owner
		}
	}
	for _, id := range ids {
		m.ctOwners[id] = c.Origin
	}
	return ""
}

func ctLogIDsOf(c head.LogConfig) [][32]byte {
	logs, err := head.NewLogs([]head.LogConfig{c})
	if err != nil {
		return nil // The caller checks the whole set.
	}
	return logs.All()[0].CTLogIDs()
}

func (m *Merger) revisit(old *head.LogConfig, listed head.LogConfig) {
	if mine, theirs := databaseOf(*old), databaseOf(listed); mine != theirs {
		m.notef("left out: %q is another checksum database than %q; they share an origin, so a network can follow only one of them", theirs, mine)
		return
	}
	updated := withKeysOf(*old, listed)
	if len(ctLogIDsOf(listed)) == 1 && len(ctLogIDsOf(updated)) > 1 {
		m.notef("kept as it was: a CT log has one key for life, so the keys of %q are those of several logs, which as one would seem to fork; "+
			"give each key that the list lacks there an entry with another origin and no url, and import again", old.Origin)
		return
	}
	if len(updated.Keys) > len(old.Keys) && slices.Contains(m.manyKeyed, old.Origin) {
		m.notef("kept as it was: the keys at %q may be those of several logs, which as one would seem to fork; "+
			`add the new one to "keys" if it signs the same tree, and else put it in the old one's place`, old.Origin)
		return
	}
	updated.HeadsPerHour = max(cmp.Or(old.HeadsPerHour, head.DefaultHeadsPerHour), listed.HeadsPerHour)
	if listed.URL != "" && (old.URL == "" || isSameServer(*old, listed) && apiOf(*old) != apiOf(listed)) {
		updated.URL, updated.API = listed.URL, listed.API
	}
	var changes []string
	if len(updated.Keys) > len(old.Keys) {
		changes = append(changes, "another key")
	}
	if listed.HeadsPerHour > cmp.Or(old.HeadsPerHour, head.DefaultHeadsPerHour) {
		changes = append(changes, "a larger budget")
	}
	if old.URL == "" && updated.URL != "" {
		changes = append(changes, "a url")
	} else if apiOf(updated) != apiOf(*old) {
		changes = append(changes, "the api "+apiOf(updated))
	}
	if listed.Distrusted && !old.Distrusted {
		updated.Distrusted, changes = true, append(changes, "a mark of distrust")
	}
	switch what := strings.Join(changes, " and "); {
	case what == "":
	case slices.Contains(m.Update, old.Origin):
		if owner := m.claimKeys(updated); owner != "" {
			m.notef("kept as it was: %q is listed with the key of %q", old.Origin, owner)
			return
		}
		*old = updated
		m.notef("updated: %q has %s", old.Origin, what)
	case !shareAKey(*old, listed):
		m.notef("kept as it was: %q is listed with %s, and with none of its keys, so that may be another log; "+
			"use --update only if your log's operator confirms the key", old.Origin, what)
	default:
		m.notef("kept as it was: %q is listed with %s; take that with --update", old.Origin, what)
	}
}

// databaseOf returns the name of a checksum database, which only its key has. It is empty for any other log.
func databaseOf(c head.LogConfig) (name string) {
	if keys := keysOf(c); c.Origin == head.SumDBOrigin && len(keys) > 0 {
		name, _, _ = strings.Cut(strings.TrimSpace(keys[0]), "+")
	}
	return name
}

func apiOf(c head.LogConfig) string { return cmp.Or(c.API, head.APITiles) }

func isSameServer(a, b head.LogConfig) bool {
	base := func(url string) string { return strings.TrimSuffix(strings.TrimRight(url, "/"), "/api/v2") }
	return base(a.URL) == base(b.URL)
}

func keysOf(c head.LogConfig) []string {
	return slices.DeleteFunc(append([]string{c.Key}, c.Keys...), func(key string) bool { return key == "" })
}

// withKeysOf adds the keys that c does not have yet, in any spelling.
func withKeysOf(c, other head.LogConfig) head.LogConfig {
	for _, key := range keysOf(other) {
		more := c
		more.Keys = append(slices.Clip(c.Keys), key)
		if _, err := head.NewLogs([]head.LogConfig{more}); err == nil {
			c = more
		}
	}
	return c
}
