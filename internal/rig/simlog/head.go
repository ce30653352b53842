package simlog

import (
	"encoding/base64"
	"fmt"
	"slices"
	"time"
)

// Head is a signed tree head.
type Head struct {
	Size int64
	Root Hash
	Time time.Time // when it was signed; only CT and Timestamped logs say so in Note
	Note []byte    // the checkpoint with its signature; do not modify
}

// Sign returns a head of any size, dated like the log's current head. The log
// does not serve it. CT and ML-DSA logs sign no extension lines, so theirs are dropped.
func (b *Branch) Sign(size int64, extensions ...string) Head {
	_, signed := b.log.signedBy(time.Now())
	return b.SignAt(size, signed, extensions...)
}

// SignAt is like Sign, with the given date.
func (b *Branch) SignAt(size int64, at time.Time, extensions ...string) Head {
	return b.log.sign(Head{Size: size, Root: b.Root(size), Time: at}, extensions, 0)
}

// SignRoot signs a root that need not belong to any branch, so that no proof
// for it exists.
func (l *Log) SignRoot(size int64, root Hash, at time.Time) Head {
	return l.sign(Head{Size: size, Root: root, Time: at}, nil, 0)
}

// sign fills in h.Note. Each variant gives other signature bytes.
func (l *Log) sign(h Head, extensions []string, variant uint64) Head {
	text := fmt.Appendf(nil, "%s\n%d\n%s\n", l.config.Origin, h.Size, h.Root)
	if l.signsText() {
		if l.config.Timestamped {
			text = fmt.Appendf(text, "%s\n", timestampLine(h.Time))
		}
		for _, line := range extensions {
			text = fmt.Appendf(text, "%s\n", line)
		}
	}
	h.Note = slices.Concat(text, []byte("\n"), l.signer.signatureLine(h, text, variant))
	return h
}

func (l *Log) isCT() bool { return l.config.API == RFC6962 || l.config.API == StaticCT }

func (l *Log) signsText() bool { return !l.isCT() && l.config.API != MLDSA }

func timestampLine(t time.Time) string { return fmt.Sprintf("Timestamp: %d", t.UnixNano()) }

func signatureLine(name string, signature ...[]byte) []byte {
	return fmt.Appendf(nil, "— %s %s\n", name, base64.StdEncoding.EncodeToString(slices.Concat(signature...)))
}

// TagKind is a way to make a head recognisable.
type TagKind string

// The first four kinds make a new head. The last two make a new copy of the
// same head.
const (
	TagSize          TagKind = "size"           // n entries more than the base
	TagBackdated     TagKind = "backdated"      // n entries fewer
	TagTimestamp     TagKind = "timestamp"      // signed n milliseconds later
	TagExtension     TagKind = "extension"      // a line "Tag: n"; CT logs use the timestamp
	TagSignature     TagKind = "signature"      // other valid signature bytes
	TagSignatureLine TagKind = "signature-line" // one more line, by an unknown key
)

// Tag returns the n-th variation, n >= 1, of base, which is a head of this
// branch. It is consistent with base. An unknown kind panics.
func (b *Branch) Tag(kind TagKind, base Head, n int64) Head {
	l := b.log
	if kind == TagExtension && !l.signsText() {
		kind = TagTimestamp
	}
	switch kind {
	case TagSize:
		return b.SignAt(base.Size+n, base.Time)
	case TagBackdated:
		return b.SignAt(max(1, base.Size-n), base.Time)
	case TagTimestamp:
		step := time.Millisecond
		if l.config.API == MLDSA {
			step = time.Second // It signs no finer time.
		}
		base.Time = base.Time.Add(time.Duration(n) * step)
		if l.config.Timestamped {
			return l.sign(base, nil, 0)
		}
		return l.sign(base, []string{timestampLine(base.Time)}, 0)
	case TagExtension:
		return l.sign(base, []string{fmt.Sprintf("Tag: %d", n)}, 0)
	case TagSignature:
		return l.sign(base, nil, uint64(n))
	case TagSignatureLine:
		noise := derive("line", l.config.Origin, uint64(n))
		base.Note = slices.Concat(base.Note, signatureLine(keyName(l.config), noise[:4], noise[:], noise[:]))
		return base
	}
	panic(fmt.Sprintf("simlog: unknown kind of tag %q", kind))
}
