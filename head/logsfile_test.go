package head_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func table(origin, key string) string {
	return fmt.Sprintf("[[log]]\norigin = %q\nkey = %q\n", origin, key)
}

func TestLogsFile(t *testing.T) {
	key := signer.Config().Key
	text := table("shard 1", key) + table("shard 2", key) + table("ct.example", spki(ctKey)) +
		"url = 'http://127.0.0.1:9000/'\napi = 'rfc6962'\nheads_per_hour = 7200\npoll = '5m'\nretired = true\nmin_index = 512\n"
	want := []head.LogConfig{
		{Origin: "shard 1", Key: key, API: "tiles", HeadsPerHour: 120},
		{Origin: "shard 2", Key: key, API: "tiles", HeadsPerHour: 120},
		{Origin: "ct.example", Key: spki(ctKey), URL: "http://127.0.0.1:9000/", API: "rfc6962", HeadsPerHour: 7200, Poll: "5m", Retired: true, MinIndex: 512},
	}
	for _, text := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n\r\n"), string(must.Get(head.FormatLogs(want)))} {
		if got := must.Get(head.ParseLogs("logs.toml", []byte(text))).Configs(); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v from %q", got, text)
		}
	}
}

func TestLogsFileErrorsNameLineAndCause(t *testing.T) {
	key := signer.Config().Key
	_, witnessKey := headtest.NewCosigner("w")
	first := table("a", key)
	for text, want := range map[string]string{
		"":                                 "f: lists no log",
		"version = 2\nnew = 1\n":           "f: has version 2",
		first + "colour = 1\n":             `f:4: unknown field "log.colour"`,
		first + "url = \n":                 "f:4: ",
		first + "heads_per_hour = 'a'\n":   "f:4: ",
		first + "heads_per_hour = -1\n":    "f:4: log.heads_per_hour: must be from 1",
		first + "poll = '2'\n":             "f:4: log.poll: want a duration",
		first + "poll = '0s'\n":            "f:4: log.poll: want a duration",
		first + "min_index = -1\n":         "f:4: log.min_index: must be from 0",
		first + "api = 'ftp'\n":            "f:4: log.api: want",
		first + "api = 'rfc6962'\n":        "f:4: log.api: \"rfc6962\" needs the key of a CT log",
		first + "url = 'log.example'\n":    "f:4: log.url: want",
		first + "keys = ['" + key + "']\n": "f:4: log.keys: the same key",
		first + first:                      "f:5: log.origin: \"a\" is already listed",
		first + "[[log]]\norigin = 'b'\n":  "f:4: log.key: missing",
		table("a\nb", key):                 "f:2: log.origin: must be one printable line",
		table("a", "x"+key):                "f:3: log.key: its ID is",
		table("a", key[:len(key)-4]):       "f:3: log.key: an Ed25519 key has 32 bytes",
		table("a", spki(ctKey)[:40]):       "f:3: log.key: not a whole DER",
		table("a", "PRIVATE+KEY+"+key):     "f:3: log.key: this is a private key",
		table("a", witnessKey):             "f:3: log.key: this is a witness's",

		table("a", spki(ctKey)) + table("b", spki(ctKey)): "f:6: log.key: \"a\" has the same RFC 6962 key",
	} {
		if _, err := head.ParseLogs("f", []byte(text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func FuzzParseLogs(f *testing.F) {
	f.Add(table("a", signer.Config().Key) + table("b", spki(ctKey)) + "keys = []\nurl = 'https://log.example'\n")
	f.Fuzz(func(t *testing.T, text string) {
		logs, err := head.ParseLogs("f", []byte(text))
		if err != nil {
			return
		}
		again, err := head.ParseLogs("f", must.Get(head.FormatLogs(logs.Configs())))
		if err != nil || len(again.All()) != len(logs.All()) {
			t.Fatalf("the file does not survive being written: %v", err)
		}
	})
}
