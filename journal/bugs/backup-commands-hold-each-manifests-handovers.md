# Backup commands held every manifest's copy of the handovers

**Found by** a model-labelled review, by reading.

**How it would show.** Each manifest repeats every handover, about 14 KB each at 120 validators, and each backup command reads all manifests.
By arithmetic, a year of hourly backups after twenty changes takes 2.4 GB, whatever `--memory` says.

**Fix.** Manifests that are read together share one copy of each handover. The files are as before, so each still stands alone.

**Test.** `ChangedValidators.BackupsOfBlocksCarryTheHandoversAndRestoreEveryVersion`.
