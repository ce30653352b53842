# K735: a TLS ticket links a JavaScript client's rounds

**Open. Found by** an independent test of the clients, on real processes. a584703 has it too.

**How it showed.** Chromium resumed a relay's TLS session in later rounds, with a new client and an empty storage. So did Node.

**Cause.** `credentials: "omit"` keeps cookies out, but not tickets, which belong to the browser or to Node's `fetch`.

**Why it stays.** `fetch` has no option for it, and the server that hands tickets out is the one that wants to track. In a browser, no fix is possible.

**What failed in Node.** `node:https` and a dispatcher of the client's own both resumed no session. Both also went past the dispatcher that the program had set, which is how a Node program
sets a proxy. That would show the relay the address of a user who hides it, which is worse.

**Meanwhile.** A round draws its relay anew, and a browser forgets tickets when it closes.

**Tests.** `TestNoTLSTicketLinksTheRequestsOfJavaScriptClients` (test/clients) is allowed to fail.
