package head

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/mod/sumdb/tlog"
)

// The ways in which a log serves its heads and proofs.
const (
	APITiles   = "tiles"   // c2sp.org/tlog-tiles and c2sp.org/static-ct-api
	APIRFC6962 = "rfc6962" // get-sth and get-sth-consistency
	APISumDB   = "sumdb"   // the Go checksum database
	APIRekor   = "rekor"   // Sigstore's Rekor v1; v2 has tiles
	APISigsum  = "sigsum"  // get-tree-head and get-consistency-proof
)

var apis = []string{APITiles, APIRFC6962, APISumDB, APIRekor, APISigsum}

// SumDBOrigin is the origin of every Go checksum database, public or private. Only their keys' names differ.
const SumDBOrigin = "go.sum database tree"

// DefaultHeadsPerHour is the head budget of a log that declares none.
const DefaultHeadsPerHour = 120

// MaxHeadsPerHour is the largest head budget that a log can have.
const MaxHeadsPerHour = 100_000_000

const (
	maxOriginLen   = 1024
	maxKeysPerLog  = 16
	maxFurtherURLs = 7
	minPoll        = 10 * time.Millisecond
	maxPoll        = time.Hour
)

// LogConfig is one [[log]] table of a logs file.
type LogConfig struct {
	Origin       string   `toml:"origin" json:"origin"`
	Key          string   `toml:"key,omitempty" json:"key,omitempty"`
	Keys         []string `toml:"keys,omitempty" json:"keys,omitempty"` // further keys, for rotation
	URL          string   `toml:"url,omitempty" json:"url,omitempty"`
	URLs         []string `toml:"urls,omitempty" json:"urls,omitempty"` // further addresses with the same API
	API          string   `toml:"api,omitempty" json:"api,omitempty"`
	HeadsPerHour int      `toml:"heads_per_hour,omitempty" json:"heads_per_hour,omitempty"`
	Poll         string   `toml:"poll,omitempty" json:"poll,omitempty"` // a duration, such as "2s"
	Retired      bool     `toml:"retired,omitempty" json:"retired,omitempty"`
	Distrusted   bool     `toml:"distrusted,omitempty" json:"distrusted,omitempty"`
	MinIndex     int64    `toml:"min_index,omitempty" json:"min_index,omitempty"`
	Pin          string   `toml:"pin,omitempty" json:"pin,omitempty"` // a checkpoint's size and root, with a space between
}

// LogID is a short name for a log: the start of the hash of its origin.
type LogID [8]byte

func (id LogID) String() string { return hex.EncodeToString(id[:]) }

// Log is a log whose keys are known. Its fields must not be modified.
type Log struct {
	Origin       string
	URL          string // empty if the log is never contacted
	API          string
	HeadsPerHour int
	Poll         time.Duration // the log's own interval between polls, or 0 for the network's
	Retired      bool          // its heads are taken and compared, but it is not blamed, nor polled on a timer
	Distrusted   bool          // clients refuse its heads and nodes raise no alarm about it, but its forks are still proven
	MinIndex     int64         // entries below this are pruned, and their tiles are not owed
	Pin          Tree          // where auditors begin if they have no branch of their own; its size is 0 if none is pinned

	id     LogID
	keys   []*key // in the order of compareKeys
	config LogConfig
}

// ID returns the log's short name.
func (l *Log) ID() LogID { return l.id }

// Config returns the log's configuration, with the defaults filled in.
func (l *Log) Config() LogConfig {
	c := l.config
	c.Keys, c.URLs = slices.Clone(c.Keys), slices.Clone(c.URLs)
	return c
}

// fieldError lets a logs file point at the line of the field.
type fieldError struct {
	field string
	err   error
}

func (e *fieldError) Error() string { return e.field + ": " + e.err.Error() }

func badField(field, format string, args ...any) *fieldError {
	return &fieldError{field, fmt.Errorf(format, args...)}
}

func newLog(c LogConfig) (*Log, *fieldError) {
	c.Keys, c.URLs = slices.Clone(c.Keys), slices.Clone(c.URLs)
	if c.API == "" {
		c.API = APITiles
	}
	if c.HeadsPerHour == 0 {
		c.HeadsPerHour = DefaultHeadsPerHour
	}
	if err := checkConfig(c); err != nil {
		return nil, err
	}
	sum := sha256.Sum256([]byte(c.Origin))
	l := &Log{
		Origin: c.Origin, URL: c.URL, API: c.API, HeadsPerHour: c.HeadsPerHour, Retired: c.Retired, MinIndex: c.MinIndex,
		Distrusted: c.Distrusted, id: LogID(sum[:]), config: c,
	}
	if c.Poll != "" {
		var err error
		if l.Poll, err = time.ParseDuration(c.Poll); err != nil || l.Poll < minPoll || l.Poll > maxPoll {
			return nil, badField("poll", `want a duration from %v to %v, such as "2s", not %.40q`, minPoll, maxPoll, c.Poll)
		}
	}
	if c.Pin != "" {
		var ok bool
		if l.Pin, ok = parsePin(c.Pin); !ok {
			return nil, badField("pin", "want a checkpoint's size (at least 1), a space, and its root in base64, not %.80q", c.Pin)
		}
	}
	if err := l.addKeys(); err != nil {
		return nil, err
	}
	if l.API == APIRFC6962 && !l.hasKeyOf(typeRFC6962) {
		return nil, badField("api", "%q needs the key of a CT log: ECDSA or RSA in DER, not Ed25519 or a key for notes", l.API)
	}
	if l.API == APISigsum && !l.hasKeyOf(typeEd25519) {
		return nil, badField("api", "%q needs an Ed25519 key", l.API)
	}
	return l, nil
}

