package loglist

import (
	"regexp"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
)

var policyStart = regexp.MustCompile(`^\x{feff}?(?:\s|#.*\n)*(?:log|witness|group|quorum)[ \t]+[^=\s]`)

// IsPolicy reports whether data starts as a tlog-policy does.
func IsPolicy(data []byte) bool { return policyStart.Match(data) }

func parsePolicy(filename string, data []byte) (list List, err error) {
	policy, err := head.ParsePolicy(filename, data)
	if err != nil {
		return List{}, err
	}
	for _, c := range slices.Concat(policy.Logs, policy.Distrusted) {
		if c.HeadsPerHour = everySecond; c.URL == "" || c.API != "" {
			list.add(filename, c)
			continue
		}
		url := strings.TrimRight(c.URL, "/") + "/"
		q := question{where: filename, keys: keysOf(c), routes: []route{{head.APITiles, url}, {head.APITiles, url + "api/v2/"}}}
		c.URL = ""
		if logs, err := head.NewLogs([]head.LogConfig{c}); err == nil && len(logs.All()[0].CTLogIDs()) > 0 {
			c.HeadsPerHour, q.isCT, q.routes[1] = ctHeadsPerHour, true, route{head.APIRFC6962, url}
		}
		list.addAsking(q, c)
	}
	return list, nil
}
