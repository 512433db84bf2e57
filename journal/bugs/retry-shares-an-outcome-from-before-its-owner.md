# A retry shares an outcome from before its key was appointed

**Found by** a model-labelled review, before any release had it.

**How it shows.** A signed request ended as `unsigned`. The registrar appointed its key, and the same bytes were sent again at once. They still ended as `unsigned`.

**Cause.** The stub gives a retry its original's place if running it again could not change the outcome. It knew only one thing that could: a lower number of the same client. `unsigned` uses no number either, and a new owner changes it.

**Fix.** Ordering an `owner` makes the stub forget every original. A retry that is then ordered again is only a `duplicate`. A new registrar begins an epoch, which forgets them anyway.

**Test.** `Originals.SoDoesANewOwner`.
