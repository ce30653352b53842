// Package simlog simulates a transparency log, honest or not, for tests, the
// demo and the rig. It shares no code with the product.
//
// A Log is a pure function of its Config and the time. Processes with the same
// Config agree on the key, on the root at every size and on the head at every
// moment, past or future, without talking to each other. Nothing runs in the
// background and nothing grows with the tree, so a log of 10^9 entries is as
// cheap as a small one, and all of it works under testing/synctest.
//
//	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1e9, Rate: 115})
//	server := httptest.NewServer(log)          // or log.Transport("relay-1")
//	current := log.Head().Note                 // what the log serves now
//	old := log.HeadAt(lastMonth).Note          // what it served then
//	victim := log.Fork("victim", 1e9-5).Sign(1e9).Note
//	log.Set(simlog.Dark)
//
// The methods of the honest Branch are promoted to the Log. All methods are
// safe for concurrent use.
package simlog

import (
	"cmp"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// API says how a log signs and what it serves.
type API string

// Tiles, SumDB and Sigsum logs sign with Ed25519, and CT logs and Rekor with ECDSA.
const (
	Tiles    API = "tiles"
	SumDB    API = "sumdb"
	RFC6962  API = "rfc6962"
	StaticCT API = "static-ct"
	Rekor    API = "rekor" // v1, whose origins are "host - tree ID"
	Sigsum   API = "sigsum"
	MLDSA    API = "ml-dsa" // tiles, with heads that are ML-DSA-44 cosignatures
)

// APIs lists them all.
func APIs() []API { return []API{Tiles, StaticCT, SumDB, RFC6962, Rekor, Sigsum, MLDSA} }

// Config describes a log. Only Origin is required.
type Config struct {
	Origin string
	Seed   uint64
	API    API // default Tiles

	// The log has Size entries at Epoch and gains Rate entries a second, before
	// Epoch as well as after. Epoch defaults to the time of New, so set it when
	// several processes have to agree.
	Size  int64
	Epoch time.Time
	Rate  float64

	// Interval is the time between heads, counted from Epoch. It defaults to a
	// second if Rate is set. With neither, only Grow and Publish make new heads.
	Interval time.Duration

	// Timestamped adds a "Timestamp: <Unix nanoseconds>" line to Ed25519 heads.
	Timestamped bool
	// KeyOf names the origin whose key this log shares, as a new shard does.
	KeyOf string
	// Quota is the rate, and the burst, that the quota quirks allow; default 10.
	Quota int
	// KeepRequests is how many requests Requests remembers; default 10,000.
	KeepRequests int
}

// Log is a simulated log and its HTTP server.
type Log struct {
	*Branch // the honest history

	config Config
	signer signer
	cycle  *cycle

	mu        sync.Mutex
	appended  int64    // entries added by hand
	published []manual // heads signed by hand, oldest first
	frozenAt  time.Time
	quirks    map[Quirk]bool
	tileLimit int64 // the size when FrozenTiles began
	lastProof []Hash
	branches  map[string]*Branch
	shown     map[string]*Branch       // by requester; "" is everyone else
	quotas    map[string]*rate.Limiter // by requester
	served    uint64
	requests  []Request
}

// manual is one call of Publish.
type manual struct {
	at       time.Time
	appended int64
}

// New returns the log that config describes.
func New(config Config) *Log {
	if config.API == "" {
		config.API = Tiles
	}
	if config.Epoch.IsZero() {
		config.Epoch = time.Now()
	}
	config.Epoch = config.Epoch.Round(0) // other processes have only the wall clock
	if config.Interval == 0 && config.Rate > 0 {
		config.Interval = time.Second
	}
	if config.KeyOf == "" {
		config.KeyOf = config.Origin
	}
	if config.KeepRequests == 0 {
		config.KeepRequests = 10_000
	}
	config.Quota = cmp.Or(config.Quota, 10)
	l := &Log{
		config:   config,
		signer:   newSigner(config),
		cycle:    cycleOf(derive("entries", config.Origin, config.Seed)),
		branches: map[string]*Branch{},
		quotas:   map[string]*rate.Limiter{},
		shown:    map[string]*Branch{},
	}
	l.Branch = &Branch{log: l, forkAt: math.MaxInt64}
	return l
}

// Config returns the configuration with its defaults filled in.
func (l *Log) Config() Config { return l.config }

// Origin returns the first line of the log's checkpoints.
func (l *Log) Origin() string { return l.config.Origin }

// Key returns the public key as a logs file spells it.
func (l *Log) Key() string { return l.signer.publicKey() }

// API returns the API as a logs file spells it.
func (l *Log) API() string {
	if l.config.API == StaticCT || l.config.API == MLDSA {
		return string(Tiles)
	}
	return string(l.config.API)
}

// TOML returns the log's entry in a logs file. Zero arguments are left out.
func (l *Log) TOML(url string, headsPerHour int) string {
	entry := fmt.Sprintf("[[log]]\norigin = %q\nkey = %q\napi = %q\n", l.Origin(), l.Key(), l.API())
	if url != "" {
		entry += fmt.Sprintf("url = %q\n", url)
	}
	if headsPerHour > 0 {
		entry += fmt.Sprintf("heads_per_hour = %d\n", headsPerHour)
	}
	return entry
}

// Append adds n entries that no head covers until the next Publish.
func (l *Log) Append(n int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.appended += n
}

// Publish signs the whole tree now and serves that head.
func (l *Log) Publish() Head {
	l.mu.Lock()
	l.published = append(l.published, manual{time.Now().Round(0), l.appended})
	l.mu.Unlock()
	return l.Head()
}

// Grow appends n entries and publishes them.
func (l *Log) Grow(n int64) Head {
	l.Append(n)
	return l.Publish()
}

// SizeAt returns the size of the head that the log serves at t.
func (l *Log) SizeAt(t time.Time) int64 {
	size, _ := l.signedBy(t)
	return size
}

// Size returns the size of the head that the log serves now.
func (l *Log) Size() int64 { return l.SizeAt(time.Now()) }

// signedBy returns the size and the time of the last head signed by t.
func (l *Log) signedBy(t time.Time) (size int64, signed time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.frozenAt.IsZero() && t.After(l.frozenAt) {
		t = l.frozenAt
	}
	signed = l.config.Epoch
	if interval := l.config.Interval; interval > 0 {
		if signed = signed.Add(t.Sub(signed).Truncate(interval)); signed.After(t) {
			signed = signed.Add(-interval)
		}
	}
	var byHand manual
	for i := len(l.published) - 1; i >= 0 && byHand.at.IsZero(); i-- {
		if !l.published[i].at.After(t) {
			byHand = l.published[i]
		}
	}
	if byHand.at.After(signed) {
		signed = byHand.at
	}
	grown := int64(math.Floor(l.config.Rate * signed.Sub(l.config.Epoch).Seconds()))
	return max(0, l.config.Size+grown+byHand.appended), signed
}
