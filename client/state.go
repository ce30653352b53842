package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/safefile"
	"keelstone.example/treepollen/internal/machine/strictjson"
)

// stateVersion 1 lacks the last round's relay and the keys of evidence, and uses the log of every head.
const stateVersion = 2

// state is all that a client knows, verified.
type state struct {
	network
	rounds uint64
	first  string // the relay at which the last round started
	held   []Held
	used   []string // the origins of all heads ever given to Add, sorted
	forks  []Fork
	public []string // the sides of those forks that were proven, by treeName
	untold []string // logs that have become distrusted, until a round has said so

	// What the known keys do not verify is kept as it was stored.
	headsAside []storedHead
	forksAside []storedFork
}

func (s state) clone() state {
	s.held, s.used, s.forks = slices.Clone(s.held), slices.Clone(s.used), slices.Clone(s.forks)
	s.headsAside = slices.Clone(s.headsAside)
	return s
}

// storedState has no time in it, which would make the file a history of look-ups.
type storedState struct {
	Version   int             `json:"version"`
	Rounds    uint64          `json:"rounds"`
	First     string          `json:"first,omitempty"`
	Heads     []storedHead    `json:"heads"`
	Logs      []string        `json:"logs,omitempty"`
	Forks     []storedFork    `json:"forks,omitempty"`
	Public    []string        `json:"public,omitempty"`
	Untold    []string        `json:"untold,omitempty"`
	Directory storedDirectory `json:"directory,omitzero"`
}

type storedHead struct {
	Checkpoint string `json:"checkpoint"`
	Rounds     int    `json:"rounds"`
	Told       bool   `json:"told,omitempty"` // a round has reported that it is set aside
}

type storedFork struct {
	Own      string          `json:"own,omitempty"` // a checkpoint
	Evidence json.RawMessage `json:"evidence"`
	// Log has the keys that verified the evidence, so that no later directory can take it back.
	Log head.LogConfig `json:"log,omitzero"`
}

func (stored storedFork) verify(known *head.Logs) (Fork, error) {
	then, err := head.NewLogs([]head.LogConfig{stored.Log})
	if err != nil {
		then = known
	}
	// A head that is still held must have the same identity here.
	own, err := known.Open([]byte(stored.Own))
	if err != nil {
		own, _ = then.Open([]byte(stored.Own))
	}
	e, err := evidence.Parse(then, stored.Evidence)
	return Fork{Evidence: e, Own: own}, err
}

func (stored storedFork) origin() (origin string) {
	_ = strictjson.Members(stored.Evidence, map[string]any{"origin": &origin}) // It may be damaged.
	return cmp.Or(stored.Log.Origin, origin)
}

// restore verifies everything in stored again.
func (config Config) restore(stored storedState) (s state, err error) {
	if s.network, err = config.network(stored.Directory); err != nil {
		return state{}, err
	}
	s.rounds, s.first, s.used, s.public, s.untold = stored.Rounds, stored.First, union(stored.Logs), stored.Public, stored.Untold
	for _, entry := range stored.Heads {
		s.keep(entry)
		if origin, _, _ := strings.Cut(entry.Checkpoint, "\n"); stored.Version < stateVersion {
			s.use(origin)
		}
	}
	for _, entry := range stored.Forks {
		if fork, err := entry.verify(s.logs); err == nil {
			s.forks = append(s.forks, fork)
		} else {
			s.forksAside = append(s.forksAside, entry)
		}
	}
	return s, nil
}

func (s *state) store() (storedState, error) {
	stored := storedState{Version: stateVersion, Rounds: s.rounds, First: s.first, Heads: []storedHead{}, Logs: s.used, Public: s.public, Untold: s.untold, Directory: s.stored}
	for _, h := range s.held {
		stored.Heads = append(stored.Heads, h.stored())
	}
	for _, fork := range s.forks {
		data, err := fork.Evidence.MarshalJSON()
		if err != nil {
			return storedState{}, err
		}
		log := fork.Evidence.Heads()[0].Log().Config()
		stored.Forks = append(stored.Forks, storedFork{Own: string(fork.Own.Bytes()), Evidence: data, Log: log})
	}
	stored.Heads, stored.Forks = append(stored.Heads, s.headsAside...), append(stored.Forks, s.forksAside...)
	return stored, nil
}

