# Heads that others take

## Problem

We allowed each head one spelling and 8 KiB. The `go` command and transparency-dev/formats take more, so a log could
show their users a fork that no relay would accept. Reading `note.Open`, `tlog.ParseTree` and `Checkpoint.Unmarshal`
gave this list:

| they take | now |
|---|---|
| spare bits in the root; leading zeros in the size (formats) | Taken. Under an RFC 6962 signature the text is not signed, so it is written afresh. |
| blank lines, and anything after them, in the extensions | Taken: the text ends at the last blank line. |
| a text of 1,000,000 bytes (go), or of any length (formats) | 64 KiB at relays, 1 MiB within evidence. |
| a bad line after the log's good one; signature lines of any length | Nodes refuse that copy. `OpenHeld` drops the lines, which are not signed. |
| a root of another length; size 0 with any root | Refused. No entry can be proven in such a tree. |
| a size of 2^62 or more | Refused at relays, taken within evidence. |

Heads that were valid keep their IDs: none had a blank line in its text.

## Splitting a hand-in

A log can sign a text that ends with a blank line, a signature line and the start of another checkpoint. Without a
key, nothing tells that from two heads.

- Letting signatures decide would make splitting cost checks, on the path that needs none for settled heads.
- A length before each head would not survive a change of line ends.
- **Chosen:** in a series, a signed blank line is written as a tab, which no head may contain. Plain blank lines
  also work unless they imitate a head's end, so `curl` needs the tab only against a log that does just that.

## The bound

Any bound under a million bytes lets a log fork a `go` user out of the network's sight. But at that size, the default
budget of 120 heads an hour makes 40 GB in a window on every relay, and a megabyte of pollen for every client. At 64 KiB it is 2.6 GB.

## Outsized heads

At first a longer head was provable only from files, and one of size 2^62 not at all.

- Taking them everywhere costs the 40 GB above, and every key, tile and mirror counts in `int64`.
- Calling such a head misconduct by itself would accuse a log without two conflicting heads.
- **Chosen:** they exist only within evidence, and a log has one such piece, under a key of its own. That adds at most 2.25 MiB
  for each log, which fits one message between peers. Its heads are never stored alone, so no other code meets them.

`tlog` never returns on sizes from 2^62, so proofs are now checked by our own loop in `uint64`, which also replaced the one that found
a proof's old root. Capping the size would not do: two honest heads above the cap would pass for rivals of one size.

JSON's default escapes made a head of `<` six times as long, so evidence is written without them. Clients and alerts get no piece over
320 KiB: four large ones would pass a client's limit on an answer, and so hide the news of every other log.
