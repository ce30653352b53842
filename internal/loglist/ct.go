package loglist

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"

	"keelstone.example/treepollen/head"
)

// ctHeadsPerHour assumes a head every second, since the list gives no rate.
const ctHeadsPerHour = headroom * 3600

type ctList struct {
	Operators []struct {
		Logs  []ctLog `json:"logs"`
		Tiled []ctLog `json:"tiled_logs"`
	} `json:"operators"`
}

type ctLog struct {
	ID            []byte                     `json:"log_id"`
	Key           []byte                     `json:"key"`
	URL           string                     `json:"url"`
	SubmissionURL string                     `json:"submission_url"`
	MonitoringURL string                     `json:"monitoring_url"`
	State         map[string]json.RawMessage `json:"state"`
}

func parseCT(filename string, data []byte) (List, error) {
	var published ctList
	if err := json.Unmarshal(data, &published); err != nil {
		return List{}, fmt.Errorf("%s: not a CT log list of version 3: %w", filename, err)
	}
	if len(published.Operators) == 0 {
		return List{}, fmt.Errorf(`%s: not a CT log list of version 3: it has no "operators"`, filename)
	}
	var list List
	for _, operator := range published.Operators {
		for _, log := range operator.Logs {
			list.addCT(filename, log, head.LogConfig{Origin: ctOrigin(log.URL), URL: log.URL, API: head.APIRFC6962})
		}
		for _, log := range operator.Tiled {
			list.addCT(filename, log, head.LogConfig{Origin: ctOrigin(log.SubmissionURL), URL: log.MonitoringURL, API: head.APITiles})
		}
	}
	return list, nil
}

func (l *List) addCT(filename string, log ctLog, c head.LogConfig) {
	switch id := sha256.Sum256(log.Key); {
	case log.State["retired"] != nil || log.State["rejected"] != nil:
		l.Skipped = append(l.Skipped, fmt.Sprintf("%s: %q is retired or rejected", filename, c.Origin))
	case !bytes.Equal(id[:], log.ID):
		l.Skipped = append(l.Skipped, fmt.Sprintf("%s: the log_id of %q is not the hash of its key", filename, c.Origin))
	default:
		c.Key, c.HeadsPerHour = base64.StdEncoding.EncodeToString(log.Key), ctHeadsPerHour
		l.add(filename, c)
	}
}

// ctOrigin follows c2sp.org/static-ct-api: the submission prefix without its scheme or last slash.
func ctOrigin(url string) string {
	_, rest, _ := strings.Cut(url, "://")
	return strings.TrimRight(rest, "/")
}
