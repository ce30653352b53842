package clients

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// keySet has a bit for each of the log's two keys.
type keySet int

var logKeys = []*headtest.Signer{signer, headtest.NewSigner("next")}

// modelSize is that of the public head, and of the only forked one.
const modelSize = 20

func signedWith(keys keySet, tree head.Tree) string {
	text := string(signer.Head(tree).Text())
	note := text + "\n"
	for i, key := range logKeys {
		if keys>>i&1 == 1 {
			note += string(key.SignText(text))[len(text)+1:]
		}
	}
	return note
}

// An era is an edition of the directory, and an honest relay that has it. With no keys, the log is not listed.
type era struct {
	keys       keySet
	distrusted bool
	url        string
}

func (e era) relay(keeper ed25519.PrivateKey, serial uint64, signedAt time.Time) http.HandlerFunc {
	spec := directory.Spec{Serial: serial, Logs: []head.LogConfig{headtest.NewSigner("other.example").Config()}}
	log := head.LogConfig{Origin: signer.Config().Origin, Distrusted: e.distrusted}
	for i, key := range logKeys {
		if e.keys>>i&1 == 1 {
			log.Keys = append(log.Keys, key.Config().Key)
		}
	}
	if e.keys != 0 {
		log.Key, log.Keys = log.Keys[0], log.Keys[1:]
		spec.Logs = append(spec.Logs, log)
	}
	spec.Nodes = []directory.Node{{Name: "auditor", Role: directory.Auditor, Key: nodedir.Public(scriptedAuditor), Addr: "auditor:1"}}
	for _, name := range []string{"a", "b", "c"} {
		spec.Nodes = append(spec.Nodes, directory.Node{Name: name, Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: name + ":1"})
	}
	d, public := must.Get(directory.SignAt(spec, keeper, signedAt)), signer.Head(history.Tree(modelSize))
	pollen := signedWith(3, public.Tree()) + string(head.NewCosigner("auditor", scriptedAuditor).Cosign(public, signedAt))
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		switch {
		case r.URL.Path == api.PollinatePath:
			answer := api.Answer{Pollen: []string{pollen}}
			for raw := range head.Split(must.Get(io.ReadAll(r.Body))) {
				said := api.Result{Status: api.Durable}
				// Any line beside the canonical form could be a mark.
				if h, err := d.Logs().Open(raw); err != nil || string(h.Bytes()) != string(raw) {
					said.Status = api.Refused
				} else if h.Size() < modelSize {
					said.Proof = history.Proof(h.Size(), modelSize)
				}
				answer.Heads = append(answer.Heads, said)
			}
			w.Write(must.Get(json.Marshal(answer)))
		case r.URL.Path == "/v1/forks":
			w.Write(must.Get(json.Marshal(api.Forks{})))
		case d.IsNewsTo(r.URL.Query()):
			w.Write(d.Short())
		default:
			w.WriteHeader(http.StatusNoContent)
		}
	}
}

// model is what a client must report, by the rules of docs/client.md.
type model struct {
	era            era
	held           map[int64]keySet // by size
	told           map[int64]bool   // that the head is set aside
	untoldDistrust bool
	used, conflict bool
}

func (m *model) enter(e era) {
	m.untoldDistrust = e.distrusted && (m.untoldDistrust || m.used && !m.era.distrusted)
	m.era = e
	maps.DeleteFunc(m.told, func(size int64, _ bool) bool { return m.held[size]&e.keys != 0 })
}

func (m *model) add(size int64, keys keySet, network era) string {
	if m.era.keys&keys == 0 {
		m.enter(network)
	}
	if m.era.keys&keys == 0 {
		return "failed"
	}
	m.held[size] |= keys
	m.used, m.told[size] = true, false
	switch {
	case m.conflict && size == modelSize:
		return "conflict"
	case m.conflict:
		return "forked"
	case m.era.distrusted:
		return "distrusted"
	}
	return "ok"
}

func (m *model) round(network era, offline bool) string {
	aside := false
	if !offline {
		m.enter(network)
	}
	for size, keys := range m.held {
		switch {
		case keys&m.era.keys == 0:
			aside = aside || !m.told[size]
		case offline:
		case size == modelSize:
			m.conflict = true
		default:
			delete(m.held, size)
		}
	}
	switch {
	case m.conflict:
		return "conflict"
	case m.untoldDistrust:
		m.untoldDistrust = false
		return "distrusted"
	case aside:
		for size, keys := range m.held {
			m.told[size] = keys&m.era.keys == 0
		}
		return "set aside"
	case offline:
		return "failed"
	}
	return "ok"
}

