package browser

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/test/harness"
)

// tab is Chromium with one page open.
type tab struct {
	ctx context.Context

	mu                   sync.Mutex
	requests, complaints []string
}

func openTab(t *testing.T) *tab {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on the PATH")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancel)
	b := new(tab)
	b.ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	must.Do(chromedp.Listen(b.ctx, func(event any) {
		if sent, ok := event.(*network.EventRequestWillBeSent); ok {
			b.note(&b.requests, sent.Request.URL)
		}
	}))
	messages := chromedp.Console(b.ctx)
	go func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			b.note(&b.complaints, message.Text)
		}
	}()
	return b
}

func (b *tab) note(list *[]string, item string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	*list = append(*list, item)
}

func eval[T any](b *tab, format string, args ...any) T {
	return must.Get(chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(format, args...))))
}

func (b *tab) texts(selector string) []string {
	return eval[[]string](b, `[...document.querySelectorAll(%q)].map(e => e.innerText ?? e.textContent)`, selector)
}

func (b *tab) expect(t *testing.T, selector string, wanted ...string) {
	t.Helper()
	text := strings.Join(b.texts(selector), "\n")
	for _, want := range wanted {
		if !strings.Contains(text, want) {
			t.Errorf("%s lacks %q:\n%s", selector, want, text)
		}
	}
}

// open loads a page, which stays still for ten seconds.
func (b *tab) open(url string) {
	must.Do(chromedp.Do(b.ctx, chromedp.Navigate("about:blank"), chromedp.Navigate(url)))
	eval[int](b, `[...document.querySelectorAll("details")].map(d => d.open = true).length`)
}

