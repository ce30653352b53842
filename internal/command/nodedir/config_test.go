package nodedir

import (
	"fmt"
	"log/slog"
	"net/netip"
	"reflect"
	"strings"
	"testing"
)

var fullConfig = Config{
	Name: "acme", Keeper: make([]byte, 32),
	Listen: ":443", PeerListen: "[::]:7001", MetricsListen: "127.0.0.1:7002",
	DialFrom:       netip.MustParseAddr("192.0.2.1"),
	Contact:        "ops@acme.example",
	TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("::1/128")},
	TLSCert:        `a "b"\é.pem`, TLSKey: "key.pem",
	DiskBudget: 1536 << 20, LogLevel: slog.LevelWarn, LogFormat: "json",
	AlertCommand: []string{"./page", "two words"}, AlertWebhook: "https://hooks.example/a?b&c",
}

func TestConfigSurvivesWritingAndAnEditor(t *testing.T) {
	text := "\ufeff" + strings.ReplaceAll(string(fullConfig.text()), "\n", "\r\n")
	if got, err := parseConfig("node.toml", []byte(text)); err != nil || !reflect.DeepEqual(got, fullConfig) {
		t.Errorf("got %+v (%v), want %+v", got, err, fullConfig)
	}
}

func TestConfigErrorsNameTheLine(t *testing.T) {
	for _, c := range []struct{ old, bad, cause string }{
		{"version = 1", "version = 9", "reads version 1"},
		{`"acme"`, `"../acme"`, "lower-case"},
		{`keeper = "A`, `keeper = "`, "32 bytes"},
		{`":443"`, `"443"`, "not an address"},
		{`":443"`, `443`, "want text"},
		{`"[::]:7001"`, `":70001"`, "not an address"},
		{"metrics_listen", "metrics", `unknown field "metrics"`},
		{"ops@acme.example", "ops (at) acme", "no space or bracket"},
		{"192.0.2.1", "eth0", "dial_from"},
		{"::1/128", "::1/129", "not a network"},
		{"1536MiB", "99999999999TiB", "not a size"},
		{"1536MiB", "1KiB", "less than"},
		{`"warn"`, `"loud"`, "not debug, info"},
		{"version = 1", "version = 0", "must start with"},
		{`"json"`, `"xml"`, "neither"},
		{`"./page"`, `""`, "name a program"},
		{`["./page","two words"]`, `"./page"`, "want a list"},
		{"https://hooks", "hooks", "not an http"},
	} {
		before, after, found := strings.Cut(string(fullConfig.text()), c.old)
		where := fmt.Sprintf("node.toml:%d: ", 1+strings.Count(before, "\n"))
		_, err := parseConfig("node.toml", []byte(before+c.bad+after))
		if !found || err == nil || !strings.HasPrefix(err.Error(), where) || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%s: got %v, want %s...%s", c.bad, err, where, c.cause)
		}
	}
}

func FuzzConfig(f *testing.F) {
	f.Add(fullConfig.text())
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := parseConfig("node.toml", data); err != nil && !strings.HasPrefix(err.Error(), "node.toml:") {
			t.Errorf("the error does not name the file: %v", err)
		}
	})
}
