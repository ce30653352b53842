# K480: a pin that came an edition before the new key freed no auditor

**Found by** an independent test of [K430's fix](k430-pin-from-before-a-theft.md), which left this case. It was never released.

**How it showed.** Auditors had cosigned a thief's head. The keeper pinned a true checkpoint, and they restarted. The next edition replaced the log's key, and they restarted again. They stayed on the thief's tip.

**Cause.** A mirror opens its stored tip under the present directory. Its next write recorded that directory's pin as the one under which it had taken the tip, so the pin no longer counted as new.

**Fix.** The pin is stored only with a new tip.

**Cost.** If an honest log does not grow between a new pin and a change of keys, a restart sets its hashes aside until the log has linked them. Speed was not measured.

**Limit.** A thief that moves the tip on after the pin, while its key is still listed, calls for another pin.

**Test.** `TestAPinThatComesBeforeTheNewKeyFreesAnAuditorThatRestartedBetweenThem` (sim).
