package loglist

import (
	"cmp"
	"crypto/sha256"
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
			Start time.Time `json:"start"`
			End   time.Time `json:"end"`
		} `json:"validFor"`
	} `json:"publicKey"`
}

// unusableAlgorithm matches what a key's bytes need not show, such as its padding or the tree's hash.
var unusableAlgorithm = regexp.MustCompile(`PSS|_PH$|^LM|^ML_DSA_(65|87)|^SHA3|^SHA2_(384|512)$`)

func (s sigstoreLog) key() string { return base64.StdEncoding.EncodeToString(s.Key.DER) }

func (s sigstoreLog) checkKey() error {
	for _, name := range []string{fmt.Sprint(s.Key.Algorithm), fmt.Sprint(s.Hash)} {
		if unusableAlgorithm.MatchString(name) {
			return fmt.Errorf("%.60s is not supported", strings.ReplaceAll(name, "_", "-"))
		}
	}
	_, err := head.VerifierKey("any", s.key())
	return err
}

func (s sigstoreLog) hasExpired() bool {
	return !s.Key.Valid.End.IsZero() && s.Key.Valid.End.Before(time.Now())
}

// inServiceFirst orders entries: those in service, those to come, and those that have expired, each the latest first.
func inServiceFirst(a, b sigstoreLog) int {
	rank := func(s sigstoreLog) int {
		switch {
		case s.hasExpired():
			return 2
		case s.Key.Valid.Start.After(time.Now()):
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(rank(a), rank(b)), b.Key.Valid.Start.Compare(a.Key.Valid.Start))
}

// addSigstore gives each address to the key that is in service there. The file does not say whether another key at that
// address signed the same tree. If it did not, the two as one log would prove a fork.
func (l *List) addSigstore(filename string, entries []sigstoreLog, isCT bool) {
	var origins []string
	byOrigin := map[string][]sigstoreLog{}
	for _, entry := range entries {
		origin := originOf(entry.URL)
		switch err := entry.checkKey(); {
		case origin == "":
			l.skip(filename, entry.URL, `is no "baseUrl" such as https://log.example`)
		case err != nil:
			l.skip(filename, origin, fmt.Sprintf("has a key that cannot be used: %v", err))
		default:
			if byOrigin[origin] == nil {
				origins = append(origins, origin)
			}
			byOrigin[origin] = append(byOrigin[origin], entry)
		}
	}
	for _, origin := range origins {
		sharing := slices.SortedStableFunc(slices.Values(byOrigin[origin]), inServiceFirst)
		q := question{where: filename, isCT: isCT, keys: []string{sharing[0].key()}}
		seen := map[string]bool{q.keys[0]: true}
		for _, other := range sharing[1:] {
			switch {
			case seen[other.key()]:
			case isCT: // Its heads name it by its key's hash, so any origin will do.
				id := sha256.Sum256(other.Key.DER)
				l.add(filename, head.LogConfig{Origin: origin + keySuffix(id), Key: other.key(), HeadsPerHour: ctHeadsPerHour, Retired: other.hasExpired()})
			default:
				q.shardKeys, l.manyKeyed = append(q.shardKeys, other.key()), append(l.manyKeyed, origin)
				l.notef("%s: %q has a further key, %s, which may be another log's. It is taken only for Rekor v1, whose heads name their tree; "+
					`else add it to "keys" if it signed the same tree`, filename, origin, other.key())
			}
			seen[other.key()] = true
		}
		l.addSigstoreLog(q, strings.TrimRight(sharing[0].URL, "/")+"/", sharing[0].hasExpired())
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
