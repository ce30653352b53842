# The hold, and how patience follows the traffic

This is the first design, and its study, as of b7e22d2. [Rounds](mix-rounds.md) and [the grid](mix-grid.md) replaced it.

**Problem.** A random publisher says nothing, but the time of publication does. Over half of all relays have a colluding
carrier, which hears of each of their crowds. At 140 hand-ins/s the whole network has under three crowds a second, so a
head that comes out just after one is placed. All figures are from `internal/rig/mixstudy` (see [mix-road.md](mix-road.md)):
the worst of 100 forks, and tags placed by a guesser that knows the time of the hand-in.

| option | 11,000/s | 460/s | 140/s |
|---|---|---|---|
| no hold (`-hold=false`) | 5.3 s, 22.4% | 59 s, 42.4% | 188 s, 52.2% |
| a smoothed window of at most 20 s (7162a81) | 5.6 s, 21.7% | 64 s, 21.3% | 187 s, 24.5% |
| **up to one round, of at most 60 s** | 5.7 s, 21.5% | 70 s, 21.2% | 203 s, 21.5% |
| up to two rounds (a variant of 036081c) | 6.3 s, 21.2% | 79 s, 21.4% | 214 s, 21.1% |
| one round, colluders report crowds without end (`-lie`) | 5.3 s, 22.1% | 58 s, 22.5% | 170 s, 22.7% |

A round is the age of the latest pooled crowd. It is the one measure of traffic that a relay has which fewer than four
liars cannot push to zero, and the last row shows that they gain about a point. Two rounds buy nothing.

**What failed.**
- The smoothed window looked good in steady traffic. After an idle spell it stayed long, and holds already drawn stayed
  longer: when 11,000 hand-ins/s began, the worst of 100 took 20.8 s and no run met 10 s (`-cold`, e580f67). Holds are now
  timed by a clock that counts rounds, so they shrink with the traffic at once: 6.8 s, and 95% of runs meet the goal in
  the first ten seconds of traffic.
- We guessed that small networks gain little from a hold, and let its cap grow with the number of relays. At 60 relays and
  21 hand-ins/s the guesser then placed 46.0%, against 27.9% with the full cap (popularity: 22.1%). Every network of 40
  relays now has the full cap. Smaller ones have no hold, which keeps trials quick and is a stated limit.

**Patience** is an eighth of a round and at least 2 ticks. It can be short because a retry goes to random publishers,
and only the fourth offer shows the relay itself. If feeds take up to 4 s where 1.5 s is assumed (`-feed 4`), needless
retries raise the share placed at 11,000/s to 28.3%, and the worst of 100 is 8.2 s.
