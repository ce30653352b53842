package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/rig/simlog"
)

func TestLocateFindsTheFirstEntryThatDiffers(t *testing.T) {
	for _, api := range []simlog.API{head.APITiles, head.APIRFC6962, head.APISumDB, head.APIRekor, head.APISigsum} {
		for _, c := range []struct{ shared, forked, public int64 }{{300, 311, 1000}, {2, 5, 5}, {512, 700, 1000}, {123_456_789, 900_000_001, 1e9}} {
			t.Run(fmt.Sprint(api, c), func(t *testing.T) {
				t.Parallel()
				config := simlog.Config{Origin: "log.example", API: api, Size: c.public}
				log, twin := simlog.New(config), simlog.New(config)
				hidden := twin.Fork("hidden", c.shared)
				twin.Show(hidden)
				here, there := httptest.NewServer(log), httptest.NewServer(twin)
				defer here.Close()
				defer there.Close()
				logs := scratchFile(t, []byte(log.TOML(here.URL, 120)))
				fork := expectRun(t, string(hidden.Sign(c.forked).Note), 0, fmt.Sprintf("one of 0 to %d;", c.forked-1),
					"judge", "--logs", logs, "--ask", scratchFile(t, log.Head().Note), "-")

				want := fmt.Sprintf("first differ at entry %d\n", c.shared)
				expectRun(t, fork, 0, want, "locate", "--logs", logs, "-", here.URL, there.URL+"/")
				expectRun(t, fork, 0, want, "locate", "--logs", logs, "-", there.URL, here.URL)
				expectRun(t, fork, 1, "no place gave the hashes", "locate", "--logs", logs, "-", here.URL, t.TempDir())
				expectRun(t, fork, 1, "neither a URL nor a folder", "locate", "--logs", logs, "-", logs)
			})
		}
	}
}

func TestLocateAsksOnlyThePlacesThatItIsGiven(t *testing.T) {
	log := simlog.New(simlog.Config{Origin: "log.example", Size: 1000})
	private := httptest.NewServer(log)
	defer private.Close()
	public := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("the log was asked for %s", r.URL)
	}))
	defer public.Close()
	fork := expectRun(t, string(log.Fork("hidden", 300).Sign(311).Note), 0, "one of 0 to 310;",
		"judge", "--logs", scratchFile(t, []byte(log.TOML(private.URL, 120))), "--ask", scratchFile(t, log.Head().Note), "-")
	logs := scratchFile(t, fmt.Appendf(nil, "%s\nurls = [%q]\n", log.TOML(public.URL, 120), public.URL+"/further"))
	absent := httptest.NewServer(http.NotFoundHandler())
	defer absent.Close()
	expectRun(t, fork, 1, "no place gave the hashes", "locate", "--logs", logs, "-", private.URL, absent.URL)
}
