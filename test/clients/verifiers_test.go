package clients

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/directory"
)

var (
	signer  = headtest.NewSigner("log.example")
	history = headtest.NewHistory(20)
)

// The JavaScript verifiers must agree with the Go ones, on good input and on damaged.
func TestJavaScriptVerifiesAsGoDoes(t *testing.T) {
	inEachEngine(t, func(t *testing.T, js engine) {
		for name, check := range map[string]func(*testing.T, engine){
			"heads": checkHeads, "real heads": checkRealHeads, "proofs": checkProofs,
			"cosignatures": checkCosignatures, "evidence": checkEvidence, "directories": checkDirectories,
		} {
			t.Run(name, func(t *testing.T) { check(t, js) })
		}
	})
}

// agree also wants both good and bad cases.
func agree[Case any, Verdict comparable](t *testing.T, cases []Case, got []Verdict, want func(Case) Verdict) {
	t.Helper()
	good, refused := 0, *new(Verdict)
	for i, c := range cases {
		if got[i] != want(c) {
			t.Errorf("%#v\nJavaScript: %#v\nGo: %#v", c, got[i], want(c))
		}
		if got[i] != refused {
			good++
		}
	}
	if good == 0 || good == len(cases) {
		t.Errorf("%d of %d cases are good", good, len(cases))
	}
}

// withDamage gives each text, and copies with one letter or digit changed.
func withDamage(copies int, texts ...string) (cases []string) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, text := range texts {
		cases = append(cases, text)
		for range copies {
			if at := random.IntN(len(text)); text[at] >= '0' && text[at] <= 'z' && text[at] != '=' {
				cases = append(cases, text[:at]+string("Aa17"[random.IntN(4)])+text[at+1:])
			}
		}
	}
	return cases
}

func compareHeads(t *testing.T, js engine, logs *head.Logs, cases []string) {
	agree(t, cases, call[[]string](t, js, "heads", map[string]any{"logs": logs.Configs(), "cases": cases}), func(note string) string {
		h, _ := logs.Open([]byte(note))
		return string(h.Bytes())
	})
}

func checkHeads(t *testing.T, js engine) {
	ct := simlog.New(simlog.Config{Origin: "ct.example", API: head.APIRFC6962, Size: 100})
	note := string(signer.Sign(history.Tree(7), "an extension"))
	cases := withDamage(100, note, string(ct.Head().Note), string(ct.Grow(1).Note), string(ct.Grow(1).Note))
	cases = append(cases, "", "\n\n", "\ufeff"+strings.ReplaceAll(note, "\n", "\r\n"), note+"— witness AAAAAAAA\n", note+note,
		strings.Replace(string(ct.Head().Note), "=\n", "=\nunsigned\n", 1), string(signer.SignAlmost(history.Tree(7))),
		string(signer.Sign(history.Tree(0))), string(signer.Sign(head.Tree{})), string(signer.Sign(head.Tree{N: head.MaxTreeSize})),
		string(signer.Sign(head.Tree{N: head.MaxTreeSize + 1})), string(signer.Sign(history.Tree(7), strings.Repeat("x", head.MaxSize-200))),
		string(signer.Sign(history.Tree(7), strings.Repeat("x", head.MaxSize))), string(signer.Sign(history.Tree(7), "one", "", "two")),
		strings.Replace(string(ct.Head().Note), "\n", "\n0", 1))
	for _, root := range []string{"$1", "$1 =", " $1=", "$1= "} { // A CT log does not sign the spelling.
		cases = append(cases, regexp.MustCompile(`(?m)^(\S{43})=$`).ReplaceAllString(string(ct.Head().Note), root))
	}
	compareHeads(t, js, must.Get(head.NewLogs([]head.LogConfig{signer.Config(), {Origin: ct.Origin(), Key: ct.Key()}})), cases)

	second := headtest.NewSigner(ct.Origin())
	text, line, _ := strings.Cut(string(ct.Head().Note), "\n\n")
	twice := string(second.SignText(text+"\n")) + line
	compareHeads(t, js, must.Get(head.NewLogs([]head.LogConfig{{Origin: ct.Origin(), Key: second.Config().Key, Keys: []string{ct.Key()}}})),
		append(withDamage(20, twice), twice+line, string(second.SignText(strings.Replace(text, "\n", "\n0", 1)+"\n"))+line))
}

func checkRealHeads(t *testing.T, js engine) {
	logs, cases := headtest.RealLogs(t), []string{"junk"}
	for _, listed := range headtest.RealList[headtest.RealHead](t, "index.json") {
		note := headtest.RealFile(t, listed.File)
		if head.IsSTH(note) {
			note = headtest.OpenReal(t, logs, listed.File).Bytes()
		}
		cases = append(cases, string(note))
	}
	compareHeads(t, js, logs, cases)
}

func checkProofs(t *testing.T, js engine) {
	type claim struct {
		From, To head.Tree
		Proof    head.Proof
	}
	var cases []claim
	for to := range int64(len(history)) {
		for from := range to + 1 {
			a, b, proof := history.Tree(from), history.Tree(to), history.Proof(from, to)
			cases = append(cases, claim{a, b, proof}, claim{b, a, proof}, claim{head.Tree{N: from}, b, proof}, claim{a, head.Tree{N: to}, proof},
				claim{a, head.Tree{N: to + 1, Hash: b.Hash}, proof}, claim{a, b, append(slices.Clip(proof), a.Hash)}, claim{a, b, proof[:max(len(proof)-1, 0)]})
		}
	}
	agree(t, cases, call[[]bool](t, js, "proofs", cases), func(c claim) bool { return head.CheckConsistency(c.From, c.To, c.Proof) == nil })
}

