package intake

import (
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/shared/api"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The first leaves what is in pools.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestNoHeaderMakesAConnectionLarge(t *testing.T) {
	const (
		connections, most = 100, 64 << 10
		version           = " HTTP/1.1\r\nHost: relay\r\n"
		get               = "GET /nothing" + version
	)
	fields, long := strings.Repeat("a:b\r\n", 1500), strings.Repeat("x", 7000)
	var growing []string
	for i := range 20 {
		growing = append(growing, get+strings.Repeat("a:b\r\n", i)+"a:"+long+"\r\n\r\n")
	}
	var targets []string
	for _, form := range []string{"/%s", "/?%s", "/#%s", "http://%s/"} {
		targets = append(targets, "GET "+fmt.Sprintf(form, long)+version+"\r\n")
	}
	for name, requests := range map[string][]string{
		"fields before a body":       {requestStart + "Content-Length: 9\r\nExpect: 100-continue\r\n" + fields + "\r\n"},
		"fields after a body":        {requestStart + "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n" + fields + "\r\n"},
		"cookies":                    {get + "Cookie: " + strings.Repeat("a;", 3900) + "\r\n\r\n"},
		"a query":                    {"POST /v1/pollinate?" + strings.Repeat("a&", 3900) + version + "Content-Length: 1\r\n\r\nx"},
		"each field long in turn":    growing,
		"each part of a URL in turn": targets,
	} {
		t.Run(name, func(t *testing.T) {
			r, before := startRelay(t), liveHeap()
			for range connections {
				w := r.keptAlive()
				for _, request := range requests {
					w.send(request).reply("POST")
				}
			}
			each := (liveHeap() - before) / connections
			if t.Log(each); each > most {
				t.Errorf("a connection takes %d bytes", each)
			}
		})
	}
}

func TestALongHeaderMeansWhatAShortOneDoes(t *testing.T) {
	r, filler := startRelay(t), "Cookie: "+strings.Repeat("x", plainHeaderBytes)+"\r\n"
	w := r.keptAlive()
	w.send(handInOf(note(1), filler, "X-Forwarded-For: 192.0.2.1\r\nX-Forwarded-For: 192.0.2.2\r\nX-Forwarded-For: 127.0.0.1\r\n")).reply("POST").want(t, 200, api.Durable)
	if _, clients := r.takeCalls(); !slices.Equal(clients, []netip.Addr{netip.MustParseAddr("192.0.2.2")}) {
		t.Errorf("the client is %v", clients)
	}
	w.send("HEAD /v1/pollen HTTP/1.1\r\nHost: relay\r\n"+filler+"\r\n").reply("HEAD").want(t, 200)
	if got := w.send(requestStart + filler + "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n").reply("POST"); got.code != 100 {
		t.Fatalf("a client that waits to send got %d", got.code)
	}
	w.send(fmt.Sprintf("%x\r\n%s\r\n0\r\nNote: x\r\n\r\n", len(note(1)), note(1))).reply("POST").want(t, 200, api.Durable)
	w.send(strings.Replace(handInOf(note(1), filler, "Connection: keep-alive\r\n"), "1.1", "1.0", 1)).reply("POST").want(t, 200, api.Durable)
	for text, code := range map[string]int{
		handInOf(note(1), filler, "Connection: close\r\n"):          200,
		strings.Replace(handInOf(note(1), filler), "1.1", "1.0", 1): 200,
		requestStart + filler + "Content-Length: 2000000\r\n\r\n":   413,
	} {
		w := r.keptAlive().send(text)
		if got := w.reply("POST"); got.code != code {
			t.Errorf("%.80q got %d, want %d", text, got.code, code)
		}
		w.wantEnd()
	}
}
