# K340: a round that reached nobody gave no error

**Fixed. Found by** a reading of the clients, and confirmed by the test below.

**How it showed.** An offline client with no heads got nil from `Pollinate`. So did one whose every fetch of the directory failed, as long as its heads were taken. JavaScript did not throw even if no relay took a head.

**Cause.** Go dropped the directory's error if the hand-in had none, and an empty hand-in has none. JavaScript dropped both errors.

**Fix.** A round always tells if no node gave the directory, if no relay took a head, or if it had no head and no relay gave the news of forks. JavaScript throws a `RoundError`, which has the outcomes.

**What did not work.** To fail on every such rumour would let one relay cause errors at will. `TestIdleClientHearsOfAForkButBelievesNoRumour` refused that. Since [K800](k800-news-that-never-came.md), a round fails if no relay at all gives its list.

**Cost.** A JavaScript program must catch `RoundError`, or an outage ends it. A rumour of a fork that its relay does not answer for is taken to the round's other relays.

**Tests.** `TestBothClientsReportWhatTheModelSays` (test/clients) runs Go and JavaScript on the same seeded stories of heads, editions and outages, against a plain model.
