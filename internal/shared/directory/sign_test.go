package directory

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestOpenForgivesWhatEditorsDo(t *testing.T) {
	d := mustSign(t, specOf(3, 1))
	clean := string(d.Bytes())
	for name, text := range map[string]string{
		"CRLF and BOM":    "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"blank lines":     "\n" + strings.ReplaceAll(clean, "\n", " \n\n"),
		"no blank lines":  strings.ReplaceAll(clean, "\n\n", "\n"),
		"no last newline": strings.TrimSpace(clean),
	} {
		got, err := Open([]byte(text), keeperPublic)
		if err != nil || string(got.Bytes()) != clean || !reflect.DeepEqual(got.Spec(), d.Spec()) {
			t.Errorf("%s: not the same directory (%v)", name, err)
		}
	}
}

func TestOpenRefusesEveryOtherChange(t *testing.T) {
	d := mustSign(t, specOf(3, 0))
	for i := range d.Bytes() {
		changed := bytes.Clone(d.Bytes())
		changed[i] ^= 0x40
		if got, err := Open(changed, keeperPublic); err == nil && !bytes.Equal(got.Bytes(), d.Bytes()) {
			t.Fatalf("accepted a change of byte %d", i)
		}
	}
	source, _ := d.Spec().Source()
	stranger, _ := keyOf("stranger")
	if _, err := Open(source, keeperPublic); !errors.Is(err, ErrUnsigned) {
		t.Errorf("unsigned: %v", err)
	}
	if _, err := Open(d.Bytes(), stranger); !errors.Is(err, ErrBadSignature) {
		t.Errorf("another keeper: %v", err)
	}
	if _, err := Open(make([]byte, MaxSize+1), keeperPublic); !errors.Is(err, ErrTooLarge) {
		t.Errorf("too large: %v", err)
	}
}

func TestSourceErrorsNameTheLine(t *testing.T) {
	spec := specOf(3, 1)
	spec.Quorum, spec.Timing = 1, Timing{Lease: 30 * time.Second}
	source, _ := spec.Source()
	key := func(i int) string { return FormatKey(spec.Nodes[i].Key) }
	for _, c := range []struct{ old, bad, cause string }{
		{"version = 1", "version = 2", "reads version 1"},
		{"quorum = 1", "quorum = 2", "not possible with 1 auditors"},
		{"quorum = 1", "qorum = 1", "unknown field"},
		{"lease = '30s'", "lease = '1s'", "two ticks"},
		{"lease = '30s'", "lease = '30'", "not a duration"},
		{"lease = '30s'", "lease = '2d'", "not between"},
		{"lease = '30s'", "leash = '30s'", "unknown field"},
		{"'relay-1'", "'Relay 1'", "lower-case"},
		{"'relay-1'", "'relay-0'", "same name"},
		{key(2), key(1), "same key as the earlier entry relay-1"},
		{key(2), "AAAA", "32 bytes"},
		{"'auditor'", "'witness'", "neither"},
		{"relay-2.example:7001", "relay-1.example:7001", "same addr"},
		{"relay-2.example:7001", "0.0.0.0:7001", "host:port"},
		{"https://relay-2.example", "javascript:alert(1)", "http or https"},
		{"\n[[node]]\nname = 'relay-0'", "[[log]]\norigin = 'keyless'\n[[node]]\nname = 'relay-0'", "key"},
	} {
		before, after, found := strings.Cut(string(source), c.old)
		where := fmt.Sprintf("directory.toml:%d: ", 1+strings.Count(before, "\n"))
		_, err := ParseSource("directory.toml", []byte(before+c.bad+after))
		if !found || err == nil || !strings.HasPrefix(err.Error(), where) || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%q: got %v, want %s...%s", c.bad, err, where, c.cause)
		}
	}
	if _, err := Sign(specOf(2, 5), keeperKey); err == nil || !strings.Contains(err.Error(), "at least 3 relays") {
		t.Errorf("two relays: %v", err)
	}
}

func editionOf(t *testing.T, serial uint64) *Directory {
	spec := specOf(3, 0)
	spec.Serial = serial
	return mustSign(t, spec)
}

func TestLiveOnlyMovesForward(t *testing.T) {
	var saved []byte
	live := NewLive(editionOf(t, 1), func(data []byte) error { saved = data; return nil })
	changed := live.Changed()
	var offers sync.WaitGroup
	for serial := range uint64(20) {
		signed := editionOf(t, serial+1).Bytes()
		offers.Go(func() {
			if err := live.Offer(signed); err != nil && !errors.Is(err, ErrNotNewer) {
				t.Error(err)
			}
		})
	}
	offers.Wait()
	<-changed
	if live.Get().Serial() != 20 || !bytes.Equal(saved, live.Get().Bytes()) {
		t.Fatalf("at serial %d, having saved:\n%s", live.Get().Serial(), saved)
	}
	rival := specOf(4, 0)
	rival.Serial = 20
	if err := live.Offer(mustSign(t, rival).Bytes()); !errors.Is(err, ErrNotNewer) {
		t.Errorf("other content under the same serial: %v", err)
	}
}

func TestLiveKeepsWhatItCannotReplaceOnDisk(t *testing.T) {
	full := errors.New("disk full")
	live := NewLive(editionOf(t, 1), func([]byte) error { return full })
	if err := live.Offer(editionOf(t, 2).Bytes()); !errors.Is(err, full) || live.Get().Serial() != 1 {
		t.Errorf("got %v at serial %d", err, live.Get().Serial())
	}
}

func FuzzSource(f *testing.F) {
	source, _ := mustSign(f, specOf(3, 1)).Spec().Source()
	f.Add(source)
	f.Fuzz(func(t *testing.T, data []byte) {
		spec, err := ParseSource("source", data)
		if err != nil {
			return
		}
		got, want := mustSign(t, spec).Spec(), spec.withDefaults(keeperPublic)
		if !reflect.DeepEqual(got.Nodes, want.Nodes) || got.Timing != want.Timing || got.Salt != want.Salt {
			t.Errorf("signed %+v, want %+v", got, want)
		}
	})
}

func FuzzOpen(f *testing.F) {
	signed := mustSign(f, specOf(3, 1)).Bytes()
	f.Add(signed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if d, err := Open(data, keeperPublic); err == nil && !bytes.Equal(d.Bytes(), signed) {
			t.Errorf("opened a directory that was never signed:\n%s", d.Bytes())
		}
	})
}
