// Goservice is a site that offers a relay under one of its paths. Clients use http://SITE/gossip as the relay's URL.
//
// The relay is its own process, with this site in its trusted_proxies.
package main

import (
	"flag"
	"fmt"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"
)

// clientRoutes leaves out the relay's page and status.
var clientRoutes = []string{"/v1/pollinate", "/v1/pollen", "/v1/collect", "/v1/forks", "/v1/directory", "/v1/check"}

// mountRelay is the part to copy. Keep these routes out of your access log, and of any middleware that sets a cookie.
func mountRelay(site *http.ServeMux, path, relayAddr string) {
	proxy := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "http", Host: relayAddr})
			// The site's cookies and credentials are none of the relay's business.
			r.Out.Header = http.Header{"Accept-Encoding": r.In.Header["Accept-Encoding"]}
			r.SetXForwarded()
		},
		Transport: &http.Transport{MaxConnsPerHost: 850, MaxIdleConnsPerHost: 256, IdleConnTimeout: 4 * time.Second, DisableCompression: true},
	}
	for _, route := range clientRoutes {
		site.Handle(path+route, http.StripPrefix(path, proxy))
	}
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
	server := http.Server{Addr: *listen, Handler: newSite(*relay), ReadTimeout: 15 * time.Second}
	log.Fatal(server.ListenAndServe())
}
