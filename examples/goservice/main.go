// Goservice is a site that offers a relay under one of its paths. Clients use http://SITE/gossip as the relay's URL.
//
// The relay is its own process, with this site in its trusted_proxies.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"time"
)

// clientRoutes leaves out the relay's page and status.
var clientRoutes = []string{"/v1/pollinate", "/v1/pollen", "/v1/collect", "/v1/forks", "/v1/directory", "/v1/check"}

// mountRelay and its helpers are the part to copy. Keep these routes out of your access log, and of any middleware that sets a cookie.
func mountRelay(site *http.ServeMux, path, relayAddr string) {
	proxy := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "http", Host: relayAddr})
			// The site's cookies and credentials are none of the relay's business.
			r.Out.Header = http.Header{"Accept-Encoding": r.In.Header["Accept-Encoding"]}
			r.SetXForwarded()
		},
		// A client that reads slowly must not hold a connection to the relay.
		ModifyResponse: func(answer *http.Response) error {
			defer answer.Body.Close()
			body, err := io.ReadAll(answer.Body)
			answer.Body = io.NopCloser(bytes.NewReader(body))
			return err
		},
		ErrorLog:  log.New(io.Discard, "", 0), // Its lines would name a client whose request breaks off.
		Transport: &http.Transport{MaxConnsPerHost: 850, MaxIdleConnsPerHost: 256, IdleConnTimeout: 4 * time.Second, DisableCompression: true},
	}
	relay := http.StripPrefix(path, whenComplete(proxy))
	for _, route := range clientRoutes {
		site.Handle(path+route, relay)
	}
}

// whenComplete reads a request to its end first, so that an unfinished one takes no connection to the relay.
func whenComplete(next http.Handler) http.Handler {
	const short, relayLimit = 16 << 10, 1 << 20
	long := &room{bySender: map[string]int{}}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(io.LimitReader(r.Body, short))
		if len(body) == short {
			sender, _, _ := net.SplitHostPort(r.RemoteAddr)
			if !long.add(sender, 1) {
				sayBusy(w)
				return
			}
			defer long.add(sender, -1)
			body, err = io.ReadAll(io.LimitReader(io.MultiReader(bytes.NewReader(body), r.Body), relayLimit+1)) // The relay refuses a longer one.
		}
		if err != nil {
			http.Error(w, "the request broke off", http.StatusBadRequest)
			return
		}
		r.Body, r.ContentLength, r.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
		next.ServeHTTP(w, r)
	})
}

// A room bounds the long requests that the site has in memory, and those of each address.
type room struct {
	mu       sync.Mutex
	all      int
	bySender map[string]int
}

func (r *room) add(sender string, count int) (fits bool) {
	const places, placesOfOne = 64, 8
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.all+count > places || r.bySender[sender]+count > placesOfOne {
		return false
	}
	r.all += count
	if r.bySender[sender] += count; r.bySender[sender] == 0 {
		delete(r.bySender, sender)
	}
	return true
}

// sayBusy answers as a relay does.
func sayBusy(w http.ResponseWriter) {
	maps.Copy(w.Header(), http.Header{
		"Content-Type": {"application/json"}, "Retry-After": {"1"},
		"Access-Control-Allow-Origin": {"*"}, "Access-Control-Expose-Headers": {"Retry-After"},
	})
	w.WriteHeader(http.StatusServiceUnavailable)
	fmt.Fprintln(w, `{"error":"the relay is busy"}`)
}

func newSite(relayAddr string) http.Handler {
	site := http.NewServeMux()
	site.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "the site") })
	mountRelay(site, "/gossip", relayAddr)
	return site
}

func main() {
	listen := flag.String("listen", "127.0.0.1:8080", "the site's address")
	relay := flag.String("relay", "127.0.0.1:7000", `"listen" in the relay's node.toml`)
	flag.Parse()
	server := http.Server{Addr: *listen, Handler: newSite(*relay), ReadTimeout: 15 * time.Second, WriteTimeout: 2 * time.Minute}
	log.Fatal(server.ListenAndServe())
}
