package clients

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

func TestBothClientsFindTheSignatureOfAHeldHead(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	note := string(signer.Sign(history.Tree(5)))
	text, word, _ := strings.Cut(note, "— log.example ")
	_, junk, _ := strings.Cut(string(signer.Sign(history.Tree(4))), "— log.example ")
	cases := []string{
		text + "— log.example " + junk, // the only one to refuse
		text + "—\tlog.example\t" + word, text + "— x  AAAA" + word[4:], text + "\x00" + word,
		text + "— log.example " + junk + "— log.example " + word, note + "— x " + strings.Repeat("A", 1<<18) + "\n",
	}
	inEachEngine(t, func(t *testing.T, js engine) {
		for i, got := range call[[]string](t, js, "heldHeads", map[string]any{"logs": []head.LogConfig{signer.Config()}, "cases": cases}) {
			want := note
			if i == 0 {
				want = ""
			}
			if h, _ := headtest.Logs(signer).OpenHeld([]byte(cases[i])); got != want || string(h.Bytes()) != want {
				t.Errorf("case %d: JavaScript gives %q, and Go %q", i, got, h.Bytes())
			}
		}
	})
}

// twoEditions serves a directory that lacks the signer's log, and gives the options of a client of one that has it.
func twoEditions(t *testing.T, signer *headtest.Signer) (first string, options map[string]any) {
	keeper := nodedir.NewKey()
	var spec directory.Spec
	for _, name := range []string{"a", "b", "c"} {
		spec.Nodes = append(spec.Nodes, directory.Node{Name: name, Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: name + ":1"})
	}
	serveNextEdition := func(log head.LogConfig) string {
		spec.Serial++
		spec.Logs = append(spec.Logs, log)
		d := must.Get(directory.Sign(spec, keeper))
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			w.Write(d.Bytes())
		}))
		t.Cleanup(node.Close)
		return node.URL
	}
	first = serveNextEdition(headtest.NewSigner("other.example").Config())
	return first, map[string]any{"keeper": directory.FormatKey(nodedir.Public(keeper)), "directory": serveNextEdition(signer.Config())}
}

func TestJavaScriptReplacesAStaleOrDamagedDirectory(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	first, options := twoEditions(t, signer)
	inEachEngine(t, func(t *testing.T, js engine) {
		for _, damaged := range []bool{false, true} {
			argument := map[string]any{"options": options, "earlier": first, "damaged": damaged, "note": string(signer.Sign(history.Tree(5)))}
			if failure := call[string](t, js, "staleHeads", argument); failure != "" {
				t.Errorf("damaged %v: %s", damaged, failure)
			}
		}
	})
}

func TestJavaScriptHoldsAHeadThoughItCannotStoreTheDirectory(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	first, options := twoEditions(t, signer)
	inEachEngine(t, func(t *testing.T, js engine) {
		type result struct {
			Error string
			Heads int
		}
		for _, c := range []struct{ fails, earlier string }{{"setItem", ""}, {"getItem", ""}, {"setItem", first}} {
			argument := map[string]any{"options": options, "earlier": c.earlier, "fails": c.fails, "note": string(signer.Sign(history.Tree(5)))}
			if got := call[result](t, js, "unsavedHeads", argument); got != (result{"broken", 1}) {
				t.Errorf("%+v: got %+v", c, got)
			}
		}
	})
}

func TestJavaScriptAsksRelaysForANewKeyWhileItsNodeIsDown(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	first, options := twoEditions(t, signer)
	down := httptest.NewServer(http.NotFoundHandler())
	defer down.Close()
	options["relays"], options["directory"] = []any{options["directory"]}, down.URL
	inEachEngine(t, func(t *testing.T, js engine) {
		argument := map[string]any{"options": options, "earlier": first, "note": string(signer.Sign(history.Tree(5)))}
		if failure := call[string](t, js, "staleHeads", argument); failure != "" {
			t.Error(failure)
		}
	})
}

func TestJavaScriptLooksPastARelayWithAnOldDirectory(t *testing.T) {
	signer := headtest.NewSigner("log.example")
	first, options := twoEditions(t, signer)
	current := options["directory"]
	inEachEngine(t, func(t *testing.T, js engine) {
		// While a relay answers, the first address is not asked.
		for opens, nodes := range map[bool][]any{true: {first, current, first}, false: {first, first, current}} {
			options["relays"], options["directory"] = nodes[:2], nodes[2]
			argument := map[string]any{"options": options, "earlier": first, "note": string(signer.Sign(history.Tree(5)))}
			if failure := call[string](t, js, "staleHeads", argument); (failure == "") != opens {
				t.Errorf("%v: %q", nodes, failure)
			}
		}
	})
}
