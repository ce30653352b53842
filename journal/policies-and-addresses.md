# Policies, and logs with several addresses

## tlog-policy

Other verifiers could not require the network's auditors without copying keys one by one.

- A policy's groups nest, so `head.Quorum` is now a tree of rules, of which "k of n" is the flat case. Flattening a policy would have accepted sets that it refuses.
- `quorum none` is valid there. A client refuses it, since it would let a head go on a relay's word.
- A policy's URL has no stated API. Assuming tiles would get an RFC 6962 log blamed for withholding, so the log is asked, as for Sigstore's trusted root.
- Sigsum's published policies have keys in hex, which the C2SP text does not allow. We read both; all four that sigsum-go ships import.

Tessera v1.0.4 reads the policy that we write, and gets its quorum (`TestAnMLDSALogUnderTheNetworksPolicy`).

## Several URLs

| Option | Result |
|---|---|
| Always the first that answers | Not built. A first address that is stale, with status 200, holds every auditor back. |
| Stay with the last that worked | Not built. One failure of a good address could move an auditor to a stale one for good. |
| Poll all each time | Not built. It multiplies the requests. |
| Poll them in turn, and ask a failed one last for a minute | Chosen. To the mirror this looks like front ends at different sizes, which it already bears. |

It costs a log with several addresses its conditional requests, since one server's `ETag` means nothing to another. An address that hangs delays one request by 15 s after each rest.
