package loglist

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

var (
	keyA, keyB  = headtest.NewSigner("a").Config().Key, headtest.NewSigner("b").Config().Key
	witnessList = "# comment\nlogs/v0\n\nvkey " + keyA + "\nqpd 86400\ncontact x\n\nvkey " + keyB + "\norigin shard 1\nqpd 24\n"
)

func TestRealListsVerifyRealHeads(t *testing.T) {
	var merger Merger
	for i, name := range []string{"ct-log_list-v3.json", "witness-network-staging-100qps-40klogs.txt"} {
		want := [][2]int{{52, 4}, {11, 0}}[i]
		list, err := Parse(name, headtest.RealFile(t, "lists/"+name))
		if got := [2]int{len(list.Logs), len(list.Skipped)}; err != nil || got != want {
			t.Fatalf("%s: %v taken and left out, error %v", name, got, err)
		}
		merger.Add(list)
	}
	logs, err := head.NewLogs(merger.Logs())
	if err != nil {
		t.Fatal(err)
	}
	tiled := headtest.OpenReal(t, logs, "static-ct/log-sycamore-ct-letsencrypt-org-2026h1-804475391.checkpoint").Log()
	if tiled.URL != "https://mon.sycamore.ct.letsencrypt.org/2026h1/" || tiled.API != head.APITiles || tiled.HeadsPerHour < 5*3600 {
		t.Errorf("got %+v", tiled.Config())
	}
	headtest.OpenReal(t, logs, "rekor-v2/log2025-alpha3-rekor-sigstage-dev-4026479.checkpoint")
	if log, ok := logs.ByOrigin("ct.googleapis.com/logs/us1/argon2026h1"); !ok || log.API != head.APIRFC6962 {
		t.Errorf("got %+v", log)
	}
}

func TestWitnessList(t *testing.T) {
	want := []head.LogConfig{{Origin: "a", Key: keyA, HeadsPerHour: 7200}, {Origin: "shard 1", Key: keyB, HeadsPerHour: 120}}
	for _, text := range []string{witnessList, strings.ReplaceAll(witnessList, "\n", "\r"), "\ufeff" + strings.ReplaceAll(witnessList, "\n", "\r\n")} {
		list, err := Parse("f", []byte(text+"vkey c+00000000+Bg==\nqpd 1\n"))
		if err != nil || !reflect.DeepEqual(list.Logs, want) || len(list.Skipped) != 1 || !strings.HasPrefix(list.Skipped[0].Why, "f:11: ") {
			t.Errorf("got %+v, %v", list, err)
		}
	}
}

