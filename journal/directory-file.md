# The directory is signed TOML, and the node keeps two copies

**Problem.** The directory travels by peer, HTTP, mail and editor. People must be able to read it, a changed
line end must not break it, and a node must never go back to an older one.

**Format.** I considered three, and built only the last.

- A signed note, as logs use. The signature covers exact bytes, so CRLF breaks it, and the file is not TOML.
- Signing a canonical encoding of the parsed content. Any reformatting survives, but the TOML parser then runs
  on unsigned input from anyone who can POST, and comments in the file would be unsigned text that looks vouched for.
- A signature in a comment on the first line, over the rest with line ends and blank lines normalised. The file
  stays TOML, and nothing is parsed before the signature passes.

I expected that TOML might be too slow at full size. It is not: verifying, parsing and indexing take 2.4 ms for
480 nodes (79 KB) and 5.3 ms for 1,000 (164 KB), by `go test ./internal/directory -bench Open` on a shared AMD EPYC.
So there is no binary form. The signed file spells out all defaults, so that two releases cannot read one
edition differently.

**Two copies.** A node must write only under `data/`, and must start when that folder is gone. So the operator's
`directory` is the floor and `data/directory` is the newest seen. The node saves an edition before it uses it,
also the one that it starts from: otherwise an older file dropped in later would win at the next start. A node
that loses its disk does go back to the operator's copy until a peer corrects it. I found no way round that short
of writing outside `data/`.

**Removal is a crash.** Peers stop talking to a relay as soon as it leaves the directory, so removing three
neighbours could take every copy of a head in a small network. The keeper's `sign` refuses more than two removals
in an edition. It is a guard on the keeper's side only: nodes follow whatever the keeper signs, since a node that
missed editions cannot tell one large step from several small ones.

**The lock.** One process a folder is enforced by `flock` on the folder itself. A lock file under `data/` would
vanish when that folder is deleted, and let a second process in beside the first.
