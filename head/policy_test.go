package head_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/must"
)

func witnessLines(names ...string) (lines string) {
	for _, name := range names {
		_, key := headtest.NewCosigner(name)
		lines += fmt.Sprintf("witness %s %s\n", name, key)
	}
	return lines
}

var nestedPolicy = witnessLines("a", "b", "c", "d", "e", "f") + "  # two of x, one of y\ngroup x 2 a b c\n\tgroup y any d e\r\ngroup both all x y\nquorum both"

func TestAPolicysGroupsNest(t *testing.T) {
	quorum, h := must.Get(must.Get(head.ParsePolicy("p", []byte(nestedPolicy))).Quorum()), signer.Head(head.Tree{N: 5})
	for names, want := range map[string]bool{"abd": true, "ecb": true, "abcdef": true, "abc": false, "ade": false, "aad": false, "abf": false, "": false} {
		note := h.Bytes()
		for _, name := range names {
			cosigner, _ := headtest.NewCosigner(string(name))
			note = append(note, cosigner.Cosign(h, time.Unix(1, 0))...)
		}
		if quorum.Met(h, note) != want {
			t.Errorf("with %q, want %v", names, want)
		}
	}
}

func TestPolicyErrorsNameLineAndCause(t *testing.T) {
	a, log := witnessLines("a"), "log "+signer.Config().Key+"\n"
	for text, want := range map[string]string{
		a:                                       "p: a policy needs a quorum line",
		"quorum none\nquorum none":              "p:2: want one line",
		"quorum none":                           "any relay could",
		"quorum a\n" + a:                        `p:1: no earlier line defines a witness or group "a"`,
		a + "group g any none":                  `p:2: no earlier line`,
		a + "group g 2 a a":                     "already a member",
		a + "group g 0 a":                       "from 1 to 1",
		a + "group g 99999999999999999999 a":    "from 1 to 1",
		a + "group g any":                       "want: group",
		a + "group a any a":                     "is taken",
		a + strings.Replace(a, " a ", " b ", 1): "p:2: an earlier witness has the same public key",
		log + log:                               "p:2: an earlier log",
		"log x":                                 "p:1: the log's key",
		"witness w " + signer.Config().Key:      "type 0x04 or 0x06",
		"witness w " + latticeLog.MLDSAKey + "\nquorum w": "needs ML-DSA-44",
		"logs x": "unknown keyword",
		"# \x1b": "control character",
	} {
		policy, err := head.ParsePolicy("p", []byte(text))
		if err == nil {
			_, err = policy.Quorum()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.200q: got %v, want %q", text, err, want)
		}
	}
}

func TestASigsumPolicyOpensItsLogsRealHead(t *testing.T) {
	const seasalp = "log 0ec7e16843119b120377a73913ac6acbc2d03d82432e2c36b841b09a95841f25\nquorum none\n"
	log := must.Get(head.ParsePolicy("p", []byte(seasalp))).Logs[0]
	if log.Origin != "sigsum.org/v1/tree/44ad38f8226ff9bd27629a41e55df727308d0a1cd8a2c31d3170048ac1dd22a1" || log.API != head.APISigsum {
		t.Errorf("got %+v", log)
	}
	headtest.OpenReal(t, must.Get(head.NewLogs([]head.LogConfig{log})), "sigsum/seasalp-32692.checkpoint")
}

func TestAWrittenPolicyIsRead(t *testing.T) {
	configs := []head.LogConfig{signer.Config(), {Origin: "ct.example", Key: spki(ctKey)}, {Origin: "named otherwise", Key: latticeLog.MLDSAKey}}
	_, key := headtest.NewCosigner("none")
	text, leftOut := head.FormatPolicy(must.Get(head.NewLogs(configs)), []head.Witness{{Key: key}}, 1)
	policy := must.Get(head.ParsePolicy("p", text))
	must.Get(policy.Quorum())
	must.Get(must.Get(head.NewLogs(policy.Logs)).Open([]byte(good)))
	if len(policy.Logs) != 2 || !slices.Equal(leftOut, []string{"named otherwise"}) {
		t.Errorf("left out %q of\n%s", leftOut, text)
	}
}

func TestFurtherURLsAreChecked(t *testing.T) {
	for want, urls := range map[string][]string{
		"give the first as url": {"", "https://b.example"}, "address 1: want an http": {"https://a.example", "b.example"},
		"listed twice": {"https://a.example", "https://a.example/"}, "at most 7": slices.Repeat([]string{"https://a.example"}, 9),
	} {
		config := signer.Config()
		config.URL, config.URLs = urls[0], urls[1:]
		if _, err := head.NewLogs([]head.LogConfig{config}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzParsePolicy(f *testing.F) {
	f.Add([]byte(nestedPolicy))
	h := signer.Head(head.Tree{N: 5})
	f.Fuzz(func(t *testing.T, data []byte) {
		if policy, err := head.ParsePolicy("p", data); err == nil {
			if quorum, err := policy.Quorum(); err == nil && quorum.Met(h, h.Bytes()) {
				t.Error("a quorum is met without a cosignature")
			}
		}
	})
}
