# Fences

**Problem.** A history that permits or `--go-back` gave up keeps valid certificates, and may be the longer one.

| Option | |
|---|---|
| Each permit carries a fence at its own time | Permits are given one by one. A late one would void what the others had committed meanwhile |
| The later era always wins, with no record | A stub may certify an inherited version below one that an earlier era certified, so sound nodes would be left out |
| The stub announces the fence when it wins its term | A first revival from stale backups would bar the newest backup, though nothing had been committed |
| **The stub announces it with its era's first certificate** | Chosen |

A stub's term and the last version that it inherits make a true fence in every term, as long as the limits on faults hold.
So a fence that nobody needed, as when terms run over into the next era, voids nothing. The model checks that for every
term, and the simulation's oracle for every fence that is announced.

Going back must hold before the first commit, so the restore writes a fence of its own. Each restore reads another clock,
and one may be run long after the others. That fence therefore binds only its node, until a quorum with nothing beyond it has
moved past its term.

The fence has a file of its own, since followers need it and have no vote log.

**Cost.** One small write when an era begins, which its first acknowledgement waits for. If a holder of later versions returns
in the moment of the era's first certificate, nodes that followed it halt, and need a resync.