func checkCosignatures(t *testing.T, js engine) {
	h := signer.Head(history.Tree(7))
	var auditors []map[string]string
	var vkeys, lines []string
	for _, name := range []string{"a", "b", "c"} {
		key := nodedir.NewKey()
		auditors = append(auditors, map[string]string{"name": name, "key": directory.FormatKey(nodedir.Public(key))})
		vkeys = append(vkeys, head.CosignerKey(name, nodedir.Public(key)))
		lines = append(lines, string(head.NewCosigner(name, key).Cosign(h, time.Unix(1e9, 0))))
	}
	var cases []string
	for _, signatures := range append(withDamage(100, lines[0]+lines[1]), "", lines[0]+lines[0], lines[0]+lines[2]) {
		cases = append(cases, string(h.Bytes())+signatures)
	}
	quorum := must.Get(head.NewQuorum(vkeys[:2], 2))
	agree(t, cases, call[[]bool](t, js, "quorums", map[string]any{"auditors": auditors[:2], "cases": cases}), func(note string) bool { return quorum.Met(h, []byte(note)) })
}

func checkEvidence(t *testing.T, js engine) {
	other, fork := headtest.NewSigner("other.example"), history.Fork(3, 20, "fork")
	logs := headtest.Logs(signer, other)
	text := func(a, b head.Head, link evidence.Link) string {
		_, e := evidence.Judge(a, b, link)
		return string(must.Get(json.Marshal(e)))
	}
	outsized := func(size string, root byte, extension string) head.Head {
		return must.Get(logs.WithOutsized().Open(signer.SignText(signer.Config().Origin + "\n" + size + "\n" + head.Hash{root}.String() + "\n" + extension)))
	}
	same := text(signer.Head(fork.Tree(20)), signer.Head(history.Tree(20)), evidence.Link{})
	quoted := func(s *headtest.Signer) string { return string(must.Get(json.Marshal(string(s.Sign(fork.Tree(20)))))) }
	cases := append(withDamage(100, text(signer.Head(fork.Tree(10)), signer.Head(history.Tree(20)), evidence.Link{Proof: history.Proof(10, 20)})),
		same, strings.Replace(same, quoted(signer), quoted(other), 1), "{}", "null",
		text(signer.Head(head.Tree{N: head.MaxTreeSize}), signer.Head(head.Tree{N: head.MaxTreeSize, Hash: head.Hash{1}}), evidence.Link{}),
		text(outsized("18446744073709551615", 1, ""), outsized("18446744073709551615", 2, ""), evidence.Link{}),
		text(outsized("20", 1, strings.Repeat("x", 1e6)+"\n"), signer.Head(history.Tree(20)), evidence.Link{}))
	// What JavaScript gives back must be the same evidence to Go.
	canonical := func(text string) string {
		e, _ := evidence.Parse(logs, []byte(text))
		data, _ := e.MarshalJSON()
		return string(data)
	}
	got := call[[]string](t, js, "evidence", map[string]any{"logs": logs.Configs(), "cases": cases})
	for i := range got {
		if got[i] != "" && canonical(got[i]) != "" {
			got[i] = canonical(got[i])
		}
	}
	agree(t, cases, got, canonical)
}

func checkDirectories(t *testing.T, js engine) {
	keys := []ed25519.PrivateKey{nodedir.NewKey(), nodedir.NewKey(), nodedir.NewKey()}
	spec := directory.Spec{Logs: []head.LogConfig{{Origin: `it's a "log" = \ [[node]]`, Keys: []string{signer.Config().Key, headtest.NewSigner("b").Config().Key}}}}
	for i, key := range keys {
		spec.Nodes = append(spec.Nodes, directory.Node{Name: fmt.Sprint("r", i), Role: directory.Relay, Key: nodedir.Public(key), Addr: fmt.Sprint("r:", i+1)})
	}
	first := must.Get(directory.Sign(spec, keys[0]))
	second := string(must.Get(directory.Sign(must.Get(first.HandOver(keys[0], nodedir.Public(keys[1]))), keys[1])).Bytes())
	var cases [][2]string
	for _, signed := range append(withDamage(60, second), string(first.Bytes()), "", strings.ReplaceAll(second, "\n", " \r\n\n")) {
		for _, key := range keys {
			cases = append(cases, [2]string{signed, directory.FormatKey(nodedir.Public(key))})
		}
	}
	agree(t, cases, call[[]string](t, js, "directories", cases), func(c [2]string) string {
		d, err := directory.Open([]byte(c[0]), must.Get(directory.ParseKey(c[1])))
		if err != nil {
			return ""
		}
		log := d.Spec().Logs[0]
		return fmt.Sprintf("%d|%s|%d|%s|%s|%d", d.Serial(), directory.FormatKey(d.Keeper()), d.Quorum(), log.Origin, strings.Join(log.Keys, ","), len(d.Relays()))
	})
}
