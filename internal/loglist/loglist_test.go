package loglist

import (
	"reflect"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
)

var (
	keyA, keyB  = headtest.NewSigner("a").Config().Key, headtest.NewSigner("b").Config().Key
	witnessList = "# comment\nlogs/v0\n\nvkey " + keyA + "\nqpd 86400\ncontact x\n\nvkey " + keyB + "\norigin shard 1\nqpd 24\n"
)

func TestRealListsVerifyRealHeads(t *testing.T) {
	var configs []head.LogConfig
	for name, want := range map[string][2]int{"ct-log_list-v3.json": {52, 4}, "witness-network-staging-100qps-40klogs.txt": {11, 0}} {
		list, err := Parse(name, headtest.RealFile(t, "lists/"+name))
		if got := [2]int{len(list.Logs), len(list.Skipped)}; err != nil || got != want {
			t.Fatalf("%s: %v taken and left out, error %v", name, got, err)
		}
		configs = append(configs, list.Logs...)
	}
	logs, err := head.NewLogs(Merge(configs))
	if err != nil {
		t.Fatal(err)
	}
	tiled := headtest.OpenReal(t, logs, "static-ct/log-sycamore-ct-letsencrypt-org-2026h1-804475391.checkpoint").Log()
	if tiled.URL != "https://mon.sycamore.ct.letsencrypt.org/2026h1/" || tiled.API != head.APITiles || tiled.HeadsPerHour != 7200 {
		t.Errorf("got %+v", tiled.Config())
	}
	headtest.OpenReal(t, logs, "rekor-v2/log2025-alpha3-rekor-sigstage-dev-4026479.checkpoint")
	if log, ok := logs.ByOrigin("ct.googleapis.com/logs/us1/argon2026h1"); !ok || log.API != head.APIRFC6962 {
		t.Errorf("got %+v", log)
	}
}

func TestWitnessList(t *testing.T) {
	want := []head.LogConfig{{Origin: "a", Key: keyA, HeadsPerHour: 7200}, {Origin: "shard 1", Key: keyB, HeadsPerHour: 120}}
	for _, text := range []string{witnessList, "\ufeff" + strings.ReplaceAll(witnessList, "\n", "\r\n")} {
		list, err := Parse("f", []byte(text+"vkey c+00000000+Bg==\nqpd 1\n"))
		if err != nil || !reflect.DeepEqual(list.Logs, want) || len(list.Skipped) != 1 || !strings.HasPrefix(list.Skipped[0], "f:11: ") {
			t.Errorf("got %+v, %v", list, err)
		}
	}
}

func TestErrors(t *testing.T) {
	for text, want := range map[string]string{
		"":                          "f: lists no log",
		"\n<html>":                  "f:2: want the JSON",
		"logs/v0\nqpd 1":            "f:2: each log must start",
		"logs/v0\nvkey " + keyA:     "f:2: this log has no qpd",
		witnessList + "qpd often\n": "f:11: qpd must be",
		witnessList + "url x\n":     "f:11: unknown field",
		`{"logs": []}`:              "f: not a CT log list",
		`{"operators": [`:           "f: not a CT log list",
	} {
		if _, err := Parse("f", []byte(text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestMerge(t *testing.T) {
	got := Merge([]head.LogConfig{
		{Origin: "a", Key: keyA, HeadsPerHour: 900},
		{Origin: "a", Key: keyB, URL: "https://first.example", API: head.APISumDB},
		{Origin: "a", Keys: []string{keyB, keyA}, URL: "https://second.example", HeadsPerHour: 120},
	})
	want := []head.LogConfig{{Origin: "a", Key: keyA, Keys: []string{keyB}, URL: "https://first.example", API: head.APISumDB, HeadsPerHour: 900}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(witnessList)
	f.Add(`{"operators": [{"tiled_logs": [{"key": "", "submission_url": "https://a/", "state": {"usable": {}}}]}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		list, _ := Parse("f", []byte(text))
		for _, c := range list.Logs {
			file, _ := head.FormatLogs([]head.LogConfig{c})
			if _, err := head.ParseLogs("out", file); err != nil {
				t.Fatalf("%+v makes a bad logs file: %v", c, err)
			}
		}
	})
}
