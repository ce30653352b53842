package intake

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestABriefAnswerHasThePollenThatItsHeadsCanUse(t *testing.T) {
	r := startRelay(t)
	ofNotes, ofCT := string(note(500)), string(ctLog.Head().Note)
	r.setPollen([]byte(ofNotes), []byte(ofCT))
	r.Pollen().Forked = []string{ctLog2.Origin()}
	for name, c := range map[string]struct {
		heads  []byte
		pollen []string
	}{
		"proofs":                     {slices.Concat(note(1), note(2)), []string{ofNotes}},
		"no proof":                   {slices.Concat(note(600), ctLog.Sign(7).Note), nil},
		"a rival of the pollen":      {ctLog.Fork("victim", 100).Sign(1000).Note, []string{ofCT}},
		"a key that the relay lacks": {strangeLog.Head().Note, []string{ofNotes, ofCT}},
	} {
		got := r.post(withPollen+"&brief=1", c.heads)
		if !slices.Equal(got.Pollen, c.pollen) || len(got.Forked) != 1 {
			t.Errorf("%s: got %s", name, got.body)
		}
	}
}

func TestLongAnswersAreCompressedForThoseWhoAsk(t *testing.T) {
	r := startRelay(t, func(c *Config) {
		c.Other = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = w.Write(bytes.Repeat([]byte(r.RequestURI), 1000))
		})
	})
	r.setPollen(note(500))
	r.mu.Lock()
	r.tickets = map[string][]api.Collected{"T": slices.Repeat([]api.Collected{{State: api.Consistent, Common: string(note(500))}}, 30)}
	r.mu.Unlock()
	backlog := strings.Repeat(string(note(7)), 20)
	for path, body := range map[string]string{withPollen: backlog, api.CollectPath: "T", "/v1/forks": "", "/v1/directory": "", "/v1/directory?after=1": ""} {
		fetch := func(encodings string) (answer []byte, encoding string) {
			request := must.Get(http.NewRequest(http.MethodPost, "http://"+r.addr+path, strings.NewReader(body)))
			request.Header = http.Header{"Accept-Encoding": {encodings}, "User-Agent": {strings.Repeat("a browser ", 60)}}
			response, err := r.http.Do(request)
			must.Do(err)
			defer response.Body.Close()
			return must.Get(io.ReadAll(response.Body)), response.Header.Get("Content-Encoding")
		}
		plain, none := fetch("identity")
		packed, encoding := fetch("br, gzip")
		if none != "" || encoding != "gzip" || len(packed) > len(plain)/4 {
			t.Fatalf("%s: %d bytes as %q, and %d as %q", path, len(plain), none, len(packed), encoding)
		}
		if got := must.Get(io.ReadAll(must.Get(gzip.NewReader(bytes.NewReader(packed))))); !bytes.Equal(got, plain) {
			t.Errorf("%s: got %.100s", path, got)
		}
	}
}

func TestACollectNamesThePlacesToSkip(t *testing.T) {
	r := startRelay(t)
	r.post(api.CollectTarget(api.MaxHeads, func(place int) bool { return place%255 == 0 }), []byte("T")).want(t, 404)
	r.wantCalls(t, "Skip [0 255]")
	for _, list := range []string{"256", "-1", "1,", "first", strings.Repeat("1,", api.MaxHeads) + "1"} {
		r.post(api.CollectPath+"?skip="+list, []byte("T")).want(t, 400)
	}
	r.wantCalls(t)
}

func FuzzSkip(f *testing.F) {
	f.Add("0,2,255")
	f.Fuzz(func(t *testing.T, list string) {
		places, _ := api.ParseSkip(list)
		if len(places) > api.MaxHeads || slices.ContainsFunc(places, func(place int) bool { return place < 0 || place >= api.MaxHeads }) {
			t.Errorf("got %v", places)
		}
	})
}
