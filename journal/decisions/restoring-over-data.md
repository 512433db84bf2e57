# Restoring over data

Two ways remained for a restore to lose history unasked.

**`--yes` deleted versions that nothing else held.** It named them, but a script never reads that.
A resync already asks the peers, so a restore now uses the same check. Asking only the peers would
refuse the commonest case, where the backups hold everything. Trusting the backups' file names would
count a damaged file as a copy. So the versions that the restore does not bring back are proved in
the backups, and the peers are asked for the rest. That can read older snapshots too, which is the cost.

Histories are compared only at the directory's newest version, and only if the backups reach it.
Peers are judged by version numbers, as for a resync.

**A lost manifest hid the newest version.** A vote log takes only a certified commit point, and the
certificate was in that manifest.

| Option | Why not, or why |
|---|---|
| Refuse the restore | Damage in one folder would block the backups that do not need it |
| Put an uncertified version in the vote log | Its commit point is sent to peers with its certificate |
| Start blank, and refuse earlier permits | Chosen. Among healthy peers the node heals as usual, and with none it needs `--go-back` |
