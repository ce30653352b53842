package loglist

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"keelstone.example/treepollen/head"
)

// Nobody publishes these logs' rates of signing, so the budgets are estimates.
const (
	everySecond = headroom * 3600
	// Rekor v1 signs a head for each entry.
	everyEntry = 1_000_000
)

const (
	rekorHost = "rekor.sigstore.dev"
	rekorKey  = "MFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAE2G2Y+2tabdTV5BcGiBIx0a9fAFwrkBbmLSGtks4L3qX6yYY0zufBnhC8Ur/iy55GhWP/9A/bY2LhC30M9+RYtw=="
)

func rekorShard(treeID string, retired bool) head.LogConfig {
	return head.LogConfig{
		Origin: rekorHost + " - " + treeID, Key: rekorKey, URL: "https://" + rekorHost + "/", API: head.APIRekor,
		HeadsPerHour: everyEntry, Retired: retired,
	}
}

// known holds the well-known logs. Those without a URL serve their hashes in a
// layout that package source does not read.
var known = map[string][]head.LogConfig{
	"go": {{
		Origin: head.SumDBOrigin, Key: "sum.golang.org+033de0ae+Ac4zctda0e5eza+HJyk9SxEdh+s3Ux18htTTAD8OuAn8",
		URL: "https://sum.golang.org/", API: head.APISumDB, HeadsPerHour: everySecond,
	}},
	"rekor": {
		rekorShard("1193050959916656506", false), rekorShard("2605736670972794746", true), rekorShard("3904496407287907110", true),
	},
	"rekor-v2": {{
		Origin: "log2025-1.rekor.sigstore.dev", Key: "log2025-1.rekor.sigstore.dev+cf119915+AbfK5adZJxsI323FwGD2AJJ9F4i89cfDuLdGJBIYntuO",
		URL: "https://log2025-1.rekor.sigstore.dev/api/v2/", HeadsPerHour: everySecond,
	}},
	"sigsum": {{
		Origin: "sigsum.org/v1/tree/44ad38f8226ff9bd27629a41e55df727308d0a1cd8a2c31d3170048ac1dd22a1",
		// One key, under the origin's name and under the host's.
		Key:  "MCowBQYDK2VwAyEADsfhaEMRmxIDd6c5E6xqy8LQPYJDLiw2uEGwmpWEHyU=",
		Keys: []string{"seasalp.glasklar.is+a898052e+AQ7H4WhDEZsSA3enOROsasvC0D2CQy4sNrhBsJqVhB8l"},
		URL:  "https://seasalp.glasklar.is/", API: head.APISigsum, HeadsPerHour: everySecond,
	}},
	"pixel": {{
		Origin: "developers.google.com/android/binary_transparency/0",
		Key:    "pixel_transparency_log+72c878db+AjBZMBMGByqGSM49AgEGCCqGSM49AwEHA0IABFPN7lzVIk2BOd3Nk33VpqqVttGwV8uChH+RX/HVfBiypVQFyh8o8Ny6fSdxNMgkSf9/VynrgADBeys0r4Q9uPA=",
	}},
	"lvfs":         {{Origin: "lvfs", Key: "lvfs+7908d142+ASnlGgOh+634tcE/2Lp3wV7k/cLoU6ncawmb/BLC1oMU"}},
	"armory-drive": {{Origin: "Armory Drive Prod 2", Key: "armory-drive-log+16541b8f+AYDPmG5pQp4Bgu0a1mr5uDZ196+t8lIVIfWQSPWmP+Jv"}},
}

// sigstoreRoutes has the logs of Sigstore's public instance that need not be asked for their API.
var sigstoreRoutes = map[string]route{
	"ctfe.sigstore.dev/test":    {head.APIRFC6962, "https://ctfe.sigstore.dev/test/"},
	"ctfe.sigstore.dev/2022":    {head.APIRFC6962, "https://ctfe.sigstore.dev/2022/"},
	known["rekor-v2"][0].Origin: {head.APITiles, known["rekor-v2"][0].URL},
}

// KnownNames lists what [Known] takes.
func KnownNames() []string { return slices.Sorted(maps.Keys(known)) }

// Known returns the entries of a well-known log: one for each shard.
func Known(name string) (List, error) {
	if known[name] == nil {
		return List{}, fmt.Errorf("no well-known log is called %.40q; choose from %s", name, strings.Join(KnownNames(), ", "))
	}
	return List{Logs: slices.Clone(known[name])}, nil
}
