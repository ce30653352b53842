package main

import (
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
)

func TestCheckNamesWhatIsWrong(t *testing.T) {
	u, base := newUser(t), must.Get(procs.FreePorts(16))
	u.run(fmt.Sprintf("init --dir net --relays 4 --auditors 1 --logs logs.toml --base-port %d", base))
	edit := func(node, old, replacement string) {
		file := "net/" + node + "/node.toml"
		u.write(file, strings.Replace(u.read(file), old, replacement, 1))
	}
	at := func(port int) string { return fmt.Sprint("127.0.0.1:", base+port) }
	behindProxy := func(port int) string {
		proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: at(port)}))
		t.Cleanup(proxy.Close)
		return proxy.URL
	}
	edit("relay-1", "trusted_proxies = []", `trusted_proxies = ["127.0.0.1/32"]`)
	edit("relay-4", at(10), at(15)) // It listens for peers where none looks.
	u.start("up", "net")
	u.awaitStatus("http://"+at(12), ": ready")
	check := "check --keeper " + regexp.MustCompile(`keeper = "(.*)"`).FindStringSubmatch(u.read("net/relay-1/node.toml"))[1] + " "

	for _, healthy := range []string{behindProxy(0), "http://" + at(3), "http://" + at(12)} {
		u.await("exit 0", func() string {
			stdout, _, err := u.try(check + healthy)
			if err == nil && strings.Contains(stdout, "answers with the node's key") {
				return "exit 0"
			}
			return stdout
		})
	}
	for line, cause := range map[string]string{
		check + behindProxy(3):     "FAIL  proxy      requests come through a proxy that is not in trusted_proxies",
		check + behindProxy(12):    "FAIL  proxy      requests come through a proxy that is not in trusted_proxies",
		check + "http://" + at(0):  "FAIL  proxy      this came from trusted_proxies without X-Forwarded-For",
		check + "http://" + at(9):  "FAIL  peer port  peers cannot reach the node at " + at(10),
		check + "http://" + at(10): "FAIL  url",
		"check --keeper " + strings.Repeat("A", 43) + "= http://" + at(3): "FAIL  directory",
	} {
		if stdout, _, err := u.try(line); err == nil || !strings.Contains(stdout, cause) {
			t.Errorf("%s ended with %v, and lacks %q:\n%s", line, err, cause, stdout)
		}
	}
}