func TestErrors(t *testing.T) {
	for text, want := range map[string]string{
		"":                          "f: is empty",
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

func TestEmptyListsAreLists(t *testing.T) {
	for _, text := range []string{"# none yet\nlogs/v0\n", `{"operators": []}`, `{"tlogs": []}`} {
		if list, err := Parse("f", []byte(text)); err != nil || len(list.Logs) > 0 {
			t.Errorf("%q: got %+v, %v", text, list, err)
		}
	}
}

func TestAListChangesAKnownLogOnlyWhenAsked(t *testing.T) {
	mine := head.LogConfig{Origin: "a", Key: keyA, Poll: "5m", MinIndex: 7}
	listed := List{Logs: []head.LogConfig{{Origin: "a", Key: keyB, Keys: []string{keyA}, URL: "https://a.example", API: head.APISumDB, HeadsPerHour: 900}}}
	updated := mine
	updated.Keys, updated.URL, updated.API, updated.HeadsPerHour = []string{keyB}, "https://a.example", head.APISumDB, 900
	for update, want := range map[string]head.LogConfig{"other": mine, "a": updated} {
		m := Merger{Update: []string{update}}
		m.Add(List{Logs: []head.LogConfig{mine}})
		m.Add(listed)
		m.Add(List{Logs: []head.LogConfig{mine}})
		if !reflect.DeepEqual(m.Logs(), []head.LogConfig{want}) || len(m.Notes) != 1 || !strings.Contains(m.Notes[0], "another key and a larger budget and a url") {
			t.Errorf("updating %q: got %+v, %q", update, m.Logs(), m.Notes)
		}
	}
}

func ctKey(name string) string {
	return simlog.New(simlog.Config{Origin: name, API: simlog.RFC6962}).Key()
}

func TestWhichCTLogsAreLeftOut(t *testing.T) {
	entry := func(name, keyOf, more string) string {
		id := sha256.Sum256(must.Get(base64.StdEncoding.DecodeString(ctKey(keyOf))))
		return fmt.Sprintf(`{"url": "https://%s/", "key": %q, "log_id": %q, %s}`, name, ctKey(keyOf), base64.StdEncoding.EncodeToString(id[:]), more)
	}
	const usable, retired = `"state": {"usable": {}}`, `"state": {"retired": {}}`
	list := must.Get(Parse("f", []byte(`{"operators": [{"logs": [`+strings.Join([]string{
		entry("good", "good", usable), entry("twin", "mine", usable),
		entry("trial", "trial", `"log_type": "test"`), entry("fake", "fake", `"description": "Mimic 1", `+usable),
		entry("old", "old", retired), entry("mine", "mine", retired),
	}, ",")+`]}]}`)))
	var m Merger
	m.AddBase([]head.LogConfig{{Origin: "mine", Key: ctKey("mine")}})
	m.Add(list)
	want := []string{
		`left out: "twin" has the key of "mine"`,
		`left out: f: "trial" is a test log`,
		`left out: f: "fake" is a mimic, whose private key is public`,
		`left out: f: "old" is retired or rejected`,
		`kept as it was, though f: "mine" is retired or rejected`,
	}
	if logs := m.Logs(); len(logs) != 2 || logs[1].Origin != "good" || !reflect.DeepEqual(m.Notes, want) {
		t.Errorf("got %+v, %q", logs, m.Notes)
	}
}

func TestWellKnownLogsVerifyRealHeads(t *testing.T) {
	var m Merger
	for _, name := range KnownNames() {
		m.Add(must.Get(Known(name)))
	}
	logs, err := head.NewLogs(m.Logs())
	if err != nil || len(m.Notes) > 0 {
		t.Fatal(err, m.Notes)
	}
	unseen := map[string]bool{}
	for _, log := range logs.All() {
		unseen[log.Origin] = true
	}
	for _, signed := range headtest.RealList[headtest.RealHead](t, "index.json") {
		if _, ok := logs.ByOrigin(signed.Origin); ok {
			delete(unseen, headtest.OpenReal(t, logs, signed.File).Origin())
		}
	}
	if delete(unseen, "go.sum database tree"); len(unseen) > 0 { // the real data have none of its heads
		t.Errorf("no real head of %v", unseen)
	}
}

var sigstoreRoot = fmt.Sprintf(`{"mediaType": "application/vnd.dev.sigstore.trustedroot+json;version=0.1",
 "tlogs": [
  {"baseUrl": "https://rekor.sigstore.dev", "publicKey": {"rawBytes": %q, "validFor": {"start": "2021-01-12T11:53:27.000Z"}}},
  {"baseUrl": "https://log2025-1.rekor.sigstore.dev", "publicKey": {"rawBytes": "MCowBQYDK2VwAyEAt8rlp1knGwjfbcXAYPYAkn0XiLz1x8O4t0YkEhie244="}},
  {"baseUrl": "https://rekor.private.example", "publicKey": {"rawBytes": %q}}],
 "ctlogs": [
  {"baseUrl": "https://ct.example/old", "publicKey": {"rawBytes": %q, "validFor": {"end": "2022-01-01T00:00:00.000Z"}}},
  {"baseUrl": "https://ct.example/now", "publicKey": {"rawBytes": %q, "validFor": {"end": "2022-01-01T00:00:00.000Z"}}},
  {"baseUrl": "https://ct.example/now", "publicKey": {"rawBytes": %q}}],
 "certificateAuthorities": []}`, rekorKey, ctKey("private"), ctKey("old"), ctKey("first"), ctKey("second"))

func TestSigstoresTrustedRoot(t *testing.T) {
	list := must.Get(Parse("f", []byte(sigstoreRoot)))
	logs := must.Get(head.NewLogs(list.Logs))
	old, _ := logs.ByOrigin("ct.example/old")
	now, _ := logs.ByOrigin("ct.example/now")
	if len(list.Logs) != 8 || len(list.Skipped) != 0 || now.URL != "" || !old.Retired || now.Retired || now.Config().Key != ctKey("second") || len(now.Config().Keys) != 0 {
		t.Errorf("got %+v", list)
	}
	v1 := headtest.OpenReal(t, logs, "rekor-v1/rekor-1193-649584076.checkpoint").Log()
	v2 := headtest.OpenReal(t, logs, "rekor-v2/log2025-1-rekor-sigstore-dev-412115.checkpoint").Log()
	if v1.API != head.APIRekor || v1.Retired || v2.API != head.APITiles || v2.URL != "https://log2025-1.rekor.sigstore.dev/api/v2/" {
		t.Errorf("got %+v and %+v", v1.Config(), v2.Config())
	}
}

func FuzzParse(f *testing.F) {
	f.Add(witnessList)
	f.Add(sigstoreRoot)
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

func TestACTKeyOfAnotherLogIsLeftOutInAnySpelling(t *testing.T) {
	der := must.Get(base64.StdEncoding.DecodeString(ctKey("a")))
	logID := sha256.Sum256(der)
	id := sha256.Sum256(append([]byte("a\n\x05"), logID[:]...))
	vkey := fmt.Sprintf("a+%x+%s", id[:4], base64.StdEncoding.EncodeToString(append([]byte{5}, der...)))
	for _, key := range []string{vkey, ctKey("a")} {
		base := []head.LogConfig{{Origin: "a", Key: key}, {Origin: "b", Key: keyB}}
		m, fresh := Merger{Update: []string{"b"}}, head.LogConfig{Origin: "c", Key: ctKey("c")}
		m.Add(List{Logs: base})
		m.Add(List{Logs: []head.LogConfig{{Origin: "a", Key: ctKey("a")}, {Origin: "moved", Key: ctKey("a")}, {Origin: "b", Key: ctKey("a")}, fresh}})
		if !reflect.DeepEqual(m.Logs(), append(base, fresh)) || len(m.Notes) != 2 {
			t.Errorf("got %+v, %q", m.Logs(), m.Notes)
		}
	}
}