type stateFile struct {
	path  string
	lock  *flock.Flock // on a file of its own, since each save replaces the state file
	saved []byte
	// released is set while other clients may use the file.
	released bool
	// unusable is why a salvaged client cannot save.
	unusable error
}

func lockStateFile(config Config) (*stateFile, error) {
	path, err := filepath.Abs(config.StateFile) // The program may change its folder.
	if err != nil {
		return nil, err
	}
	// A save replaces whatever has the name, be it a link or a device.
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s: not a plain file, so it cannot keep a client's state", path)
	}
	var wait time.Duration
	if config.ShareStateFile {
		wait = lockWaitAtOpen
	}
	f := &stateFile{path: path, lock: flock.New(path + ".lock")}
	if err := f.acquire(wait); err != nil {
		return nil, err
	}
	safefile.RemoveDrafts(path)
	return f, nil
}

func (f *stateFile) load(config Config) (s state, err error) {
	if f.saved, err = os.ReadFile(f.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return state{}, err
	}
	stored, err := parseState(f.saved)
	if err == nil {
		s, err = config.restore(stored)
	}
	if err != nil {
		return state{}, fmt.Errorf("%s: %w", f.path, err)
	}
	return s, nil
}

var errDamaged = errors.New("damaged, or not a client's state file; it may hold evidence, so move it aside to start afresh")

func parseState(data []byte) (stored storedState, err error) {
	if data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\ufeff"))); len(data) == 0 {
		return stored, nil
	}
	switch err := json.Unmarshal(data, &stored); {
	case stored.Version > stateVersion:
		return stored, fmt.Errorf("has version %d, but this program reads version %d", stored.Version, stateVersion)
	case err != nil || stored.Version < 1 || stored.Heads == nil || !stored.isAllOf(data):
		return stored, errDamaged
	}
	return stored, nil
}

// isAllOf reports whether a save would keep everything in data. Decoding passes over
// a member whose name is damaged, or comes twice.
func (stored storedState) isAllOf(data []byte) bool {
	strict := json.NewDecoder(bytes.NewReader(data))
	strict.DisallowUnknownFields()
	read := map[string]bool{}
	for _, h := range stored.Heads {
		read[h.Checkpoint] = true
	}
	for _, fork := range stored.Forks {
		read[fork.Own] = true
	}
	// The search for heads is slow, and the directory can be nearly all of the file.
	if signed, err := json.Marshal(stored.Directory.Signed); err == nil {
		data = bytes.Replace(data, signed, []byte(`""`), 1)
	}
	return strict.Decode(new(storedState)) == nil && !slices.ContainsFunc(headsIn(data), func(h storedHead) bool { return !read[h.Checkpoint] })
}

// memberText matches a string that is a member's value. The heads in evidence, which may be a relay's, are not.
var memberText = regexp.MustCompile(`[^\\]":\s*("(?:[^"\\\n]|\\.)*")`)

// headsIn finds the client's own heads in a file that need not be valid JSON.
func headsIn(data []byte) (heads []storedHead) {
	for _, match := range memberText.FindAllSubmatch(data, -1) {
		var text string
		if json.Unmarshal(match[1], &text) == nil && strings.Contains(text, "\n\n— ") {
			heads = append(heads, storedHead{Checkpoint: text})
		}
	}
	return heads
}

// salvage returns as much of a state file as verifies.
func (config Config) salvage(data []byte) state {
	stored, err := parseState(data)
	if err != nil {
		stored.Heads = headsIn(data)
	}
	s, err := config.restore(stored)
	if err != nil {
		stored.Directory = storedDirectory{}
		s, _ = config.restore(stored) // Only a directory can fail.
	}
	return s
}

func (f *stateFile) save(s state) error {
	stored, err := s.store()
	if err := cmp.Or(f.unusable, err); err != nil {
		return err
	}
	data, err := json.MarshalIndent(stored, "", "  ")
	if data = append(data, '\n'); err != nil || bytes.Equal(data, f.saved) {
		return err
	}
	f.saved = nil // A write that fails may still have replaced the file.
	if err := safefile.Replace(f.path, data, 0o600); err != nil {
		return err
	}
	f.saved = data
	return nil
}
