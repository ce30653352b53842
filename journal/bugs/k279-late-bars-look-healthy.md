# K279: the chart paints late minutes as healthy

**Open. Found by** a test of a584703 on real processes.

**How it showed.** With all clients stopped for 11 minutes, the bars past ten minutes have the healthy colour. A relay that is killed meanwhile counts as on time.

**Cause.** `chartOf` paints the median's bar over the late one. The cause of the second symptom has not been looked for.

**A fix to try.** Give a late median the late colour.

**Tests.** `TestAMinutePastTheGoalIsNotPaintedAsHealthy` (statuspage) is expected to fail. The killed relay is not tested.
