# K279: the chart paints late minutes as healthy

**Found by** a test of a584703 on real processes.

**How it showed.** With all clients stopped for 11 minutes, the bars past ten minutes have the healthy colour. A relay that is killed meanwhile counts as on time.

**Cause.** `chartOf` paints the median's bar over the late one.

**Fix.** A late median has the late colour. The killed relay was on time because canaries come only every four minutes once six wait. A relay that no auditor hears is now `unknown`.

**Cost.** None.

**Tests.** `TestAMinutePastTheGoalIsNotPaintedAsHealthy` (statuspage), `TestWithoutClientsNoHeadsAreSaidToGetOutAndNoDeadRelayIsOnTime` (sim).
