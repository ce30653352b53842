package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	directoryPath = "/v1/directory"
	// relaysPerRound bounds a round when a large network is out of reach.
	relaysPerRound = 8
)

// network is whom the client knows: its configuration, filled in from the directory.
type network struct {
	logs     *head.Logs
	auditors *head.Quorum // nil if there are none

	keeper    ed25519.PublicKey    // who may sign the next directory
	directory *directory.Directory // nil until there is one
	stored    storedDirectory
}

type storedDirectory struct {
	Pinned string `json:"pinned"` // Config.Keeper at the time
	Keeper string `json:"keeper"` // the key that it has handed over to, or the same
	Signed string `json:"signed"`
}

func (config Config) network(stored storedDirectory) (n network, err error) {
	n = network{logs: config.Logs, auditors: config.Auditors, stored: stored}
	if config.Keeper == "" {
		return n, nil
	}
	if n.keeper, err = directory.ParseKey(config.Keeper); err != nil {
		return n, fmt.Errorf("the keeper's key: %w", err)
	}
	// With another pinned key, the stored directory counts only if that key leads to it.
	samePin := stored.Pinned == config.Keeper
	if samePin {
		n.keeper, _ = directory.ParseKey(stored.Keeper)
	}
	if n.directory, err = directory.Open([]byte(stored.Signed), n.keeper); err == nil {
		n.keeper, n.logs = n.directory.Keeper(), cmp.Or(n.logs, n.directory.Logs())
		if n.auditors == nil {
			n.auditors, _ = n.directory.Cosigners()
		}
	} else if samePin {
		return n, fmt.Errorf("%w (%w)", errDamaged, err)
	}
	if n.logs == nil {
		n.logs, _ = head.NewLogs(nil)
	}
	return n, nil
}

// judgesAs reports whether the two have the same logs and auditors.
func (n network) judgesAs(other network) bool {
	isSame := func(a, b directory.Node) bool { return a.Name == b.Name && a.Key.Equal(b.Key) }
	return n.directory != nil && other.directory != nil && reflect.DeepEqual(n.logs.Configs(), other.logs.Configs()) &&
		n.directory.Quorum() == other.directory.Quorum() && slices.EqualFunc(n.directory.Auditors(), other.directory.Auditors(), isSame)
}

// turn is how many rounds there have been, and the relay at which the last began.
type turn struct {
	rounds uint64
	first  string
}

// nextRelays gives the URLs that the next round will try.
func (c *Client) nextRelays() []string {
	s := c.current()
	return c.relaysAfter(s.network, turn{s.rounds, s.first}).URLs
}

// relaysAfter gives the relays to try in a round: the configured ones, starting one further on each
// time, or else some of the directory's at random. The last round's first relay is not first again.
func (c *Client) relaysAfter(known network, last turn) Relays {
	relays := c.config.Relays
	if n := uint64(len(relays.URLs)); n > 0 {
		relays.URLs = startingPast(last.first, rotated(relays.URLs, int(last.rounds%n)))
	} else if known.directory != nil {
		relays.URLs = drawSites(known.directory, rand.New(rand.NewPCG(c.seed, last.rounds)), last.first)
	}
	return relays
}

// drawSites draws each URL evenly, however many relays it has. The next is in another zone and of another
// operator, if a few draws find one. Later tries take more draws: the first would all go to a relay that names a rare zone.
func drawSites(d *directory.Directory, random *rand.Rand, lastFirst string) (urls []string) {
	left := slices.DeleteFunc(slices.Clone(d.Relays()), func(n directory.Node) bool { return n.URL == "" || d.Site(n.Name) != n.Name })
	random.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
	suits := func(n directory.Node) bool { return directory.SiteURL(n.URL) != directory.SiteURL(lastFirst) }
	for len(left) > 0 && len(urls) < relaysPerRound {
		at := max(0, slices.IndexFunc(left[:min(len(left), 2<<len(urls))], suits))
		drawn := left[at]
		urls, left = append(urls, drawn.URL), slices.Delete(left, at, at+1)
		suits = func(n directory.Node) bool {
			return (n.Zone == "" || n.Zone != drawn.Zone) && (n.Operator == "" || n.Operator != drawn.Operator)
		}
	}
	return urls
}

func rotated(urls []string, by int) []string { return slices.Concat(urls[by:], urls[:by]) }

// startingPast rotates urls until another than last comes first, if there is another.
func startingPast(last string, urls []string) []string {
	return rotated(urls, max(0, slices.IndexFunc(urls, func(url string) bool { return url != last })))
}

// Logs returns the logs that the client knows now. A new client that relies on
// the directory knows none until [Client.Refresh] has succeeded.
func (c *Client) Logs() *head.Logs { return c.current().logs }