// A step is one run of a program. It adds a note or a file, or else runs a round.
type step struct {
	Options struct {
		Keeper    string   `json:"keeper"`
		Directory string   `json:"directory"`
		Relays    []string `json:"relays"`
	} `json:"options"`
	Note string `json:"note"`
	File string `json:"file"`

	told, want string
}

func newStory(seed uint64, server *http.ServeMux, url string) (steps []step) {
	random, keeper, m := rand.New(rand.NewPCG(seed, 0)), nodedir.NewKey(), model{held: map[int64]keySet{}, told: map[int64]bool{}}
	var network era
	serial, told := uint64(1), fmt.Sprint("seed ", seed)
	for i := range int64(10) {
		if i == 0 || random.IntN(3) == 0 {
			prefix := fmt.Sprintf("/%d/%d", seed, i)
			network = era{keys: []keySet{0, 1, 1, 1, 2, 2, 2, 3}[random.IntN(8)], url: url + prefix}
			network.distrusted = network.keys != 0 && random.IntN(4) == 0
			serial += min(1, random.Uint64N(4)) // Some editions share a serial.
			server.Handle(prefix+"/", http.StripPrefix(prefix, network.relay(keeper, serial, time.Unix(1e9, i*25e7))))
			told += fmt.Sprintf("; edition %d (keys %02b, distrusted %t)", serial, network.keys, network.distrusted)
		}
		var s step
		s.Options.Keeper, s.Options.Directory = directory.FormatKey(nodedir.Public(keeper)), network.url
		if random.IntN(2) == 0 {
			tree, keys := history.Tree(1+i), []keySet{1, 2, 3, 3}[random.IntN(4)]
			if random.IntN(6) == 0 {
				tree = history.Fork(3, modelSize, "fork").Tree(modelSize)
			}
			s.Note, s.want = signedWith(keys, tree), m.add(tree.N, keys, network)
			if random.IntN(2) == 0 {
				s.Note, s.File = "", string(must.Get(json.Marshal([]string{s.Note})))
			}
			told += fmt.Sprintf("; add %d (keys %02b)", tree.N, keys)
		} else {
			offline := m.era.url != "" && random.IntN(6) == 0
			if offline {
				s.Options.Directory = url + "/offline"
			}
			s.want, told = m.round(network, offline), told+fmt.Sprintf("; round (offline %t)", offline)
		}
		s.Options.Relays, s.told = []string{s.Options.Directory}, told
		steps = append(steps, s)
	}
	return steps
}

// inGo adds a head only if it opens without an error, as a plain program would.
func (s step) inGo(t *testing.T, stateFile string) string {
	c := must.Get(client.Open(client.Config{Keeper: s.Options.Keeper, Directory: s.Options.Directory, Relays: client.Relays{URLs: s.Options.Relays}, StateFile: stateFile}))
	defer c.Close()
	var err error
	switch {
	case s.Note != "":
		var h head.Head
		if h, err = c.OpenHeld(t.Context(), []byte(s.Note)); err == nil {
			err = c.Add(h)
		}
	case s.File != "":
		_, err = c.AddFile(t.Context(), []byte(s.File))
	default:
		_, err = c.Pollinate(t.Context())
	}
	switch {
	case errors.Is(err, client.ErrConflict):
		return "conflict"
	case errors.Is(err, client.ErrForked):
		return "forked"
	case errors.Is(err, client.ErrDistrusted):
		return "distrusted"
	case errors.Is(err, client.ErrSetAside):
		return "set aside"
	case err != nil:
		return "failed"
	}
	return "ok"
}

func TestBothClientsReportWhatTheModelSays(t *testing.T) {
	relays := http.NewServeMux()
	server := httptest.NewServer(relays)
	defer server.Close()
	var stories [][]step
	for seed := range uint64(40) {
		stories = append(stories, newStory(seed, relays, server.URL))
	}
	check := func(t *testing.T, got []string) {
		for _, story := range stories {
			for i, s := range story {
				if got[i] != s.want {
					t.Errorf("%s: got %q, want %q", s.told, got[i], s.want)
					break
				}
			}
			got = got[len(story):]
		}
	}
	t.Run("go", func(t *testing.T) {
		var got []string
		for _, story := range stories {
			stateFile := filepath.Join(t.TempDir(), "state")
			for _, s := range story {
				got = append(got, s.inGo(t, stateFile))
			}
		}
		check(t, got)
	})
	inEachEngine(t, func(t *testing.T, js engine) { check(t, call[[]string](t, js, "modelled", stories)) })
}
