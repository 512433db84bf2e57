# A resync cut a damaged file of older records to one version

**Found by** a model-made design review of 0.4.0, and shown by an independent model tester.

**How it shows.** A node that knew of seven damaged versions was resynced, and deleted the file's other 256.

**Cause.** The fetch took the new floor for the first version of a range that was now set aside. The replacement's own first version then licensed dropping the rest.

**Fix.** The marker gives a range's first version, whether or not it is set aside. The sealer asks it again when it publishes, and refuses a replacement that is shorter, or whose draft has gone.

**Test.** `Ranges.RecordsThatWereDamagedBeforeAResyncAreRememberedAndNotCutToTheNewFloor`.
