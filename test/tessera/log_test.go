package tessera

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/transparency-dev/tessera"
	"github.com/transparency-dev/tessera/storage/posix"
	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
)

const origin = "example.com/tessera"

// A folder is one copy of a Tessera log.
type folder struct {
	t      *testing.T
	dir    string
	signer note.Signer
	config head.LogConfig
}

func newLog(t *testing.T) *folder {
	private, public, err := note.GenerateKey(rand.Reader, origin)
	must.Do(err)
	return &folder{t: t, dir: t.TempDir(), signer: must.Get(note.NewSigner(private)), config: head.LogConfig{Origin: origin, Key: public}}
}

// serve puts the folder on the web, as the POSIX driver is meant to be used.
func (f *folder) serve() {
	server := httptest.NewServer(http.FileServer(http.Dir(f.dir)))
	f.t.Cleanup(server.Close)
	f.config.URL = server.URL + "/"
}

// fork copies the folder, which no appender may have open.
func (f *folder) fork() *folder {
	copied := &folder{t: f.t, dir: f.t.TempDir(), signer: f.signer}
	must.Do(os.CopyFS(copied.dir, os.DirFS(f.dir)))
	return copied
}

func (f *folder) checkpoint() []byte {
	return must.Get(os.ReadFile(filepath.Join(f.dir, "checkpoint")))
}

func quickly() *tessera.AppendOptions {
	return tessera.NewAppendOptions().WithCheckpointInterval(100*time.Millisecond).WithBatching(256, 20*time.Millisecond)
}

// open starts an appender and integrates count entries. It goes on publishing
// until ctx ends, and drain waits until it has published them all.
func (f *folder) open(ctx context.Context, client *http.Client, options *tessera.AppendOptions, count int) (drain func(context.Context) error) {
	driver := must.Get(posix.New(ctx, posix.Config{Path: f.dir, HTTPClient: client}))
	appender, drain, _, err := tessera.NewAppender(ctx, driver, options.WithCheckpointSigner(f.signer))
	if err != nil {
		f.t.Fatal(err)
	}
	var futures []tessera.IndexFuture
	for i := range count {
		futures = append(futures, appender.Add(ctx, tessera.NewEntry(fmt.Appendf(nil, "entry %d in %s", i, f.dir))))
	}
	for _, future := range futures {
		must.Get(future())
	}
	return drain
}

// grow appends entries that no other copy has, and returns the checkpoint that covers them.
func (f *folder) grow(options *tessera.AppendOptions, count int) []byte {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), patience)
	defer cancel()
	if err := f.open(ctx, nil, options, count)(ctx); err != nil {
		f.t.Fatalf("Tessera did not publish: %v", err)
	}
	return f.checkpoint()
}

// growRefused appends entries, and returns the checkpoint that the witness
// refused, with its last answer. The log must not get to publish it.
func (f *folder) growRefused(options *tessera.AppendOptions, count int) (checkpoint []byte, status int) {
	f.t.Helper()
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	before, calls := f.checkpoint(), &callRecorder{}
	f.open(ctx, &http.Client{Transport: calls}, options, count)
	// Tessera goes on from a 409 or a 503, and gives up a round at anything else.
	await(f.t, "the witness decides", func() bool {
		checkpoint, status = calls.last()
		return status != 0 && status != http.StatusConflict && status != http.StatusServiceUnavailable
	})
	if after := f.checkpoint(); string(after) != string(before) {
		f.t.Fatalf("the log got a cosignature:\n%s", after)
	}
	return checkpoint, status
}

// callRecorder remembers a log's last witness call.
type callRecorder struct {
	mu         sync.Mutex
	checkpoint []byte
	status     int
}

func (c *callRecorder) RoundTrip(r *http.Request) (*http.Response, error) {
	_, checkpoint, _ := bytes.Cut(must.Get(io.ReadAll(must.Get(r.GetBody()))), []byte("\n\n"))
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.checkpoint, c.status = checkpoint, response.StatusCode
	}
	return response, err
}

func (c *callRecorder) last() ([]byte, int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.checkpoint, c.status
}
