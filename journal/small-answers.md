# Smaller answers

**Problem.** A hand-in with its collects moved 17 to 20 KB. Each answer had the pollen of all 14 logs, and each collect repeated every proof.
Both clients read only the pollen of their own heads' logs, and only the results that they still waited for.

| Option | Bytes, both ways | CPU | Kept |
|---|---|---|---|
| `brief=1`: only the pollen that a head can be compared with. `skip=`: no results for heads that had theirs. | New network: from 18.3 to 10.1 KB, with 12 relays. Mature: 7.3 KB. | less | yes |
| gzip for every answer | four verdicts: from 7.8 to 4.4 KB | 48 µs with klauspost/compress and 274 with the standard library, beside 45 for the whole request | no |
| gzip for answers about more than eight heads, long lists and the directory | a directory of seven nodes: from 4.8 to 1.8 KB | in the client's turn; the directory once for each edition | yes |
| The whole pollen compressed once, and spliced into each answer | about a fifth less, by calculation: it is mostly signatures | little | not built: `brief` drops more |
| The client names the pollen that it already has | the least | | no: that is a cookie |

The goal was several times smaller, and this is about half. What is left is the heads, a cosigned head for each log, and some 25 hashes for each proof.
Even in binary those are about 5 KB.

Both wishes are functions of what the relay already has: the heads, and its own answers. The JavaScript client's list of open heads also depends on
which cosignatures it accepts, so it keeps another list for `skip`. A program that sends neither gets what it always got, and a relay that knows neither ignores them.

A relay could remember what it has sent, and need no `skip`. But an answer that broke off would then lose its verdicts.

klauspost/compress is five times as quick. But it stores a block in which nothing repeats, where Huffman codes alone save a quarter of base64. Only rare answers
are compressed, so the standard library stayed. By calculation, a flooder who asks for gzip costs twice as much, within its own turns.
