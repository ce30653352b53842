package loglist

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
)

// A CT signature does not name its log. If two logs have one key, each honest head of
// one is a fork of the other, so neither can be followed.

// ctNames has the origins under which published lists give each CT key, by the key's hash.
type ctNames map[[32]byte][]string

func (n *ctNames) add(id [32]byte, origin string) {
	if *n == nil {
		*n = ctNames{}
	}
	if origin = strings.TrimSuffix(origin, keySuffix(id)); !slices.Contains((*n)[id], origin) {
		(*n)[id] = append((*n)[id], origin)
	}
}

// keySuffix sets a CT log apart from another at its address.
func keySuffix(id [32]byte) string { return fmt.Sprintf("/%x", id[:8]) }

func (n ctNames) checkAlone(c head.LogConfig) error {
	for _, id := range ctLogIDsOf(c) {
		if len(n[id]) > 1 {
			return fmt.Errorf("the key of %q is listed for several CT logs, %.200q, whose honest heads would prove a fork", c.Origin, n[id])
		}
	}
	return nil
}

// noteRivalOfBase counts a log of the base under its key, if a list gives that key to another server.
// Another origin alone says nothing, since a keeper may name a CT log freely.
func (m *Merger) noteRivalOfBase(owner string, listed head.LogConfig) {
	if !m.inBase[owner] {
		return
	}
	if server := originOf(m.logs[m.byOrigin[owner]].URL); server != "" && server != listed.Origin && server != originOf(listed.URL) {
		for _, id := range ctLogIDsOf(listed) {
			m.ctNames.add(id, owner)
		}
	}
}

// dropSharedKeys leaves out each imported log whose key is also listed for another, be that one taken or not.
func (m *Merger) dropSharedKeys(listed ctNames) {
	for id, origins := range listed {
		for _, origin := range origins {
			m.ctNames.add(id, origin)
		}
	}
	all := m.logs
	m.logs, m.byOrigin = nil, map[string]int{}
	for _, c := range all {
		if err := m.ctNames.checkAlone(c); err != nil && !m.inBase[c.Origin] {
			m.notef("left out: %v", err)
			m.Dropped = append(m.Dropped, c)
		} else {
			m.byOrigin[c.Origin], m.logs = len(m.logs), append(m.logs, c)
		}
	}
}

// CheckBase names the logs of the base that the lists show to be unsafe. Only their keeper may remove them.
func (m *Merger) CheckBase() error {
	var all []error
	for _, c := range m.logs {
		if err := m.ctNames.checkAlone(c); err != nil {
			all = append(all, fmt.Errorf("%w; remove it from the base, or if they are one log, import a list that has it once", err))
		}
	}
	return errors.Join(all...)
}
