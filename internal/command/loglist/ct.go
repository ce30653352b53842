package loglist

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"slices"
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

func (l *List) addOperator(filename string, object []byte) error {
	var operator ctOperator
	if err := json.Unmarshal(object, &operator); err != nil {
		return err
	}
	for i, log := range slices.Concat(operator.Logs, operator.Tiled) {
		l.addCT(filename, operator.Name, log, i >= len(operator.Logs))
	}
	l.noteUnread(filename, object, "logs", "tiled_logs")
	return nil
}

// routes starts with the API that the entry states: only a tiled log has a monitoring prefix.
func (log ctLog) routes() []route {
	submission := cmp.Or(log.SubmissionURL, log.URL)
	if log.MonitoringURL != "" {
		return []route{{head.APITiles, log.MonitoringURL}, {head.APIRFC6962, submission}}
	}
	return []route{{head.APIRFC6962, submission}, {head.APITiles, submission}}
}

func (l *List) addCT(filename, operator string, log ctLog, isTiled bool) {
	q := question{where: filename, routes: log.routes(), keys: []string{base64.StdEncoding.EncodeToString(log.Key)}, isCT: true}
	c := head.LogConfig{Origin: originOf(cmp.Or(log.SubmissionURL, log.URL)), HeadsPerHour: ctHeadsPerHour}
	if stated := q.routes[0]; isTiled == (stated.api == head.APITiles) {
		c.API, c.URL = stated.api, stated.url
	}
	id := sha256.Sum256(log.Key)
	l.ctNames.add(id, c.Origin)
	switch {
	case log.State["retired"] != nil || log.State["rejected"] != nil:
		l.skip(filename, c.Origin, "is retired or rejected")
	case log.Type == "test":
		l.skip(filename, c.Origin, "is a test log")
	case strings.Contains(strings.ToLower(operator+" "+log.Description+" "+c.Origin), "mimic"): // no field marks them
		l.skip(filename, c.Origin, "is a mimic, whose private key is public")
	case !bytes.Equal(id[:], log.ID):
		l.skip(filename, c.Origin, "has a log_id that is not the hash of its key")
	default:
		l.addAsking(q, c)
		return
	}
	c.Key, c.URL = q.keys[0], q.routes[0].url
	l.skippedCT = append(l.skippedCT, c)
}

// originOf follows c2sp.org/static-ct-api: the submission prefix without its scheme or last slash.
func originOf(url string) string {
	_, rest, _ := strings.Cut(url, "://")
	return strings.TrimRight(rest, "/")
}
