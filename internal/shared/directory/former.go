package directory

import (
	"slices"

	"keelstone.example/treepollen/head"
)

// An edition names the log keys that earlier ones listed. Without them a new disk could not verify,
// and so not take, what the network has stored under those.
const (
	// maxFormer keeps them from filling the file.
	maxFormer = 1024
	// noBudget is the largest that a log may declare. A removed log's own is not known, and the default would get it reported.
	noBudget = 100_000_000
)

// LogKey is one key of one log. The API can decide how a bare key is read.
type LogKey struct {
	Origin string `toml:"origin"`
	Key    string `toml:"key"`
	API    string `toml:"api,omitempty"`
}

// Known is [Directory.Logs] with the former keys. It is only for restoring what was taken while they were listed.
func (d *Directory) Known() *head.Logs { return d.known }

// Lists reports whether a log is in the directory now.
func (d *Directory) Lists(log head.LogID) bool {
	_, listed := d.logs.ByID(log)
	return listed
}

// LogsFor is Logs for a listed log, and Known for any other.
func (d *Directory) LogsFor(log head.LogID) *head.Logs {
	if d.Lists(log) {
		return d.logs
	}
	return d.known
}

// KnownKeys is what the next edition needs as its [Spec.Former].
func (d *Directory) KnownKeys() []LogKey { return append(d.spec.listedKeys(), d.spec.Former...) }

func (s Spec) listedKeys() (keys []LogKey) {
	for _, log := range s.Logs {
		for _, key := range append([]string{log.Key}, log.Keys...) {
			if key != "" {
				keys = append(keys, LogKey{log.Origin, key, log.API})
			}
		}
	}
	return keys
}

func (s Spec) logsWith(former []LogKey) (*head.Logs, error) {
	logs := slices.Clone(s.Logs)
	for _, f := range former {
		at := slices.IndexFunc(logs, func(log head.LogConfig) bool { return log.Origin == f.Origin })
		if at < 0 {
			at, logs = len(logs), append(logs, head.LogConfig{Origin: f.Origin, API: f.API, HeadsPerHour: noBudget})
		}
		logs[at].Keys = append(slices.Clip(logs[at].Keys), f.Key)
	}
	return head.NewLogs(logs)
}

// usableFormer leaves out the keys that are listed, and those that could not be, such as another log's CT key.
func (s Spec) usableFormer() (usable []LogKey) {
	listed := s.listedKeys()
	unlisted := slices.DeleteFunc(slices.Clone(s.Former), func(f LogKey) bool { return slices.Contains(listed, f) })
	// Each try parses every key, and nearly always all are usable.
	if _, err := s.logsWith(unlisted); err == nil {
		return unlisted[:min(len(unlisted), maxFormer)]
	}
	for _, f := range unlisted {
		if len(usable) == maxFormer {
			break
		}
		if _, err := s.logsWith(append(usable, f)); err == nil {
			usable = append(usable, f)
		}
	}
	return usable
}