func TestStatusPage(t *testing.T) {
	b := openTab(t)
	longLine := strings.Repeat("W", 600)
	nodes, spoil := startNetwork(t, longLine)
	page := nodes.Auditors[0].URL + "/"
	b.open(page + "#logs")
	b.expect(t, ".banner.good", "No fork is proven")
	b.expect(t, "#pulse", "4 of 4")
	b.screenshot("calm")
	spoil()

	t.Run("turns red by itself", func(t *testing.T) {
		harness.Await(t, "the page reloaded", func() bool {
			// It fails while the page reloads.
			text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.body.innerText`))
			return strings.Contains(text, "3 of 4") && strings.Contains(text, "two histories")
		})
		b.open(page)
		if green := b.texts(".good"); len(green) > 0 {
			t.Errorf("still green: %q", green)
		}
	})

	t.Run("shows each log, the fork and the nodes", func(t *testing.T) {
		b.expect(t, ".banner.bad", hostileOrigin+" has signed two histories. First seen 20")
		b.expect(t, ".banner.warn", "example.com/tagger signs enough heads", "Some relays are silent")
		b.expect(t, "tbody tr:nth-child(1)", "1,000,000,100", "forked", "1 unresolved")
		b.expect(t, "tbody tr:nth-child(2)", "example.com/tagger", "of 10", "over budget")
		b.expect(t, "tbody tr:nth-child(3)", "example.com/honest", "300", " heads", "1 from polls", "no conflict seen")
		b.expect(t, ".fork svg", "last common head", "below size 1,000,000,050")
		b.expect(t, ".branch", "size 1,000,000,050", "as someone else saw it", "size 1,000,000,100", "as this auditor saw it")
		if colours := eval[[]string](b, `[...document.querySelectorAll(".branch circle")].map(e => getComputedStyle(e).fill)`); len(slices.Compact(colours)) != 1 {
			t.Errorf("the branches have the colours %q", colours)
		}
		b.expect(t, "#unresolved", "size 2,000,000,000")
		b.expect(t, "#nodes h2", "3 of 4 heard", "1 of 1 heard")
		b.expect(t, "#nodes li:has(.warn)", "relay-4", "silent")
	})

	t.Run("keeps hostile text as text", func(t *testing.T) {
		b.expect(t, "tbody th", hostileOrigin)
		b.expectNothingForeign(t)
		must.Get(chromedp.RunResponse(b.ctx, chromedp.Click(chromedp.CSS(".banner.bad a"))))
		b.expect(t, ".fork details", hostileOrigin, hostileLine, `\u202etsenoh`, longLine)
		b.expectNothingForeign(t)
	})

	t.Run("loads nothing else", func(t *testing.T) {
		evidence := eval[string](b, `location.href.split("#")[0]`)
		b.mu.Lock()
		defer b.mu.Unlock()
		if !slices.Equal(slices.Compact(b.requests), []string{page, evidence}) || len(b.complaints) > 0 {
			t.Errorf("requests %q, complaints %q", b.requests, b.complaints)
		}
	})

	t.Run("would not run a script that got in", func(t *testing.T) {
		if eval[bool](b, `{const s = document.createElement("script"); s.text = "window.ran = true"; document.body.append(s); s.remove(); !!window.ran}`) {
			t.Error("the content security policy lets a script run")
		}
	})

	t.Run("fits phones and desks, light and dark", func(t *testing.T) {
		for scheme, background := range map[string]string{"light": "rgb(246, 245, 241)", "dark": "rgb(20, 23, 20)"} {
			for _, width := range []int64{320, 390, 800, 1280} {
				b.open(page)
				b.checkLayout(t, "auditor", scheme, background, width)
				b.open(eval[string](b, `document.querySelector(".banner.bad a").href`))
				b.checkLayout(t, "evidence", scheme, background, width)
			}
		}
	})

	t.Run("offers files that its command verifies", func(t *testing.T) {
		for _, url := range []string{page, nodes.Relays[0].URL} {
			b.open(url)
			command := strings.Fields(b.texts(".command")[0])
			dir := b.download(t, map[string]string{".button.main": command[len(command)-1], ".button:not(.main)": "logs.toml"})
			verify := exec.Command(must.Get(os.Executable()), command[1:]...)
			verify.Dir = dir
			if output, err := verify.CombinedOutput(); err != nil || !bytes.Contains(output, []byte("differ at size 1000000050")) {
				t.Errorf("%q: %v\n%s", command, err, output)
			}
		}
	})

	t.Run("leads to the page of one log", func(t *testing.T) {
		b.open(page)
		must.Get(chromedp.RunResponse(b.ctx, chromedp.Click(chromedp.CSS("tbody tr:nth-child(3) a"))))
		if rows := b.texts("tbody tr, .bad"); len(rows) != 1 || !strings.Contains(rows[0], "example.com/honest") {
			t.Errorf("rows: %q", rows)
		}
	})

	t.Run("a relay shows its traffic only on the private port", func(t *testing.T) {
		relay := nodes.Relays[0]
		for name, url := range map[string]string{"relay": relay.URL, "relay-private": strings.TrimSuffix(relay.Metrics, "metrics")} {
			b.open(url)
			b.expect(t, ".banner", hostileOrigin+" has signed two histories", "This relay takes heads")
			b.expect(t, "#nodes", "auditor-1", "answers")
			if text := b.texts("body")[0]; strings.Contains(text, "Hand-ins") != (name == "relay-private") || len(b.texts("script, img")) > 0 {
				t.Errorf("%s:\n%s", name, text)
			}
			for _, width := range []int64{320, 1280} {
				b.checkLayout(t, name, "light", "rgb(246, 245, 241)", width)
			}
		}
	})
}

func (b *tab) expectNothingForeign(t *testing.T) {
	t.Helper()
	if got := b.texts(`script, img, iframe, body style, [onerror], [href^="javascript"]`); len(got) > 0 {
		t.Errorf("the log put elements on the page: %q", got)
	}
	if title := eval[string](b, "document.title"); title != "Fork proven · auditor-1 · treepollen" {
		t.Errorf("the title is %q", title)
	}
}

func (b *tab) checkLayout(t *testing.T, name, scheme, background string, width int64) {
	must.Get(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
		Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}},
	}))
	var phone []chromedp.EmulateViewportOption
	if width < 500 {
		phone = append(phone, chromedp.EmulateMobile)
	}
	must.Do(chromedp.Do(b.ctx, chromedp.EmulateViewport(width, 800, phone...)))
	if got := eval[string](b, `getComputedStyle(document.body).backgroundColor`); got != background {
		t.Errorf("%s: the background is %s", scheme, got)
	}
	// Cards clip their content, so a page that does not scroll may still hide some.
	if wide := eval[[]string](b, `[...document.querySelectorAll("body *")].filter(e => {
		const box = e.getBoundingClientRect();
		return box.left < 0 || box.right > %d || e instanceof HTMLElement && e.clientWidth && e.scrollWidth > e.clientWidth + 1;
	}).map(e => e.outerHTML.slice(0, 60))`, width); len(wide) > 0 {
		t.Errorf("%d pixels are too few for %q", width, wide)
	}
	b.screenshot(fmt.Sprintf("%s-%s-%d", name, scheme, width))
}

func (b *tab) screenshot(name string) {
	if dir := os.Getenv("TREEPOLLEN_SCREENSHOTS"); dir != "" {
		picture := must.Get(chromedp.Run(b.ctx, chromedp.FullScreenshot(100)))
		must.Do(os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o644))
	}
}

// download clicks each selector, and waits for its file.
func (b *tab) download(t *testing.T, files map[string]string) (dir string) {
	dir = t.TempDir()
	must.Get(chromedp.CallBrowser(b.ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{
		Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: dir,
	}))
	for selector, name := range files {
		must.Do(chromedp.Do(b.ctx, chromedp.Click(chromedp.CSS(selector))))
		for {
			if file, err := os.Stat(filepath.Join(dir, name)); err == nil && file.Size() > 0 {
				break
			}
			if !clock.Sleep(b.ctx, 20*time.Millisecond) {
				t.Fatalf("a click on %s never gave %s", selector, name)
			}
		}
	}
	return dir
}