// Serial returns the number of the directory in use, or 0.
func (c *Client) Serial() uint64 {
	if d := c.current().directory; d != nil {
		return d.Serial()
	}
	return 0
}

// Refresh looks for a newer directory. A round does so too when a relay
// names one. It asks a relay, and Config.Directory only if none answers,
// so that no one server sees every client. After an error the old directory stays in use.
func (c *Client) Refresh(ctx context.Context) error {
	if c.config.Keeper == "" {
		return nil
	}
	c.refreshed.Store(true)
	return c.refreshFrom(ctx, append(c.nextRelays(), c.config.Directory)...)
}

// OpenHeld verifies a checkpoint like [head.Logs.OpenHeld], and looks for a newer directory before it refuses.
// If the client has evidence against this very head, it returns the head and an error that wraps [ErrConflict].
// It does likewise with [ErrDistrusted]. With either error it has added the head, which may be the only sign of a fork.
func (c *Client) OpenHeld(ctx context.Context, checkpoint []byte) (h head.Head, err error) {
	refreshErr := c.RefreshUntil(ctx, func(logs *head.Logs) bool {
		h, err = logs.OpenHeld(checkpoint)
		return err == nil
	})
	if err != nil && refreshErr != nil {
		err = errors.Join(err, refreshErr)
	}
	if s := c.current(); err == nil && cmp.Or(s.conflictError(h), s.distrustError(h.Origin())) != nil {
		err = c.Add(h)
	}
	return h, err
}

// RefreshUntil is [Client.Refresh] for heads that may be under a new key. One relay's directory may be
// old, so it asks one after another until the known logs are enough. It asks none if they already are.
func (c *Client) RefreshUntil(ctx context.Context, enough func(*head.Logs) bool) error {
	if enough(c.Logs()) || c.config.Logs != nil {
		return nil
	}
	var failures []error
	relays := c.nextRelays()
	for _, relay := range relays {
		if err := c.refreshFrom(ctx, relay); err != nil {
			failures = append(failures, err)
		}
		// A directory that cannot be saved is in use all the same.
		if enough(c.Logs()) {
			return errors.Join(failures...)
		}
	}
	// Any log can show a head that never opens. That must not send all its clients to one server.
	if len(failures) < len(relays) {
		return nil
	}
	if err := c.refreshFrom(ctx, c.config.Directory); !enough(c.Logs()) && err != nil {
		return errors.Join(append(failures, err)...)
	}
	return nil
}

func (c *Client) refreshFrom(ctx context.Context, addresses ...string) error {
	var failures []error
	for _, address := range addresses {
		if address == "" {
			continue
		}
		err := c.fetchDirectory(ctx, address)
		if err == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", address, err))
	}
	return fmt.Errorf("fetching the directory: %w", cmp.Or(errors.Join(failures...), errors.New("no relay with a URL is known, and no address for the directory is given")))
}

func (c *Client) fetchDirectory(ctx context.Context, address string) error {
	d, path := c.current().directory, directoryPath
	if strings.HasSuffix(address, "/directory") {
		path = ""
	}
	get := func(query func() url.Values) (int, []byte, error) {
		if d == nil {
			return c.config.Relays.request(ctx, address, path, nil)
		}
		return c.config.Relays.request(ctx, address, path+"?"+query().Encode(), nil)
	}
	status, data, err := get(d.QueryForDelta)
	if d != nil && directory.IsDelta(data) {
		if signed, err := d.Apply(data); err == nil && c.UseDirectory(signed) == nil {
			return nil
		}
		status, data, err = get(d.QueryForNewer) // Two editions can have one name.
	}
	switch {
	case err != nil:
		return err
	case status == http.StatusNoContent && d != nil:
		return nil
	case status != http.StatusOK:
		return rejection(status, data)
	}
	return c.UseDirectory(data)
}

// UseDirectory switches to a signed directory, such as a copy that came with the
// application. One that is not newer than the client's changes nothing.
func (c *Client) UseDirectory(signed []byte) error {
	return c.update(func(s *state) error {
		d, err := directory.Open(signed, s.keeper)
		if err != nil {
			// An edition from before a hand-over is old, not forged.
			pinned, _ := directory.ParseKey(c.config.Keeper)
			if old, _ := directory.Open(signed, pinned); old != nil && s.directory != nil && old.Serial() <= s.directory.Serial() {
				return nil
			}
			return err
		}
		if s.directory != nil && !d.Supersedes(s.directory) {
			return nil
		}
		stored, err := s.store()
		if err != nil {
			return err
		}
		stored.Directory = storedDirectory{Pinned: c.config.Keeper, Keeper: directory.FormatKey(d.Keeper()), Signed: string(d.Bytes())}
		next, err := c.config.restore(stored)
		if err != nil {
			return err
		}
		next.noteDistrust(s)
		*s = next
		return nil
	})
}
