package alert_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/auditor/alert"
)

func script(t *testing.T, text string) (sink alert.Sink, dir string) {
	dir = t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "script"), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return alert.Sinks([]string{"sh", "script", "two words"}, dir, "")[0], dir
}

func TestACommandGetsHostileTextOnlyAsJSON(t *testing.T) {
	sink, dir := script(t, `cat >input; { printf '<%s>' "$@"; env; } >surroundings`)
	sent := alert.NewTest("auditor-0", time.Now())
	sent.Log.Origin = "hostile'\"; $(touch made) `touch made`\n"
	if err := alert.Send(t.Context(), sink, sent); err != nil {
		t.Fatal(err)
	}
	var got alert.Alert
	input, _ := os.ReadFile(filepath.Join(dir, "input"))
	if err := json.Unmarshal(input, &got); err != nil || got.Log != sent.Log || strings.Count(string(input), "\n") != 1 {
		t.Errorf("the command read %q (%v)", input, err)
	}
	surroundings, _ := os.ReadFile(filepath.Join(dir, "surroundings"))
	if !strings.HasPrefix(string(surroundings), "<two words>") || strings.Contains(string(surroundings), "touch made") {
		t.Errorf("arguments and environment: %.200s", surroundings)
	}
	if files, _ := os.ReadDir(dir); len(files) != 3 {
		t.Errorf("files: %v", files)
	}
}

func TestAFailingCommandIsQuotedBriefly(t *testing.T) {
	sink, _ := script(t, `echo no pager >&2; head -c 1000000 /dev/zero | tr '\0' x >&2; exit 3`)
	err := alert.Send(t.Context(), sink, alert.Alert{})
	if err == nil || !strings.HasPrefix(err.Error(), `exit status 3: "no pager\n`) || len(err.Error()) > 600 {
		t.Errorf("got %.700v", err)
	}
}

func TestACommandThatHangsIsEndedWithItsChildren(t *testing.T) {
	sink, dir := script(t, `sleep 600 >pipe & wait`)
	if err := syscall.Mkfifo(filepath.Join(dir, "pipe"), 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- alert.Send(ctx, sink, alert.Alert{}) }()
	// The pipe opens once the child runs, and ends once the child has.
	pipe, err := os.Open(filepath.Join(dir, "pipe"))
	cancel()
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	if err := <-result; err == nil {
		t.Error("a killed command counts as a delivery")
	}
	_ = pipe.SetReadDeadline(time.Now().Add(time.Minute)) // Not every system has deadlines on pipes.
	if _, err := io.ReadAll(pipe); err != nil {
		t.Errorf("the child lives on: %v", err)
	}
}

func TestOnlyAWebhooksSuccessIsADelivery(t *testing.T) {
	sent := alert.NewTest("auditor-0", time.Now())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var got alert.Alert
		switch err := json.NewDecoder(r.Body).Decode(&got); {
		case r.URL.Path == "/login":
		case r.URL.Path == "/moved":
			http.Redirect(w, r, "/login", http.StatusFound)
		case r.URL.Path == "/hook" && err == nil && got.ID == sent.ID && r.Header.Get("Idempotency-Key") == sent.ID:
			w.WriteHeader(http.StatusAccepted)
		default:
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	send := func(path string) error {
		return alert.Send(t.Context(), alert.Sinks(nil, "", server.URL+path+"?token=secret")[0], sent)
	}
	if err := send("/hook"); err != nil {
		t.Error(err)
	}
	failures := map[string]error{"302": send("/moved"), "500": send("/broken")}
	server.Close()
	failures["refused"] = send("/hook")
	for want, err := range failures {
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("want %q and no token, got %v", want, err)
		}
	}
}
