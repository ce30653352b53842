package scenario

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

const minimal = `version = 1
duration = "10s"

[network]
relays = 5
auditors = 2
`

func TestMistakesAreNamed(t *testing.T) {
	for addition, want := range map[string]string{
		"colour = 1":                             `s.toml:7: unknown field "network.colour"`,
		`lease = "soon"`:                         "s.toml:7",
		"[load]\nrate = -1":                      "load.rate is -1",
		"[load]\nrate = nan":                     "load.rate is NaN",
		"[[fork]]\nshapes = ['round']":           `fork.shapes is "round"`,
		"[[fork]]\nshapes = ['old']\nat = '11s'": "fork.at is 11s",
		"[[fork]]\nshapes = ['split']":           "fork.side goes with",
		"[[fault]]\nkind = 'kill'":               "fault.nodes is empty",
		"[[fault]]\nkind = 'slow-link'":          "fault.kbits goes with",
		"[[fault]]\nin_turn = true":              "fault.in_turn needs for",
		"[[log]]\nname = '../x'":                 "log.name",
		"[[log]]\nname = 'x'\nquirks = ['shy']":  `unknown log quirk "shy"`,
		"[[malicious]]\nranks = [6]":             "malicious.ranks is 6, want 1 to 5",
	} {
		if _, err := Parse("s.toml", []byte(minimal+addition)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %q: got %v, want %q", addition, err, want)
		}
	}
}

func TestWindowsFileReadsTheSame(t *testing.T) {
	clean, err := Parse("s.toml", []byte(minimal))
	if err != nil {
		t.Fatal(err)
	}
	windows, err := Parse("s.toml", []byte("\ufeff"+strings.ReplaceAll(minimal, "\n", "\r\n")))
	if err != nil || !reflect.DeepEqual(clean, windows) {
		t.Errorf("got %+v, %v; want %+v", windows, err, clean)
	}
}

func TestRateSteps(t *testing.T) {
	load := Load{Rate: 10, Steps: []Step{{Span{time.Second}, 100}, {Span{2 * time.Second}, 0}}}
	for at, want := range map[time.Duration]float64{-time.Second: 10, time.Second: 100, time.Hour: 0} {
		if got := load.RateAt(at); got != want {
			t.Errorf("at %v: got %v, want %v", at, got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(minimal + "[[fork]]\nshapes = ['old']\non_ack = [{kind = 'kill', nodes = ['relay']}]")
	f.Add(minimal + "[[log]]\nname = 'x'\nsign_every = '1s'")
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := Parse("s.toml", []byte(text)); err == nil && len(s.AllLogs()) == 0 {
			t.Error("accepted a scenario without logs")
		}
	})
}
