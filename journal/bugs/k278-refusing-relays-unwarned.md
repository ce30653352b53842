# K278: an auditor's page does not warn of relays that refuse hand-ins

**Found by** a test of a584703 on real processes.

**How it showed.** The proxies of 9 of 11 relays answer 502. After five minutes the auditor's page has no warning. If another relay drops heads, it says "Elsewhere it would take about 3 s".

**Cause.** A refusal counts as unknown. `Warnings` ignores that, and so does the branch of `Answer` for a relay that drops.

**Fix.** `Warnings` names the relays that are heard and take no canary, once they are over a tenth, as it does the silent ones. Both answers count the relays whose time is not known.

**Cost.** Relays that tell canaries to retry under overload raise the warning too.

**Tests.** `TestAnAuditorWarnsOfRelaysThatTakeNoHandIns` (sim). Also seen on real processes, behind an nginx that answers 502 or refuses POST.
