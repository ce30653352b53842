package loglist

import (
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/head"
)

// trustedRoot is the part of Sigstore's trusted_root.json that names logs. It does not state
// their APIs: either version of Rekor may have any key, and a CT log may have tiles.
type trustedRoot struct {
	Rekor []sigstoreLog `json:"tlogs"`
	CT    []sigstoreLog `json:"ctlogs"`
}

type sigstoreLog struct {
	URL  string `json:"baseUrl"`
	Hash any    `json:"hashAlgorithm"` // a name, or its number
	Key  struct {
		DER       []byte `json:"rawBytes"`
		Algorithm any    `json:"keyDetails"`
		Valid     struct {
			End time.Time `json:"end"`
		} `json:"validFor"`
	} `json:"publicKey"`
}

// unusableAlgorithm matches what a key's bytes need not show, such as its padding or the tree's hash.
var unusableAlgorithm = regexp.MustCompile(`PSS|_PH$|^LM|^ML_DSA_(65|87)|^SHA3|^SHA2_(384|512)$`)

func (s sigstoreLog) key() (string, error) {
	for _, name := range []string{fmt.Sprint(s.Key.Algorithm), fmt.Sprint(s.Hash)} {
		if unusableAlgorithm.MatchString(name) {
			return "", fmt.Errorf("%.60s is not supported", strings.ReplaceAll(name, "_", "-"))
		}
	}
	key := base64.StdEncoding.EncodeToString(s.Key.DER)
	_, err := head.VerifierKey("any", key)
	return key, err
}

func (l *List) addSigstore(filename string, entries []sigstoreLog, isCT bool) {
	// The file lists a log once for each key.
	var origins []string
	byOrigin := map[string][]sigstoreLog{}
	for _, entry := range entries {
		origin := originOf(entry.URL)
		if byOrigin[origin] = append(byOrigin[origin], entry); len(byOrigin[origin]) == 1 {
			origins = append(origins, origin)
		}
	}
	for _, origin := range origins {
		q, retired := question{where: filename, isCT: isCT}, true
		for _, entry := range byOrigin[origin] {
			switch key, err := entry.key(); {
			case origin == "":
				l.skip(filename, entry.URL, `is no "baseUrl" such as https://log.example`)
			case err != nil:
				l.skip(filename, origin, fmt.Sprintf("has a key that cannot be used: %v", err))
			default:
				end := entry.Key.Valid.End
				if retired = retired && !end.IsZero() && end.Before(time.Now()); !slices.Contains(q.keys, key) {
					q.keys = append(q.keys, key)
				}
			}
		}
		if len(q.keys) > 0 {
			l.addSigstoreLog(q, strings.TrimRight(byOrigin[origin][0].URL, "/")+"/", retired)
		}
	}
}

func (l *List) addSigstoreLog(q question, url string, retired bool) {
	c := head.LogConfig{Origin: originOf(url), HeadsPerHour: everySecond, Retired: retired}
	q.routes = []route{{head.APITiles, url + "api/v2/"}, {head.APIRekor, url}, {head.APITiles, url}}
	if q.isCT {
		c.HeadsPerHour, q.routes = ctHeadsPerHour, []route{{head.APIRFC6962, url}, {head.APITiles, url}}
	}
	switch public, isPublic := sigstoreRoutes[c.Origin]; {
	case c.Origin == rekorHost:
		for _, shard := range known["rekor"] {
			shard.Retired = shard.Retired || retired
			l.add(q.where, q.entry(shard, shard.Origin))
		}
	case isPublic:
		c.API, c.URL = public.api, public.url
		l.add(q.where, q.entry(c, c.Origin))
	default:
		l.addAsking(q, c)
	}
}
