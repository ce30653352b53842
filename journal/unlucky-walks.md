# A test of the way up failed by chance

**Found by** a run of `go test ./...` on two cores.

**How it showed.** `TestUpstreamLeadsToAnAuditorDespiteALiar` (feed) said that 0 of 200 walks had arrived, where it wants 5. It failed in 1 of 60 further runs, and in 1 of 100 at 731bd34.

**Cause.** The test was wrong. A relay draws its way up at random every five seconds, so 200 walks a second apart are only some forty draws, of which about one in six succeeds.

**Fix.** It makes 1,000 walks and wants 50, twice the share. In 100 runs the fewest were 90, so the 0 was no lasting capture, which had been the other guess.

**Cost.** A second of test time.
