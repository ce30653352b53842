package intake

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

func named(log *simlog.Log) string { return string(must.Get(json.Marshal(log.STH(log.Head())))) }

// unnamed is a head as get-sth returns it.
func unnamed(log *simlog.Log) string {
	sth := log.STH(log.Head())
	sth.LogID = nil
	return string(must.Get(json.Marshal(sth)))
}

func ctBody(member string, sths ...string) []byte {
	return fmt.Appendf(nil, `{%q: [%s]}`, member, strings.Join(sths, ", "))
}

func TestCTRefusalsAreStillStatus200(t *testing.T) {
	r := startRelay(t)
	r.setPollen(note(5), ctLog.Head().Note)
	altered := strings.Replace(named(ctLog), `"tree_size":1000`, `"tree_size":999`, 1)
	got := r.post(honeybeePath, ctBody("sths", named(ctLog2), named(strangeCTLog), altered, "7")).
		want(t, 200, api.Durable, api.UnknownKey, api.BadSignature, api.Malformed)
	if len(got.STHs) != 1 || must.Get(r.Logs().OpenSTH(got.STHs[0])).Origin() != ctLog.Origin() {
		t.Errorf("want the one CT head of the pollen: %s", got.body)
	}
	r.notReady.Store(true)
	r.post(honeybeePath, ctBody("sths", named(ctLog))).want(t, 503, api.Retry)
}

func TestDraftHeadsNeedNotNameTheirLog(t *testing.T) {
	r := startRelay(t)
	r.setPollen(ctLog.Head().Note, ctLog2.SignAt(5, time.Now().Add(-ctFreshness)).Note)
	body := fmt.Sprintf(`{"v2": [{"sth": "AAAA"}], "v1": [%s, %s, %s]}`, unnamed(ctLog), unnamed(ctLog2), unnamed(strangeCTLog))
	got := r.post(gossipPath, []byte(body)).want(t, 200, api.Durable, api.Durable, api.UnknownKey, api.UnknownKey)
	if len(got.V1) != 1 || got.V1[0].TreeSize != 1000 || got.STHs != nil {
		t.Errorf(`want the one fresh head under "v1": %s`, got.body)
	}
}

func TestCTHeadIsTheSameInBothForms(t *testing.T) {
	r := startRelay(t)
	r.settle(ctLog.Head().Note)
	r.post(honeybeePath, ctBody("sths", named(ctLog))).want(t, 200, api.Durable)
	r.post(gossipPath, ctBody("v1", unnamed(ctLog))).want(t, 200, api.Durable)
	if r.wantCalls(t, "Admit 1000", "Admit 1000"); r.verified() > 0 {
		t.Error("a settled head had its signature checked")
	}
	for _, change := range [][2]string{{`"tree_size":1000`, `"tree_size":999`}, {`"timestamp":`, `"timestamp":1`}} {
		r.post(honeybeePath, ctBody("sths", strings.Replace(named(ctLog), change[0], change[1], 1))).want(t, 200, api.BadSignature)
	}
	r.handIn([]byte(named(ctLog))).want(t, 422, api.Malformed)
}

func TestCTBodies(t *testing.T) {
	r := startRelay(t)
	r.settle(ctLog.Head().Note)
	sth := named(ctLog)
	r.post(honeybeePath, []byte("\uFEFF"), ctBody("sths", repeat(sth, 256)...)).want(t, 200, repeat(api.Durable, 256)...)
	r.post(honeybeePath, ctBody("sths", repeat(sth, 257)...)).want(t, 413)
	for _, empty := range []string{`{"sths": []}`, `{"sths": null}`, `{"v1": [], "other": 1}`} {
		r.post(gossipPath, []byte(empty)).want(t, 200)
	}
	for _, bad := range []string{"", "{}", "[]", "null", `{"sths": 1}`, `{"sths": [` + sth + `,]}`, `{"sths": [` + sth + `]}}`, `{"sths": [` + sth} {
		r.post(honeybeePath, []byte(bad)).want(t, 400)
	}
}

// A CT client hands in all the logs that it knows, and a site has many clients.
func TestUnknownCTLogsAreNoFlood(t *testing.T) {
	r := startRelay(t)
	body := ctBody("sths", append(repeat(named(strangeCTLog), 99), named(ctLog))...)
	for range 2 * floodBurst / 100 {
		r.post(honeybeePath, body).want(t, 200, append(repeat(api.UnknownKey, 99), api.Durable)...)
	}
}

func TestForgeriesThatNameNoLogAreAFlood(t *testing.T) {
	backend := newFakeBackend()
	backend.logs.Store(logsOf(ctLog))
	d := startDesk(t, backend)
	x := exchangeOf(client(1), ctBody("v1", named(ctLog), unnamed(strangeCTLog)))
	if d.pollinateCT(t.Context(), x); !x.suspect {
		t.Errorf("a failed signature check went uncounted: %s", x.answer)
	}
}

func TestALogIDOfZerosNamesNoLog(t *testing.T) {
	sth := ctLog.STH(ctLog.Head())
	sth.LogID = make([]byte, 32)
	startRelay(t).post(honeybeePath, ctBody("sths", string(must.Get(json.Marshal(sth))))).want(t, 200, api.Durable)
}

func TestHeadsOfAnUnlistedLogDoNotHideTheLast(t *testing.T) {
	r, listed := startRelay(t), []*simlog.Log{ctLog}
	for i := range 39 {
		listed = append(listed, simlog.New(simlog.Config{Origin: fmt.Sprint("ct.example/", i), API: simlog.RFC6962}))
	}
	r.logs.Store(logsOf(listed...))
	body := ctBody("v1", append(repeat(unnamed(strangeCTLog), 72), unnamed(ctLog))...)
	for range 2 {
		r.post(gossipPath, body).want(t, 200, append(repeat(api.UnknownKey, 72), api.Durable)...)
	}
}
