package head

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Logs is an immutable set of known logs. It is safe for concurrent use.
type Logs struct {
	all       []*Log
	byOrigin  map[string]*Log
	byID      map[LogID]*Log
	byCTLogID map[[32]byte]*Log
	outsized  bool
	ed25519   Ed25519Verifier
	ecdsa     ECDSAVerifier
}

// NewLogs checks the configurations and parses their keys.
func NewLogs(configs []LogConfig) (*Logs, error) {
	ls := emptyLogs()
	for i, c := range configs {
		if err := ls.add(c); err != nil {
			return nil, fmt.Errorf("log %d (%.80q): %w", i+1, c.Origin, err)
		}
	}
	return ls, nil
}

// WithVerifier returns the same logs, with v in place of crypto/ed25519. Package
// evidence checks the heads that it is given again, with [Head.Confirm].
func (ls *Logs) WithVerifier(v Ed25519Verifier) *Logs { return ls.WithVerifiers(v, nil) }

// WithVerifiers is like [Logs.WithVerifier], and also replaces crypto/ecdsa. Either may be nil.
func (ls *Logs) WithVerifiers(ed25519 Ed25519Verifier, ecdsa ECDSAVerifier) *Logs {
	return ls.WithVerifiersFor(ls.all, ed25519, ecdsa)
}

// WithVerifiersFor is like [Logs.WithVerifiers] for some of the logs. The others use the standard library.
func (ls *Logs) WithVerifiersFor(some []*Log, ed25519 Ed25519Verifier, ecdsa ECDSAVerifier) *Logs {
	again := emptyLogs()
	again.outsized = ls.outsized
	for _, l := range ls.all {
		again.ed25519, again.ecdsa = nil, nil
		if slices.Contains(some, l) {
			again.ed25519, again.ecdsa = ed25519, ecdsa
		}
		_ = again.add(l.config) // It has passed before.
	}
	return again
}

// With returns the same logs, and those of more that are valid and not yet listed. These use crypto/ed25519.
func (ls *Logs) With(more []LogConfig) *Logs {
	wider := &Logs{all: ls.All(), byOrigin: maps.Clone(ls.byOrigin), byID: maps.Clone(ls.byID), byCTLogID: maps.Clone(ls.byCTLogID), outsized: ls.outsized}
	for _, c := range more {
		_ = wider.add(c)
	}
	return wider
}

// Confirm checks h's signatures with Go's standard library, unless that has opened
// it. It can fail only if a verifier given to [Logs.WithVerifiers] is wrong.
func (h Head) Confirm() error {
	if h.IsZero() {
		return errors.New("no head")
	}
	if !slices.ContainsFunc(h.v.log.keys, func(k *key) bool { return k.isQuick }) {
		return nil
	}
	standard := emptyLogs().WithOutsized()
	_ = standard.add(h.v.log.config) // It has passed before.
	again, err := standard.Open(h.Bytes())
	if err == nil && again.ID() != h.ID() {
		return h.v.key.badSignature()
	}
	return err
}

// WithOutsized returns the same logs, with room for heads of up to [MaxLongSize] and trees of
// any size. No relay takes such a head, but it can be part of evidence, which auditors take.
func (ls *Logs) WithOutsized() *Logs {
	roomy := *ls
	roomy.outsized = true
	return &roomy
}

func (ls *Logs) maxSize() int {
	if ls.outsized {
		return MaxLongSize
	}
	return MaxSize
}

func emptyLogs() *Logs {
	return &Logs{byOrigin: map[string]*Log{}, byID: map[LogID]*Log{}, byCTLogID: map[[32]byte]*Log{}}
}

func (ls *Logs) add(c LogConfig) *fieldError {
	l, err := newLog(c)
	if err != nil {
		return err
	}
	if other := ls.byID[l.id]; other != nil && other.Origin == SumDBOrigin {
		return badField("origin", "%q is already listed; all checksum databases share that origin, so a network can follow only one of them", other.Origin)
	} else if other != nil {
		return badField("origin", "%q is already listed; if this is the same log, give its further keys in keys = [...]", other.Origin)
	}
	for _, k := range l.keys {
		if e, ok := k.scheme.(*ed25519Scheme); ok && k.kind == typeEd25519 && ls.ed25519 != nil {
			e.quick, k.isQuick = ls.ed25519(e.public), true
		}
		if e, ok := k.scheme.(ecdsaScheme); ok && ls.ecdsa != nil {
			k.scheme, k.isQuick = ecdsaScheme{e.key, ls.ecdsa(e.key)}, true
		}
		if k.kind != typeRFC6962 {
			continue
		}
		if other := ls.byCTLogID[k.ctLogID]; other != nil {
			return badField("key", "%q has the same RFC 6962 key; such signatures leave out the origin, "+
				"so anyone could pass off one log's head as a fork of the other", other.Origin)
		}
		ls.byCTLogID[k.ctLogID] = l
	}
	ls.all = append(ls.all, l)
	ls.byOrigin[l.Origin], ls.byID[l.id] = l, l
	return nil
}

// All returns the logs in the order of their configuration. The caller must not modify the slice.
func (ls *Logs) All() []*Log { return slices.Clip(ls.all) }

// Configs returns what [NewLogs] needs to build the set again.
func (ls *Logs) Configs() []LogConfig {
	configs := make([]LogConfig, len(ls.all))
	for i, l := range ls.all {
		configs[i] = l.Config()
	}
	return configs
}

// ByOrigin finds a log by the first line of its checkpoints.
func (ls *Logs) ByOrigin(origin string) (*Log, bool) {
	l, ok := ls.byOrigin[origin]
	return l, ok
}

// ByID finds a log by its short name.
func (ls *Logs) ByID(id LogID) (*Log, bool) {
	l, ok := ls.byID[id]
	return l, ok
}
