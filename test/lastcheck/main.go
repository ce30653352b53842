// Command finds runs real treepollen nodes on loopback. See README.md.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A check returns what is wrong, or "" if the system behaved.
var checks = map[string]func(*cluster) string{}

var (
	keep    = flag.Bool("keep", false, "keep the temporary folder")
	control bool
	began   = time.Now()
	cleanUp = func() {}
	ending  sync.Mutex
)

func main() {
	flag.Parse()
	if flag.Arg(0) == "check" && flag.NArg() == 2 {
		finish(checkFile(flag.Arg(1)))
	}
	if flag.Arg(0) == "last-check" && flag.NArg() >= 4 {
		os.Exit(lastCheck(flag.Arg(1), flag.Arg(2), flag.Arg(3), flag.Args()[4:]))
	}
	port, err := strconv.Atoi(flag.Arg(2))
	control = flag.Arg(3) == "control"
	if checks[flag.Arg(0)] == nil || err != nil || flag.NArg() > 3 && !control {
		fmt.Fprintf(os.Stderr, "usage: finds [flags] %s BINARY FIRST_PORT [control]\n       finds check RECORD\n",
			strings.Join(slices.Sorted(maps.Keys(checks)), "|"))
		os.Exit(2)
	}
	bin, err := filepath.Abs(flag.Arg(1))
	must(err)
	dir, err := os.MkdirTemp("", "finds-")
	must(err)
	c := newCluster(bin, dir, port)
	cleanUp = c.close
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // a closed output must not skip the clean-up
	go func() {
		select {
		case s := <-signals:
			abort("stopped by %v", s)
		case <-time.After(50 * time.Minute):
			abort("out of time")
		}
	}()
	finish(checks[flag.Arg(0)](c))
}

func finish(bug string) {
	ending.Lock()
	cleanUp()
	if bug != "" {
		fmt.Println("BUG:", bug)
		os.Exit(1)
	}
	fmt.Println("OK")
	os.Exit(0)
}

func abort(format string, args ...any) {
	ending.Lock()
	cleanUp()
	fmt.Printf("HARNESS: "+format+"\n", args...)
	os.Exit(2)
}

func must(err error) {
	if err != nil {
		abort("%v", err)
	}
}

func now() float64 { return float64(time.Since(began).Microseconds()) / 1e6 }

func say(format string, args ...any) { fmt.Printf("%6.1fs %s\n", now(), fmt.Sprintf(format, args...)) }

func sleep(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

// within polls until done, and reports whether that was in time.
func within(seconds float64, done func() bool) bool {
	for end := now() + seconds; !done(); sleep(0.2) {
		if now() > end {
			return false
		}
	}
	return true
}

// need is within for a step of the set-up.
func need(seconds float64, what string, done func() bool) {
	if !within(seconds, done) {
		abort("not within %.0f s: %s", seconds, what)
	}
}

// every repeats f in the background until stop, which waits for it.
func every(seconds float64, f func()) (stop func()) {
	quit, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for {
			select {
			case <-quit:
				return
			case <-time.After(time.Duration(seconds * float64(time.Second))):
				f()
			}
		}
	}()
	return sync.OnceFunc(func() { close(quit); <-done })
}

func each[T any](items []T, f func(T)) {
	var wg sync.WaitGroup
	for _, item := range items {
		wg.Add(1)
		go func() { defer wg.Done(); f(item) }()
	}
	wg.Wait()
}

func all[T any](items []T, f func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !f(item) })
}
