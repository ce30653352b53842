package loglist

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"strings"

	"keelstone.example/treepollen/head"
)

// ctHeadsPerHour allows for a head every 200 ms, as the quickest logs sign. The lists give no rate.
const ctHeadsPerHour = 5 * everySecond

type ctOperator struct {
	Name  string  `json:"name"`
	Logs  []ctLog `json:"logs"`
	Tiled []ctLog `json:"tiled_logs"`
}

type ctLog struct {
	Description   string                     `json:"description"`
	Type          string                     `json:"log_type"`
	ID            []byte                     `json:"log_id"`
	Key           []byte                     `json:"key"`
	URL           string                     `json:"url"`
	SubmissionURL string                     `json:"submission_url"`
	MonitoringURL string                     `json:"monitoring_url"`
	State         map[string]json.RawMessage `json:"state"`
}

func listCT(filename string, operators []ctOperator) List {
	var list List
	for _, operator := range operators {
		for _, log := range operator.Logs {
			list.addCT(filename, operator.Name, log, head.LogConfig{Origin: originOf(log.URL), URL: log.URL, API: head.APIRFC6962})
		}
		for _, log := range operator.Tiled {
			list.addCT(filename, operator.Name, log, head.LogConfig{Origin: originOf(log.SubmissionURL), URL: log.MonitoringURL, API: head.APITiles})
		}
	}
	return list
}

func (l *List) addCT(filename, operator string, log ctLog, c head.LogConfig) {
	switch id := sha256.Sum256(log.Key); {
	case log.State["retired"] != nil || log.State["rejected"] != nil:
		l.skip(filename, c.Origin, "is retired or rejected")
	case log.Type == "test":
		l.skip(filename, c.Origin, "is a test log")
	case strings.Contains(strings.ToLower(operator+" "+log.Description+" "+c.Origin), "mimic"): // no field marks them
		l.skip(filename, c.Origin, "is a mimic, whose private key is public")
	case !bytes.Equal(id[:], log.ID):
		l.skip(filename, c.Origin, "has a log_id that is not the hash of its key")
	default:
		c.Key, c.HeadsPerHour = base64.StdEncoding.EncodeToString(log.Key), ctHeadsPerHour
		l.add(filename, c)
	}
}

// originOf follows c2sp.org/static-ct-api: the submission prefix without its scheme or last slash.
func originOf(url string) string {
	_, rest, _ := strings.Cut(url, "://")
	return strings.TrimRight(rest, "/")
}
