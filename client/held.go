package client

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
)

// Held is a head that the client has not seen proven.
type Held struct {
	Head   head.Head
	Rounds int // in which it was offered to relays
}

// Held returns the heads that the client holds.
func (c *Client) Held() []Held { return slices.Clone(c.current().held) }

// SetAside counts the heads in the state file that the known logs do not
// verify. They stay in the file, and are used again once their key is back.
func (c *Client) SetAside() int { return len(c.current().headsAside) }

func (s *state) admit(h head.Head) error {
	if _, ok := s.logs.ByOrigin(h.Origin()); !ok {
		return fmt.Errorf("the client does not know the log %q", h.Origin())
	}
	s.take(Held{Head: h})
	return nil
}

func (h Held) stored() storedHead {
	return storedHead{Checkpoint: string(h.Head.AsHeld()), Rounds: h.Rounds}
}

// take verifies a head again if other keys than the present ones have opened it.
func (s *state) take(h Held) {
	if log, known := s.logs.ByOrigin(h.Head.Origin()); known && reflect.DeepEqual(log.Config(), h.Head.Log().Config()) {
		s.hold(h)
	} else {
		s.keep(h.stored())
	}
}

// keep holds a head under the keys that are known now, or else sets it aside.
func (s *state) keep(entry storedHead) {
	if h, err := s.logs.OpenHeld([]byte(entry.Checkpoint)); err == nil {
		s.hold(Held{Head: h, Rounds: entry.Rounds})
	} else if !slices.ContainsFunc(s.headsAside, func(aside storedHead) bool { return aside.Checkpoint == entry.Checkpoint }) {
		s.headsAside = append(s.headsAside, entry)
	}
}

// hold keeps the heads sorted, so that their order tells nothing.
func (s *state) hold(h Held) {
	if i := s.placeOf(h.Head); i >= 0 {
		s.held[i].Head = s.logs.Join(s.held[i].Head, h.Head)
		return
	}
	at, _ := slices.BinarySearchFunc(s.held, h, func(a, b Held) int { return bytes.Compare(a.Head.Bytes(), b.Head.Bytes()) })
	s.held = slices.Insert(s.held, at, h)
}

func (s *state) placeOf(h head.Head) int {
	return slices.IndexFunc(s.held, func(held Held) bool { return held.Head.ID() == h.ID() })
}

func (s *state) holds(h head.Head) bool {
	return slices.ContainsFunc(s.held, func(held Held) bool { return held.Head.Origin() == h.Origin() && held.Head.Tree() == h.Tree() })
}

func (s *state) hasSetAside(h head.Head) bool {
	return slices.ContainsFunc(s.headsAside, func(aside storedHead) bool { return aside.hasTreeOf(h) })
}

func (entry storedHead) hasTreeOf(h head.Head) bool {
	return !h.IsZero() && strings.HasPrefix(entry.Checkpoint, strings.Join(strings.SplitAfterN(string(h.Text()), "\n", 4)[:3], ""))
}

// tellAside names each log in use of which a head is newly set aside.
func (s *state) tellAside(besideWorse bool) error {
	var origins []string
	for i, aside := range s.headsAside {
		if origin, _, _ := strings.Cut(aside.Checkpoint, "\n"); !aside.Told && slices.Contains(s.used, origin) {
			origins, s.headsAside[i].Told = union(origins, origin), !besideWorse
		}
	}
	var all []error
	for _, origin := range origins {
		all = append(all, fmt.Errorf("%w: %q", ErrSetAside, origin))
	}
	return errors.Join(all...)
}
