# A validator was said to serve in a term from before its start (not reproduced)

**Found by** `chaos` with seed 72014, once, on unreleased work that could change the members. Its record is lost.

**How it showed.** "`healing`: v1 takes part in term 4398046511146, but started after a stub held term 4398046511146".

**What is known.** That work counted changes of members in a term's top 24 bits, so this was turn 42 of the fifth committee. There a
node that started as a follower raised no term, and could become a validator with no restart. Its checker had to work out who
was a validator when. Both are likely places for the fault, and neither exists here. That is an inference, not a diagnosis.

**What was tried.**

- Reading. A validator serves only once healed, and heals only above the highest term of a quorum, which meets the quorum that granted
  the stub's term. The checker can only place a start too early, which accuses nobody.
- The simulation now makes the same check, on one clock, every few milliseconds. A thousand seeds with over 8,000 crashes of replicas, and with
  empty disks, old disks and restores, broke it nowhere.
