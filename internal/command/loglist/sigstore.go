package loglist

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"strings"
	"time"

	"keelstone.example/treepollen/head"
)

// trustedRoot is the part of Sigstore's trusted_root.json that names logs.
type trustedRoot struct {
	Rekor []sigstoreLog `json:"tlogs"`
	CT    []sigstoreLog `json:"ctlogs"`
}

type sigstoreLog struct {
	URL string `json:"baseUrl"`
	Key struct {
		DER   []byte `json:"rawBytes"`
		Valid struct {
			End time.Time `json:"end"`
		} `json:"validFor"`
	} `json:"publicKey"`
}

func (s sigstoreLog) config(api string, budget int) head.LogConfig {
	end := s.Key.Valid.End
	return head.LogConfig{
		Origin: originOf(s.URL), Key: base64.StdEncoding.EncodeToString(s.Key.DER), URL: strings.TrimRight(s.URL, "/") + "/",
		API: api, HeadsPerHour: budget, Retired: !end.IsZero() && end.Before(time.Now()),
	}
}

func (root trustedRoot) list(filename string) List {
	var list List
	var configs []head.LogConfig
	for _, log := range root.Rekor {
		c := log.config(head.APITiles, everySecond)
		switch public, _ := x509.ParsePKIXPublicKey(log.Key.DER); {
		case isEd25519(public): // Rekor v2
			c.URL += "api/v2/"
			configs = append(configs, c)
		case c.Origin == rekorHost:
			for _, shard := range known["rekor"] {
				shard.Key, shard.Retired = c.Key, shard.Retired || c.Retired
				configs = append(configs, shard)
			}
		default:
			list.skip(filename, c.Origin, `has origins of the form "host - tree ID", which the file does not give; add each by hand, with api = "rekor"`)
		}
	}
	for _, log := range root.CT {
		configs = append(configs, log.config(head.APIRFC6962, ctHeadsPerHour))
	}
	for _, c := range joinRotations(configs) {
		list.add(filename, c)
	}
	return list
}

func isEd25519(public any) bool {
	_, ok := public.(ed25519.PublicKey)
	return ok
}

// joinRotations makes one log of entries with one origin: the file lists a log once for each key.
func joinRotations(configs []head.LogConfig) (joined []head.LogConfig) {
	at := map[string]int{}
	for _, c := range configs {
		if i, ok := at[c.Origin]; ok {
			joined[i] = withKeysOf(joined[i], c)
			joined[i].Retired = joined[i].Retired && c.Retired
		} else {
			at[c.Origin], joined = len(joined), append(joined, c)
		}
	}
	return joined
}
