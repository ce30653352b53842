package source

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func connectTwice(log *simlog.Log, first http.HandlerFunc) (*Source, *head.Logs) {
	logs := must.Get(head.NewLogs([]head.LogConfig{{
		Origin: log.Origin(), Key: log.Key(), API: log.API(), URL: "http://first.test/", URLs: []string{"http://second.test/"},
	}}))
	hosts := http.NewServeMux()
	hosts.Handle("first.test/", first)
	hosts.Handle("second.test/", log)
	return New(logs.All()[0], &http.Client{Transport: front(hosts.ServeHTTP)}), logs
}

func TestOneGoodAddressIsEnough(t *testing.T) {
	status := func(code int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
	}
	for _, api := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		for fault, first := range map[string]http.HandlerFunc{
			"broken": status(http.StatusInternalServerError), "gone": status(http.StatusNotFound),
			"busy": status(http.StatusTooManyRequests), "senseless": status(http.StatusOK), "stale": newLog(api, 300).ServeHTTP,
		} {
			synctest.Test(t, func(t *testing.T) {
				log := newLog(api, 1000)
				s, logs := connectTwice(log, first)
				largest := int64(0)
				for range 3 {
					largest = max(largest, must.Get(s.Latest(t.Context(), logs)).Size())
				}
				if largest != 1000 {
					t.Errorf("%s, %s: polls reach size %d", api, fault, largest)
				}
				wantLink(t, s, log, log.Tree(700), 1000)
			})
		}
	}
}

func TestAFailedAddressRestsAndIsAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked := 0
		s, logs := connectTwice(newLog(simlog.Tiles, 5), func(w http.ResponseWriter, _ *http.Request) {
			asked++
			w.WriteHeader(http.StatusInternalServerError)
		})
		for rests := 1; rests <= 2; rests++ {
			for range 5 {
				must.Get(s.Latest(t.Context(), logs))
			}
			if asked != rests {
				t.Fatalf("asked %d times, want %d", asked, rests)
			}
			time.Sleep(restTime)
		}
	})
}