func parsePin(text string) (Tree, bool) {
	size, root, _ := strings.Cut(text, " ")
	n, sizeErr := strconv.ParseInt(size, 10, 64)
	hash, rootErr := tlog.ParseHash(root)
	return Tree{N: n, Hash: hash}, sizeErr == nil && rootErr == nil && n > 0 && n <= MaxTreeSize && text == fmt.Sprintf("%d %s", n, hash)
}

func checkConfig(c LogConfig) *fieldError {
	switch {
	case c.Origin == "":
		return badField("origin", "missing")
	case !isPrintable(c.Origin) || len(c.Origin) > maxOriginLen || c.Origin != strings.TrimSpace(c.Origin) ||
		strings.HasPrefix(c.Origin, signaturePrefix):
		return badField("origin", "must be one printable line of at most %d bytes, with no space around it or em dash before it", maxOriginLen)
	case c.Key == "" && len(c.Keys) == 0:
		return badField("key", "missing")
	case len(c.Keys) > maxKeysPerLog:
		return badField("keys", "at most %d are allowed", maxKeysPerLog)
	case !slices.Contains(apis, c.API):
		return badField("api", "want one of %s, not %.40q", strings.Join(apis, ", "), c.API)
	case c.HeadsPerHour < 1 || c.HeadsPerHour > MaxHeadsPerHour:
		return badField("heads_per_hour", "must be from 1 to %d, not %d", MaxHeadsPerHour, c.HeadsPerHour)
	case c.MinIndex < 0 || c.MinIndex > MaxTreeSize:
		return badField("min_index", "must be from 0 to 2^62-1, not %d", c.MinIndex)
	}
	return checkURLs(c)
}

func checkURLs(c LogConfig) *fieldError {
	const want = "want an http:// or https:// address with a host, and no password, query or fragment"
	switch {
	case c.URL != "" && !isWebURL(c.URL):
		return badField("url", want)
	case c.URL == "" && len(c.URLs) > 0:
		return badField("urls", "these are further addresses; give the first as url")
	case len(c.URLs) > maxFurtherURLs:
		return badField("urls", "at most %d are allowed", maxFurtherURLs)
	}
	seen := []string{strings.TrimSuffix(c.URL, "/")}
	for i, further := range c.URLs {
		switch further = strings.TrimSuffix(further, "/"); {
		case !isWebURL(further):
			return badField("urls", "address %d: "+want, i+1)
		case slices.Contains(seen, further):
			return badField("urls", "%.80q is listed twice", further)
		}
		seen = append(seen, further)
	}
	return nil
}

func (l *Log) addKeys() *fieldError {
	var others []*key
	for i, text := range append([]string{l.config.Key}, l.config.Keys...) {
		field := "keys"
		if i == 0 {
			if field = "key"; text == "" {
				continue
			}
		}
		usual, other, err := parseLogKey(l, strings.TrimSpace(text))
		if err == nil {
			err = l.addKey(usual)
		}
		if err != nil {
			return &fieldError{field, err}
		}
		if other != nil {
			others = append(others, other)
		}
	}
	for _, k := range others {
		_ = l.addKey(k) // It may be listed in its own right.
	}
	slices.SortFunc(l.keys, compareKeys)
	return nil
}

func (l *Log) hasKeyOf(kind byte) bool {
	return slices.ContainsFunc(l.keys, func(k *key) bool { return k.kind == kind })
}

func (l *Log) addKey(k *key) error {
	if slices.ContainsFunc(l.keys, func(o *key) bool { return o.name == k.name && o.id == k.id }) {
		return errors.New("the same key is listed twice")
	}
	if k.kind == typeMLDSA && len(l.Origin) > maxMLDSAName {
		return fmt.Errorf("ML-DSA-44 signs only origins of at most %d bytes", maxMLDSAName)
	}
	l.keys = append(l.keys, k)
	return nil
}

func isPrintable(s string) bool {
	return s != "" && utf8.ValidString(s) && !strings.ContainsFunc(s, func(r rune) bool { return !unicode.IsPrint(r) })
}

func isWebURL(s string) bool {
	u, err := url.Parse(s)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Hostname() != "" &&
		u.User == nil && !strings.ContainsAny(s, "?# ")
}

// CTLogIDs returns the log_id of each RFC 6962 key. No other log may have such a key.
func (l *Log) CTLogIDs() (ids [][32]byte) {
	for _, k := range l.keys {
		if k.kind == typeRFC6962 {
			ids = append(ids, k.ctLogID)
		}
	}
	return ids
}
