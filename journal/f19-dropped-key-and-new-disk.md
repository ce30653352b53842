# F19: after a key was dropped, one new disk left forks unproven

**Found by** an independent test of key changes and new disks. Release e42b60d has it too. **Open.**

**How it showed.** Old honest heads were proven, the log's key was replaced and the old one dropped, and one auditor got a new disk. The log went dark, and a rival of each head came under the new key. Of 119 to 156 rivals, 20 to 30 got no evidence, in the 15 to 60 s that each run watched.

**Test.** `TestHeadsUnderADroppedKeyExposeRivalsAfterANewDisk` (sim), expected to fail.
